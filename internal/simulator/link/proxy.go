package link

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/kobalt-orbital/umbra/internal/fault"
)

// acceptRetryDelay follows an error of Accept, such as a lack of file descriptors.
const acceptRetryDelay = 50 * time.Millisecond

// halfCloser is a TCP or Unix connection.
type halfCloser interface {
	net.Conn
	CloseWrite() error
}

// Serve relays the connections that fault injectors request on a Unix listener, until ctx ends.
// findRoute returns nil for a connection that crosses no ground link.
func Serve(ctx context.Context, listener net.Listener, findRoute func(fault.LinkRequest) *Route) {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var connections sync.WaitGroup
	defer connections.Wait()
	for {
		client, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(acceptRetryDelay)
			continue
		}
		connections.Go(func() { serveConnection(ctx, client.(halfCloser), findRoute) })
	}
}

// connectForClient is route.Connect, which fails as soon as client abandons its dial. client sends nothing before its answer.
func connectForClient(ctx context.Context, route *Route, client net.Conn) error {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		_, _ = client.Read(make([]byte, 1)) // It ends when client closes, or at the deadline below.
		cancel()
	})
	err := errors.Join(route.Connect(ctx), client.SetReadDeadline(time.Now()))
	watcher.Wait()
	return errors.Join(err, client.SetReadDeadline(time.Time{}))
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
	if connectForClient(ctx, route, client) != nil {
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
