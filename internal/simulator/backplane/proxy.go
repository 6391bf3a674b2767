// Package backplane simulates the platforms' backplanes with a TCP proxy that caps and meters
// the transfers between cells. It is the server of [peer.RequestRelay].
package backplane

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/kobalt-orbital/umbra/internal/agent/peer"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/simulator/link"
)

const (
	// A relay forwards at most sliceDuration of the backplane rate at a time, so
	// a short message waits little behind bulk transfers.
	sliceDuration = 5 * time.Millisecond
	maxSliceBytes = 256 << 10
	minSliceBytes = 2 << 10
	// burstDuration lets a relay that was descheduled catch up.
	burstDuration = 50 * time.Millisecond
	// acceptRetryDelay follows an error of Accept, such as a lack of file descriptors.
	acceptRetryDelay = 50 * time.Millisecond
)

// Endpoint is a cell as the proxy sees it.
type Endpoint struct {
	CellIndex, PlatformIndex int
	// Address is where the cell accepts transfers, or empty if it has registered none.
	Address string
	// Key authenticates the cell as a source. It is empty until the cell has had an agent.
	Key []byte
}

// Fleet resolves cell names and meters transfers. It must be safe for concurrent use.
type Fleet interface {
	ResolveCell(name string) (Endpoint, error)
	// AcceptBytes meters as many of byteCount bytes as the target's flow control accepts now, and returns their count.
	AcceptBytes(sourceCellIndex, targetCellIndex, byteCount int) int
	// FindCrosslink returns the emulated route between two platforms, or nil.
	FindCrosslink(sourcePlatformIndex, targetPlatformIndex int) *link.Route
}

// Proxy relays connections between cells. A byte counts once against the rate
// of each platform that it leaves, enters or stays inside.
type Proxy struct {
	fleet      Fleet
	limiters   []*rate.Limiter // By platform; tokens are bytes.
	sliceBytes int
	buffers    sync.Pool
	relays     *relayTable
}

// NewProxy returns a proxy that caps each of platformCount backplanes at bitsPerSecond.
// It has at most maxRelayCount connections, of two file descriptors each.
func NewProxy(fleet Fleet, platformCount int, bitsPerSecond float64, maxRelayCount int) *Proxy {
	bytesPerSecond := bitsPerSecond / 8
	proxy := &Proxy{fleet: fleet, sliceBytes: int(min(max(bytesPerSecond*sliceDuration.Seconds(), minSliceBytes), maxSliceBytes))}
	proxy.relays = &relayTable{capacity: maxRelayCount, relays: map[*relay]struct{}{}}
	proxy.buffers.New = func() any { return new(make([]byte, proxy.sliceBytes)) }
	burstBytes := max(proxy.sliceBytes, int(bytesPerSecond*burstDuration.Seconds()))
	for range platformCount {
		proxy.limiters = append(proxy.limiters, rate.NewLimiter(rate.Limit(bytesPerSecond), burstBytes))
	}
	return proxy
}

// Serve relays the connections of a TCP listener until ctx ends, and then closes them and the listener.
func (p *Proxy) Serve(ctx context.Context, listener net.Listener) {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var connections sync.WaitGroup
	defer connections.Wait()
	for {
		connection, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(acceptRetryDelay)
			continue
		}
		if !p.relays.waitForCapacity(ctx) {
			connection.Close()
			return
		}
		relayCtx, added := p.relays.addRelay(ctx)
		connections.Go(func() {
			defer p.relays.removeRelay(added)
			p.serveConnection(relayCtx, connection.(*net.TCPConn), added)
		})
	}
}

func (p *Proxy) serveConnection(ctx context.Context, client *net.TCPConn, r *relay) {
	context.AfterFunc(ctx, func() { client.Close() })

	timeout := time.AfterFunc(peer.BackplaneTimeout, r.cancel)
	source, target, server, err := p.connectTarget(ctx, client)
	timeout.Stop()
	if err != nil {
		fmt.Fprintln(client, "ERROR", err)
		return
	}
	context.AfterFunc(ctx, func() { server.Close() })
	if _, err := fmt.Fprintln(client, "OK"); err != nil {
		return
	}
	r.recordActivity()
	forward := func(reader, writer *net.TCPConn, source, target Endpoint) {
		// The end of one direction is passed on, and leaves the other open.
		if err := p.copyBytes(ctx, r, reader, writer, source, target); !errors.Is(err, io.EOF) || writer.CloseWrite() != nil {
			r.cancel()
		}
	}
	var reverse sync.WaitGroup
	reverse.Go(func() { forward(server.(*net.TCPConn), client, target, source) })
	forward(client, server.(*net.TCPConn), source, target)
	reverse.Wait()
}

