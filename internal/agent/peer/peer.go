// Package peer authenticates the connections that carry checkpoint transfers.
//
// An agent process has one certificate and one listener for all of its cells. So
// after the mutual TLS handshake the dialer names the two cells, and each side
// checks the other's cell against its certificate.
package peer

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math"
	"net"
	"time"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/base/progress"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
)

const protocolVersion = 1

// Route names the two ends of a connection.
type Route struct {
	// SourceCell is empty if a server dials.
	SourceCell string
	TargetCell string
}

// Handshake authenticates raw, a connection to the transfer address of
// targetCell. A server passes an empty sourceCell. After an error raw is closed.
// It tells the observer of ctx of the connection, and of each answer.
func Handshake(ctx context.Context, raw net.Conn, credentials *pki.Credentials, sourceCell, targetCell string) (net.Conn, error) {
	progress.GetObserver(ctx)()
	connection := newConnection(raw, tls.Client, credentials.NewClientConfig(pki.ExpectCell(targetCell)))
	err := runHandshake(ctx, connection.progress, func() error {
		if max(len(sourceCell), len(targetCell)) > math.MaxUint8 {
			return fmt.Errorf("a cell name exceeds %d bytes", math.MaxUint8)
		}
		preface := []byte{protocolVersion, byte(len(sourceCell)), byte(len(targetCell))}
		_, err := connection.Write(append(preface, sourceCell+targetCell...))
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("handshake with cell %s: %w", targetCell, err)
	}
	return credentials.WatchConnection(connection, connection.ConnectionState()), nil
}

// Accept is the other side of Handshake. After an error raw is closed.
func Accept(ctx context.Context, raw net.Conn, credentials *pki.Credentials) (net.Conn, Route, error) {
	connection := newConnection(raw, tls.Server, credentials.NewServerConfig(pki.ExpectRole(pki.RoleAgent, pki.RoleServer)))
	var route Route
	err := runHandshake(ctx, connection.progress, func() (err error) {
		if route, err = readPreface(connection); err != nil {
			return err
		}
		if err := pki.CheckProtocol(connection.ConnectionState()); err != nil {
			return err
		}
		identity, _ := pki.GetPeerIdentity(connection.ConnectionState())
		if isServer := identity.Role == pki.RoleServer; route.SourceCell == "" && isServer || identity.HasCell(route.SourceCell) {
			return nil
		}
		return fmt.Errorf("%s may not act for source cell %q", identity, route.SourceCell)
	})
	if err != nil {
		return nil, Route{}, fmt.Errorf("handshake with %s: %w", raw.RemoteAddr(), err)
	}
	return credentials.WatchConnection(connection, connection.ConnectionState()), route, nil
}

// runHandshake runs exchange until ctx ends, and closes raw unless it succeeds.
func runHandshake(ctx context.Context, raw *progressConn, exchange func() error) error {
	stop := context.AfterFunc(ctx, func() { raw.Close() })
	startedAt := time.Now()
	raw.onProgress = progress.GetObserver(ctx)
	err := exchange()
	raw.roundTrip, raw.onProgress = time.Since(startedAt), nil
	if !stop() {
		return context.Cause(ctx)
	}
	if err != nil {
		raw.Close()
	}
	return err
}

func readPreface(reader io.Reader) (Route, error) {
	var header [3]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return Route{}, err
	}
	if header[0] != protocolVersion {
		return Route{}, fmt.Errorf("protocol version=%d, expected %d", header[0], protocolVersion)
	}
	names := make([]byte, int(header[1])+int(header[2]))
	_, err := io.ReadFull(reader, names)
	return Route{SourceCell: string(names[:header[1]]), TargetCell: string(names[header[1]:])}, err
}

// RelayPriority ranks a transfer that a server relays for a client with the repairs on a cell's link.
var RelayPriority = ComputePriority(core.PurposeFetch, 0)

// ComputePriority orders transfers by purpose, and then by order: a move's attempt, or a result's deadline.
func ComputePriority(purpose core.Purpose, order uint64) checkpoint.Priority {
	const orderBits = checkpoint.PriorityOrderBits
	return checkpoint.Priority(uint64(purpose)<<orderBits | order&(1<<orderBits-1))
}
