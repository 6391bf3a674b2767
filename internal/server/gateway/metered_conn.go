package gateway

import (
	"bufio"
	"context"
	"encoding/binary"
	"maps"
	"net"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/peer"
)

const frameHeaderBytes = 9

// meteredConn gives each gRPC call of a connection a CallMeter.
//
// grpc-go buffers a whole flow-control window for each call before its handler
// reads, and reports no size until a message is complete. So the bytes are
// counted here, from the headers of the HTTP/2 frames. Read never passes the end
// of a frame, and grpc-go runs attachMeter on the goroutine that reads, so the
// last frame is then that of the new call. Only that goroutine uses the fields.
type meteredConn struct {
	net.Conn
	reader *bufio.Reader
	// remainingBytes and streamID describe the frame that is being read.
	remainingBytes int
	streamID       uint32
	// meters holds the calls whose client may send more, and some that have ended.
	meters map[uint32]meteredCall
	// sweptCount is the size of meters after the last removal of ended calls.
	sweptCount int
}

type meteredCall struct {
	*CallMeter
	ctx context.Context
}

func newMeteredConn(connection net.Conn) *meteredConn {
	return &meteredConn{Conn: connection, reader: bufio.NewReader(connection), remainingBytes: len(http2.ClientPreface), meters: map[uint32]meteredCall{}}
}

// meteredAddr leads from a call's peer.Peer to its connection.
type meteredAddr struct {
	net.Addr
	connection *meteredConn
}

func (c *meteredConn) LocalAddr() net.Addr { return meteredAddr{c.Conn.LocalAddr(), c} }

func (c *meteredConn) Read(buffer []byte) (int, error) {
	if c.remainingBytes == 0 {
		header, err := c.reader.Peek(frameHeaderBytes)
		if err != nil {
			return 0, err
		}
		if err := c.beginFrame(header); err != nil {
			return 0, err
		}
	}
	byteCount, err := c.reader.Read(buffer[:min(len(buffer), c.remainingBytes)])
	c.remainingBytes -= byteCount
	return byteCount, err
}

// beginFrame reads header as RFC 9113, section 4.1, defines it. At MaxShareBytes beyond
// a share it fails, which closes the connection: the handlers of those calls are not receiving.
func (c *meteredConn) beginFrame(header []byte) error {
	payloadBytes := int(binary.BigEndian.Uint32(header) >> 8)
	c.remainingBytes, c.streamID = frameHeaderBytes+payloadBytes, binary.BigEndian.Uint32(header[5:])&^(1<<31)
	call, isOpen := c.meters[c.streamID]
	if !isOpen || http2.FrameType(header[3]) != http2.FrameData {
		return nil
	}
	if call.addBytes(int64(payloadBytes)) > MaxShareBytes {
		return errOverBudget
	}
	if http2.Flags(header[4]).Has(http2.FlagDataEndStream) {
		call.isComplete.Store(true)
		delete(c.meters, c.streamID)
	}
	return nil
}

// attachMeter must run in a tap.ServerInHandle.
func attachMeter(ctx context.Context) context.Context {
	client, _ := peer.FromContext(ctx)
	address := client.LocalAddr.(meteredAddr)
	c := address.connection
	if len(c.meters) > 2*c.sweptCount+64 {
		maps.DeleteFunc(c.meters, func(_ uint32, call meteredCall) bool { return call.ctx.Err() != nil })
		c.sweptCount = len(c.meters)
	}
	meter := &CallMeter{connection: address.Addr.(trackedAddr).connection}
	c.meters[c.streamID] = meteredCall{meter, ctx}
	return context.WithValue(ctx, meterKey{}, meter)
}