func (p *Proxy) connectTarget(ctx context.Context, client net.Conn) (source, target Endpoint, server net.Conn, err error) {
	challenge := rand.Text()
	if _, err := fmt.Fprintln(client, challenge); err != nil {
		return source, target, nil, err
	}
	line, err := peer.ReadBackplaneLine(client)
	if err != nil {
		return source, target, nil, err
	}
	words := strings.Fields(line)
	if len(words) != 4 || words[0] != peer.BackplaneProtocol {
		return source, target, nil, fmt.Errorf("expected the line %q", peer.BackplaneProtocol+" SOURCE TARGET PROOF")
	}
	if source, err = p.fleet.ResolveCell(words[1]); err != nil {
		return source, target, nil, err
	}
	if len(source.Key) == 0 || !hmac.Equal([]byte(words[3]), []byte(peer.ComputeBackplaneProof(source.Key, challenge, words[1], words[2]))) {
		return source, target, nil, fmt.Errorf("the caller does not have the key of cell %s", words[1])
	}
	if target, err = p.fleet.ResolveCell(words[2]); err != nil {
		return source, target, nil, err
	}
	if target.Address == "" {
		return source, target, nil, fmt.Errorf("cell %s has no agent with a transfer address", words[2])
	}
	if route := p.fleet.FindCrosslink(source.PlatformIndex, target.PlatformIndex); route != nil {
		if err := route.Connect(ctx); err != nil {
			return source, target, nil, err
		}
	}
	server, err = new(net.Dialer).DialContext(ctx, "tcp", target.Address)
	return source, target, server, err
}

// copyBytes forwards one direction until an error, which is io.EOF at its end.
func (p *Proxy) copyBytes(ctx context.Context, r *relay, reader, writer *net.TCPConn, source, target Endpoint) (err error) {
	deliver := func(data []byte) error { return p.deliverSlice(ctx, writer, source, target, data) }
	if route := p.fleet.FindCrosslink(source.PlatformIndex, target.PlatformIndex); route != nil {
		stream := route.Outbound.OpenStream(ctx, deliver)
		defer func() { err = cmp.Or(stream.Close(), err) }()
		deliver = func(data []byte) error {
			_, err := stream.Write(data)
			return err
		}
	}
	socket, err := reader.SyscallConn()
	for err == nil {
		var buffer *[]byte
		var byteCount int
		if buffer, byteCount, err = p.readSlice(socket); err != nil {
			break
		}
		r.queuedCount.Add(1)
		err = p.waitForBandwidth(ctx, source.PlatformIndex, target.PlatformIndex, byteCount)
		if err == nil {
			err = deliver((*buffer)[:byteCount])
		}
		p.buffers.Put(buffer)
		r.recordActivity()
		r.queuedCount.Add(-1)
	}
	return err
}

// deliverSlice writes data as fast as the target's flow control accepts it.
func (p *Proxy) deliverSlice(ctx context.Context, writer io.Writer, source, target Endpoint, data []byte) error {
	for {
		// Metering precedes the write, so that a byte's heat never starts after the target has read it.
		if acceptedCount := p.fleet.AcceptBytes(source.CellIndex, target.CellIndex, len(data)); acceptedCount > 0 {
			_, err := writer.Write(data[:acceptedCount])
			data = data[acceptedCount:]
			if err != nil || len(data) == 0 {
				return err
			}
		}
		if !wait.Sleep(ctx, sliceDuration) {
			return ctx.Err()
		}
	}
}

// readSlice takes a buffer from the pool only once there is data, so an idle connection holds none.
func (p *Proxy) readSlice(socket syscall.RawConn) (buffer *[]byte, byteCount int, err error) {
	waitErr := socket.Read(func(descriptor uintptr) (isDone bool) {
		buffer = p.buffers.Get().(*[]byte)
		byteCount, err = syscall.Read(int(descriptor), *buffer)
		if byteCount <= 0 {
			p.buffers.Put(buffer)
		}
		return !errors.Is(err, syscall.EAGAIN)
	})
	if byteCount <= 0 || waitErr != nil {
		return nil, 0, cmp.Or(waitErr, err, io.EOF)
	}
	return buffer, byteCount, nil
}

func (p *Proxy) waitForBandwidth(ctx context.Context, sourcePlatform, targetPlatform, byteCount int) error {
	err := p.limiters[sourcePlatform].WaitN(ctx, byteCount)
	if err == nil && targetPlatform != sourcePlatform {
		err = p.limiters[targetPlatform].WaitN(ctx, byteCount)
	}
	return err
}
