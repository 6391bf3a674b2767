package enroll

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"

	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

const (
	// handshakeTimeout lets a handshake cross a slow link that other traffic fills.
	handshakeTimeout = 20 * time.Second
	// A publisher begins a dial after each dialInterval, and abandons it after dialTimeout.
	dialInterval = 500 * time.Millisecond
	dialTimeout  = 5 * time.Second
	// After slowDialDuration, TCP may have repeated its SYN twice, and then begins with a window of one segment.
	slowDialDuration = 1900 * time.Millisecond
)

var (
	reconnectBackoff = backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: time.Second}
	// groundLinkOptions let a handshake and a keepalive cross such a link.
	groundLinkOptions = []grpc.DialOption{
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnectBackoff, MinConnectTimeout: handshakeTimeout}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 10 * time.Second}),
	}
	// emptySettingsFrame is an HTTP/2 SETTINGS frame that leaves every setting at its default.
	emptySettingsFrame = []byte{0, 0, 0, 4, 0, 0, 0, 0, 0}
)

// newPublisherOptions returns the options with which a call arrives at most dialInterval and 2.5 round trips after the end of a gap.
func newPublisherOptions(transport credentials.TransportCredentials) []grpc.DialOption {
	return append(slices.Clone(groundLinkOptions),
		grpc.WithTransportCredentials(eagerTransport{transport}),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return dialUntilAnswered(ctx, new(net.Dialer).DialContext, address)
		}),
		// One attempt outlasts a gap, since gRPC would not dial during the backoff after it.
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnectBackoff, MinConnectTimeout: 24 * time.Hour}))
}

// dialUntilAnswered returns the first result of overlapping dials that is not a timeout. TCP alone repeats its SYN ever less often.
func dialUntilAnswered(ctx context.Context, dial DialFunc, address string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		connection net.Conn
		err        error
	}
	results := make(chan result)
	for {
		go func() {
			dialCtx, cancelDial := context.WithCancel(ctx)
			defer cancelDial()
			defer time.AfterFunc(dialTimeout, cancelDial).Stop()
			startedAt := time.Now()
			connection, err := dial(dialCtx, "tcp", address)
			if err != nil && dialCtx.Err() != nil {
				return
			}
			if time.Since(startedAt) > slowDialDuration {
				wait.Sleep(ctx, dialInterval) // A later dial may yet succeed with a whole window.
			}
			select {
			case results <- result{connection, err}:
			case <-ctx.Done():
				if err == nil {
					connection.Close()
				}
			}
		}()
		select {
		case first := <-results:
			return first.connection, first.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(dialInterval):
		}
	}
}

// eagerTransport spares the round trip for which gRPC, unlike HTTP/2 itself, awaits the server's settings before its first call.
// It reads an empty SETTINGS frame first. A node's connection always reaches grpc-go, which ignores the extra acknowledgement.
type eagerTransport struct {
	credentials.TransportCredentials
}

func (t eagerTransport) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	connection, info, err := t.TransportCredentials.ClientHandshake(ctx, authority, raw)
	if err != nil {
		return nil, nil, err
	}
	return prefixedConn{connection, io.MultiReader(bytes.NewReader(emptySettingsFrame), connection)}, info, nil
}

func (t eagerTransport) Clone() credentials.TransportCredentials {
	return eagerTransport{t.TransportCredentials.Clone()}
}

type prefixedConn struct {
	net.Conn
	reader io.Reader
}

func (c prefixedConn) Read(data []byte) (int, error) { return c.reader.Read(data) }
