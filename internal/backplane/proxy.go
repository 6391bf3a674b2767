package backplane

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A relay forwards at most sliceDuration of the backplane rate at a time, so
	// a short message waits little behind bulk transfers.
	sliceDuration = 5 * time.Millisecond
	maxSliceBytes = 256 << 10
	// idleBufferBytes is all the memory that a direction of an idle connection holds.
	idleBufferBytes = 2 << 10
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
}

// Fleet resolves cell names and meters transfers. It must be safe for concurrent use.
type Fleet interface {
	ResolveCell(name string) (Endpoint, error)
	RecordTransfer(sourceCellIndex, targetCellIndex, byteCount int)
}

// Proxy relays connections between cells. A byte counts once against the rate
// of each platform that it leaves, enters or stays inside.
type Proxy struct {
	fleet      Fleet
	limiters   []*rate.Limiter // By platform; tokens are bytes.
	sliceBytes int
	buffers    sync.Pool
}

// NewProxy returns a proxy that caps each of platformCount backplanes at bitsPerSecond.
func NewProxy(fleet Fleet, platformCount int, bitsPerSecond float64) *Proxy {
	bytesPerSecond := bitsPerSecond / 8
	proxy := &Proxy{fleet: fleet, sliceBytes: int(min(max(bytesPerSecond*sliceDuration.Seconds(), idleBufferBytes), maxSliceBytes))}
	proxy.buffers.New = func() any { return new(make([]byte, proxy.sliceBytes)) }
	burstBytes := max(proxy.sliceBytes, int(bytesPerSecond*burstDuration.Seconds()))
	for range platformCount {
		proxy.limiters = append(proxy.limiters, rate.NewLimiter(rate.Limit(bytesPerSecond), burstBytes))
	}
	return proxy
}

// Serve relays the connections of listener until ctx ends, and then closes them and the listener.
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
		connections.Go(func() { p.serveConnection(ctx, connection) })
	}
}

func (p *Proxy) serveConnection(ctx context.Context, client net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { client.Close() })

	timeout := time.AfterFunc(handshakeTimeout, cancel)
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
	relay := func(reader, writer net.Conn, source, target Endpoint) {
		// The end of one direction is passed on, and leaves the other open.
		err := p.copyBytes(ctx, reader, writer, source, target)
		if tcp, ok := writer.(*net.TCPConn); !errors.Is(err, io.EOF) || !ok || tcp.CloseWrite() != nil {
			cancel()
		}
	}
	var reverse sync.WaitGroup
	reverse.Go(func() { relay(server, client, target, source) })
	relay(client, server, source, target)
	reverse.Wait()
}

func (p *Proxy) connectTarget(ctx context.Context, client net.Conn) (source, target Endpoint, server net.Conn, err error) {
	line, err := readLine(client)
	if err != nil {
		return source, target, nil, err
	}
	words := strings.Fields(line)
	if len(words) != 3 || words[0] != protocolName {
		return source, target, nil, fmt.Errorf("expected the line %q", protocolName+" SOURCE TARGET")
	}
	if source, err = p.fleet.ResolveCell(words[1]); err != nil {
		return source, target, nil, err
	}
	if target, err = p.fleet.ResolveCell(words[2]); err != nil {
		return source, target, nil, err
	}
	if target.Address == "" {
		return source, target, nil, fmt.Errorf("cell %s has no agent with a transfer address", words[2])
	}
	server, err = new(net.Dialer).DialContext(ctx, "tcp", target.Address)
	return source, target, server, err
}

// copyBytes forwards one direction until an error, which is io.EOF at its end.
// It borrows a large buffer only while reads fill the current one.
func (p *Proxy) copyBytes(ctx context.Context, reader io.Reader, writer io.Writer, source, target Endpoint) error {
	forwardSlice := func(buffer []byte) (isFull bool, err error) {
		byteCount, readError := reader.Read(buffer)
		if byteCount > 0 {
			if err := p.waitForBandwidth(ctx, source.PlatformIndex, target.PlatformIndex, byteCount); err != nil {
				return false, err
			}
			if _, err := writer.Write(buffer[:byteCount]); err != nil {
				return false, err
			}
			p.fleet.RecordTransfer(source.CellIndex, target.CellIndex, byteCount)
		}
		return byteCount == len(buffer) && readError == nil, readError
	}
	idleBuffer := make([]byte, idleBufferBytes)
	for {
		isFull, err := forwardSlice(idleBuffer)
		if isFull {
			buffer := p.buffers.Get().(*[]byte)
			for isFull {
				isFull, err = forwardSlice(*buffer)
			}
			p.buffers.Put(buffer)
		}
		if err != nil {
			return err
		}
	}
}

func (p *Proxy) waitForBandwidth(ctx context.Context, sourcePlatform, targetPlatform, byteCount int) error {
	err := p.limiters[sourcePlatform].WaitN(ctx, byteCount)
	if err == nil && targetPlatform != sourcePlatform {
		err = p.limiters[targetPlatform].WaitN(ctx, byteCount)
	}
	return err
}
