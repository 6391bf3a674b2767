package link

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"

	"github.com/kobalt-orbital/umbra/internal/fault"
)

// halfCloser is a TCP or Unix connection.
type halfCloser interface {
	net.Conn
	CloseWrite() error
}

// Serve relays the connections that fault injectors request on listener, until ctx ends.
// findRoute returns nil for a connection that crosses no ground link.
func Serve(ctx context.Context, listener *net.UnixListener, findRoute func(fault.LinkRequest) *Route) {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var connections sync.WaitGroup
	defer connections.Wait()
	for client, err := listener.AcceptUnix(); err == nil; client, err = listener.AcceptUnix() {
		connections.Go(func() { serveConnection(ctx, client, findRoute) })
	}
}

func serveConnection(ctx context.Context, client halfCloser, findRoute func(fault.LinkRequest) *Route) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { client.Close() })
	request, err := fault.ReadLinkRequest(client)
	if err != nil {
		return
	}
	route := findRoute(request)
	if route == nil {
		_, _ = client.Write([]byte{fault.LinkDirect}) // The client reports a missing answer.
		return
	}
	if route.Connect(ctx) != nil {
		return
	}
	server, err := new(net.Dialer).DialContext(ctx, "tcp", request.Address)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { server.Close() })
	if _, err := client.Write([]byte{fault.LinkRelayed}); err != nil {
		return
	}
	// A reset shows at the other end after the bytes that preceded it.
	forward := func(reader, writer halfCloser, path Path) {
		stream := path.OpenStream(ctx, func(data []byte) error {
			_, err := writer.Write(data)
			return err
		})
		_, _ = io.Copy(stream, reader)
		if errors.Join(stream.Close(), path.Transmit(ctx, 0)) == nil {
			_ = writer.CloseWrite() // It fails only if that end has closed too.
		}
	}
	var inbound sync.WaitGroup
	inbound.Go(func() { forward(server.(halfCloser), client, route.Inbound) })
	forward(client, server.(halfCloser), route.Outbound)
	inbound.Wait()
}
