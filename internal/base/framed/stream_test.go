package framed

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

const testTimeout = time.Minute

// startServer returns the client of handle, and a channel that is closed when Serve has returned.
func startServer(ctx context.Context, handle func(*Stream) error) (*Stream, <-chan struct{}) {
	clientEnd, serverEnd := net.Pipe()
	served := make(chan struct{})
	go func() {
		defer close(served)
		Serve(context.WithoutCancel(ctx), serverEnd, testTimeout, handle)
	}()
	return NewClient(ctx, clientEnd), served
}

func TestMessagesArriveInOrderAndThenTheStatus(t *testing.T) {
	values := []string{"first", "", strings.Repeat("large", 1<<20), "", "last"}
	for _, code := range []codes.Code{codes.OK, codes.PermissionDenied} {
		client, _ := startServer(t.Context(), func(server *Stream) error {
			message := &wrapperspb.StringValue{}
			for range values {
				if err := server.RecvMsg(message); err != nil {
					return err
				}
				if err := server.SendMsg(message); err != nil {
					return err
				}
			}
			return status.Error(code, "the reason")
		})
		echo := &wrapperspb.StringValue{}
		for index, value := range values {
			if err := errors.Join(client.SendMsg(wrapperspb.String(value)), client.RecvMsg(echo)); err != nil || echo.Value != value {
				t.Fatalf("echo %d has %d bytes and error %v, expected %d bytes", index, len(echo.Value), err, len(value))
			}
		}
		if err := client.RecvMsg(echo); code == codes.OK && !errors.Is(err, io.EOF) || code != codes.OK && !errors.Is(err, status.Error(code, "the reason")) {
			t.Errorf("the stream ended with %v, expected the status %v", err, code)
		}
	}
}

func TestSilentClientEndsABlockedSendAndServe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var err error
		startedAt := time.Now()
		_, served := startServer(t.Context(), func(server *Stream) error {
			go server.RecvMsg(&wrapperspb.StringValue{}) //nolint:errcheck // Its timeout closes the connection.
			time.Sleep(testTimeout / 2)
			err = server.SendMsg(wrapperspb.String("unread"))
			return err
		})
		<-served
		if elapsed := time.Since(startedAt); status.Code(err) != codes.Unavailable || elapsed != testTimeout {
			t.Errorf("SendMsg returned %v after %v, expected Unavailable after %v", err, elapsed, testTimeout)
		}
	})
}

// bufferConn reads what was written to it.
type bufferConn struct {
	net.Conn
	buffer *bytes.Buffer
}

func (c bufferConn) Read(data []byte) (int, error)  { return c.buffer.Read(data) }
func (c bufferConn) Write(data []byte) (int, error) { return c.buffer.Write(data) }
func (bufferConn) Close() error                     { return nil }

// sizedValue stands for a message with generated code.
type sizedValue struct{ wrapperspb.BoolValue }

func (*sizedValue) SizeVT() int { return 2 }

func (*sizedValue) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer, "\x08\x01"), nil
}

func TestHeartbeatsAllocateNothing(t *testing.T) {
	stream := NewClient(t.Context(), bufferConn{buffer: &bytes.Buffer{}})
	keepalive, request := &sizedValue{}, &wrapperspb.StringValue{}
	// AllocsPerRun rounds down, which hides the buffers that sync.Pool drops under the race detector.
	allocationCount := testing.AllocsPerRun(1000, func() {
		stream.connection.(bufferConn).buffer.Reset()
		if stream.SendMsg(request) != nil || stream.RecvMsg(request) != nil {
			t.Error("the heartbeat failed")
		}
	})
	allocationCount += testing.AllocsPerRun(1000, func() { _ = stream.SendMsg(keepalive) })
	if allocationCount > 0 {
		t.Errorf("a heartbeat and a keepalive make %v allocations, expected 0", allocationCount)
	}
}

func FuzzRecvMsg(f *testing.F) {
	for _, input := range []string{"\x00\x00", "\x00\x00\x00\x03\x0a\x01x", "\x00\x00\x00\x03\x0a", "\x00\x00\x00\x01\xff", "\x7f\xff\xff\xff", "\x80\x00\x00\x02\x08\x07"} {
		f.Add([]byte(input))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		buffer := bytes.NewBuffer(input)
		stream := NewClient(t.Context(), bufferConn{buffer: buffer})
		for {
			remaining := buffer.Bytes()
			err := stream.RecvMsg(&wrapperspb.StringValue{})
			if errors.Is(err, io.EOF) && len(remaining) > 0 && remaining[0] < statusFlag>>24 {
				t.Fatalf("RecvMsg of %q = io.EOF, expected an error for a truncated frame", remaining)
			}
			if err != nil {
				return
			}
		}
	})
}
