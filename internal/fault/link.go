package fault

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"net"
	"syscall"
)

// LinkSocketName is the Unix socket on which a simulator emulates ground links. While
// it exists beside a process's fault socket, the process asks it for each connection.
const LinkSocketName = "ground-links"

// The answers to a LinkRequest, of one byte. The simulator closes the socket if the address refuses the connection.
const (
	// LinkDirect means that the connection crosses no ground link, so the process dials it.
	LinkDirect = 'D'
	// LinkRelayed means that the socket is now the connection.
	LinkRelayed = 'R'
)

// LinkRequest asks for a TCP connection.
type LinkRequest struct {
	// Source is the name of the process's fault socket. For an agent, that must be one of its cells.
	Source  string `json:"source"`
	Address string `json:"address"`
}

// ReadLinkRequest reads the request of a process, which sends nothing more until it has the answer.
func ReadLinkRequest(connection io.Reader) (request LinkRequest, err error) {
	err = json.NewDecoder(connection).Decode(&request)
	return request, err
}

// dialThroughLink connects to address, over an emulated ground link if there is one on the way.
func (i *Injector) dialThroughLink(ctx context.Context, network, address string) (net.Conn, error) {
	var dialer net.Dialer
	if i == nil || i.linkSocketPath == "" {
		return dialer.DialContext(ctx, network, address)
	}
	conn, err := dialUnix(ctx, i.linkSocketPath)
	if errors.Is(err, fs.ErrNotExist) {
		return dialer.DialContext(ctx, network, address)
	} else if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	answer := requestLink(conn, LinkRequest{Source: i.name, Address: address})
	if stop() && answer == LinkRelayed {
		return conn, nil
	}
	conn.Close()
	if answer == LinkDirect || ctx.Err() != nil {
		return dialer.DialContext(ctx, network, address)
	}
	return nil, &net.OpError{Op: "dial", Net: network, Err: syscall.ECONNREFUSED}
}

// requestLink returns the simulator's answer, or 0 if there is none.
func requestLink(conn net.Conn, request LinkRequest) byte {
	var answer [1]byte
	encoded, _ := json.Marshal(request) // Strings always have an encoding.
	if _, err := conn.Write(encoded); err == nil {
		_, _ = conn.Read(answer[:])
	}
	return answer[0]
}
