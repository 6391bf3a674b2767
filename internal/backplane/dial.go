// Package backplane simulates the platforms' backplanes with a TCP proxy that
// caps and meters the transfers between cells.
//
// A client sends the line "UMBRA-BACKPLANE/1 SOURCE TARGET". The proxy connects
// to the target cell and answers "OK", or "ERROR" and a message. After that it
// relays bytes in both directions, so cells authenticate each other end to end.
package backplane

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"time"
)

const (
	protocolName     = "UMBRA-BACKPLANE/1"
	maxLineBytes     = 1024
	handshakeTimeout = 10 * time.Second
)

// Dial connects sourceCell, the caller, to the transfer address of targetCell
// through the proxy at proxyAddress. Bytes may flow in either direction.
func Dial(ctx context.Context, proxyAddress, sourceCell, targetCell string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", proxyAddress)
	if err == nil {
		if err = Handshake(ctx, connection, sourceCell, targetCell); err == nil {
			return connection, nil
		}
		connection.Close()
	}
	return nil, fmt.Errorf("connect %s to %s through the backplane: %w", sourceCell, targetCell, err)
}

// Handshake is the second half of Dial, for a caller that connects to the proxy
// itself. After an error, the caller must close the connection.
func Handshake(ctx context.Context, connection net.Conn, sourceCell, targetCell string) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { connection.Close() })
	var reply string
	_, err := fmt.Fprintf(connection, "%s %s %s\n", protocolName, sourceCell, targetCell)
	if err == nil {
		reply, err = readLine(connection)
	}
	switch {
	case !stop():
		return ctx.Err()
	case err != nil:
		return err
	case reply != "OK":
		return errors.New(strings.TrimPrefix(reply, "ERROR "))
	}
	return nil
}

// readLine reads one byte at a time, so that it consumes nothing after the line.
func readLine(source io.Reader) (string, error) {
	line := make([]byte, maxLineBytes)
	for length := range line {
		if _, err := io.ReadFull(source, line[length:length+1]); err != nil {
			return "", err
		}
		if line[length] == '\n' {
			return string(line[:length]), nil
		}
	}
	return "", fmt.Errorf("the handshake line is longer than %d bytes", maxLineBytes)
}
