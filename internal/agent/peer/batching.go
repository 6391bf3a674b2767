package peer

import (
	"crypto/tls"
	"errors"
	"net"
	"sync"
)

const (
	batchBytes = 256 << 10
	// maxRecordBytes is the size of a full TLS record on the wire, rounded up.
	maxRecordBytes = 17 << 10
)

var batchBuffers = sync.Pool{New: func() any { return new([batchBytes]byte) }}

// batchingConn is the socket below a TLS connection. crypto/tls makes one system
// call for each record of 16 KiB, and each write wakes the peer. This type moves
// batchBytes a call instead, and holds a buffer only during bulk traffic.
type batchingConn struct {
	net.Conn

	// isBulk is set if the last read suggests that more is waiting.
	isBulk      bool
	inputBuffer *[batchBytes]byte
	unread      []byte

	writeMutex sync.Mutex
	// unwritten is non-nil during a batch of writes.
	unwritten []byte
}

func (c *batchingConn) Read(data []byte) (byteCount int, err error) {
	if c.inputBuffer == nil && !c.isBulk {
		byteCount, err = c.Conn.Read(data)
		c.isBulk = byteCount == len(data)
		return byteCount, err
	}
	if c.inputBuffer == nil {
		c.inputBuffer = batchBuffers.Get().(*[batchBytes]byte)
		byteCount, err = c.Conn.Read(c.inputBuffer[:])
		if byteCount > 0 {
			err = nil // The next read repeats it.
		}
		c.unread, c.isBulk = c.inputBuffer[:byteCount], byteCount > maxRecordBytes
	}
	byteCount = copy(data, c.unread)
	c.unread = c.unread[byteCount:]
	if len(c.unread) == 0 {
		batchBuffers.Put(c.inputBuffer)
		c.inputBuffer, c.unread = nil, nil
	}
	return byteCount, err
}

func (c *batchingConn) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.unwritten == nil {
		return c.Conn.Write(data)
	}
	c.unwritten = append(c.unwritten, data...)
	if len(c.unwritten) <= batchBytes-maxRecordBytes {
		return len(data), nil
	}
	return len(data), c.flushLocked()
}

func (c *batchingConn) flushLocked() (err error) {
	if len(c.unwritten) > 0 {
		_, err = c.Conn.Write(c.unwritten)
	}
	c.unwritten = c.unwritten[:0]
	return err
}

// replaceBatch writes the present batch, and makes buffer, which may be nil, the next.
func (c *batchingConn) replaceBatch(buffer []byte) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	err := c.flushLocked()
	c.unwritten = buffer
	return err
}

// connection is TLS over a batchingConn. Calls of Write must not overlap.
type connection struct {
	*tls.Conn
	socket   *batchingConn
	progress *progressConn
}

func newConnection(raw net.Conn, wrap func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) connection {
	config.DynamicRecordSizingDisabled = true
	progress := &progressConn{Conn: raw}
	socket := &batchingConn{Conn: progress}
	return connection{wrap(socket, config), socket, progress}
}

func (c connection) Write(data []byte) (int, error) {
	if len(data) <= maxRecordBytes {
		return c.Conn.Write(data)
	}
	buffer := batchBuffers.Get().(*[batchBytes]byte)
	defer batchBuffers.Put(buffer)
	beginErr := c.socket.replaceBatch(buffer[:0])
	byteCount, err := c.Conn.Write(data)
	return byteCount, errors.Join(beginErr, err, c.socket.replaceBatch(nil))
}

// Close sends no closing alert, which would wait for a blocked write. The transfer protocol has its own.
func (c connection) Close() error { return c.socket.Close() }
