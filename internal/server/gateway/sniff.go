package gateway

import (
	"bytes"
	"io"
	"net"
	"slices"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// sniffTimeout ends the wait for a first request. Only gRPC clients connect ahead of one.
	sniffTimeout = time.Second
	// maxSniffBytes covers the headers, and the 64 KiB of data that may follow before a window update.
	maxSniffBytes = 2 * maxHeaderBytes
	// hpackTableBytes is the initial table size of HTTP/2.
	hpackTableBytes = 4096
)

// replayedConn is a connection whose first bytes were read ahead.
type replayedConn struct {
	net.Conn
	unread bytes.Buffer
}

func (c *replayedConn) Read(destination []byte) (int, error) {
	if c.unread.Len() == 0 {
		return c.Conn.Read(destination)
	}
	return c.unread.Read(destination)
}

// sniffProtocol reads an HTTP/2 connection up to its first request, and reports
// whether that is other than gRPC. A gRPC client sends no request before it has
// the server's SETTINGS, so an empty one goes first. Its acknowledgement is left
// out of the replay, because net/http refuses one for a frame that it did not send.
// After any error the connection goes to grpc-go, which meets the error again.
func sniffProtocol(connection net.Conn) (replayed *replayedConn, isPlainHTTP bool) {
	replayed = &replayedConn{Conn: connection}
	source := io.TeeReader(io.LimitReader(connection, maxSniffBytes), &replayed.unread)
	framer := http2.NewFramer(connection, source)
	framer.ReadMetaHeaders = hpack.NewDecoder(hpackTableBytes, nil)
	framer.MaxHeaderListSize = maxHeaderBytes
	framer.SetMaxReadFrameSize(maxHeaderBytes)
	// Setting a deadline fails only on a closed connection, whose reads fail too.
	_ = connection.SetReadDeadline(time.Now().Add(sniffTimeout))
	defer func() { _ = connection.SetReadDeadline(time.Time{}) }()
	if _, err := io.CopyN(io.Discard, source, int64(len(http2.ClientPreface))); err != nil || framer.WriteSettings() != nil {
		return replayed, false
	}
	for hasRequest, hasAcknowledgement := false, false; !hasRequest || !hasAcknowledgement; {
		frameOffset := replayed.unread.Len()
		frame, err := framer.ReadFrame()
		if err != nil {
			return replayed, false
		}
		switch frame := frame.(type) {
		case *http2.SettingsFrame:
			if frame.IsAck() {
				hasAcknowledgement = true
				replayed.unread.Truncate(frameOffset)
			}
		case *http2.MetaHeadersFrame:
			hasRequest = true
			if isGRPCRequest(frame) {
				return replayed, false
			}
		}
	}
	return replayed, true
}

func isGRPCRequest(headers *http2.MetaHeadersFrame) bool {
	return slices.ContainsFunc(headers.RegularFields(), func(field hpack.HeaderField) bool {
		return field.Name == "content-type" && (field.Value == "application/grpc" || field.Value == "application/grpc+proto")
	})
}
