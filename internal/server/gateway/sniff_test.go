package gateway

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// recordedConn reads a fixed input, and discards what is written.
type recordedConn struct {
	net.Conn
	input io.Reader
}

func (c recordedConn) Read(destination []byte) (int, error) { return c.input.Read(destination) }
func (recordedConn) Write(source []byte) (int, error)       { return len(source), nil }
func (recordedConn) SetReadDeadline(time.Time) error        { return nil }

// encodeOpening returns a client's first frames: a request, and then optionally a SETTINGS acknowledgement.
func encodeOpening(contentType string, isAcknowledged bool) []byte {
	opening, block := bytes.NewBufferString(http2.ClientPreface), &bytes.Buffer{}
	// Writes to a buffer do not fail.
	_ = hpack.NewEncoder(block).WriteField(hpack.HeaderField{Name: "content-type", Value: contentType})
	framer := http2.NewFramer(opening, nil)
	_ = framer.WriteSettings()
	_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true})
	if isAcknowledged {
		_ = framer.WriteSettingsAck()
	}
	_ = framer.WriteData(1, true, []byte("{}"))
	return opening.Bytes()
}

func TestSniffProtocolReplaysAllButItsOwnAcknowledgement(t *testing.T) {
	for name, test := range map[string]struct {
		input, expectedReplay []byte
		isPlainHTTP           bool
	}{
		"JSON":      {encodeOpening("application/json", true), encodeOpening("application/json", false), true},
		"gRPC-Web":  {encodeOpening("application/grpc-web", true), encodeOpening("application/grpc-web", false), true},
		"gRPC":      {encodeOpening("application/grpc", false), encodeOpening("application/grpc", false), false},
		"truncated": {encodeOpening("application/grpc", false)[:40], encodeOpening("application/grpc", false)[:40], false},
	} {
		replayed, isPlainHTTP := sniffProtocol(recordedConn{input: bytes.NewReader(test.input)})
		if replay, _ := io.ReadAll(replayed); isPlainHTTP != test.isPlainHTTP || !bytes.Equal(replay, test.expectedReplay) {
			t.Errorf("%s: isPlainHTTP = %t, replay = %q, expected %t and %q", name, isPlainHTTP, replay, test.isPlainHTTP, test.expectedReplay)
		}
	}
}
