package httpstream

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/progress"
)

// sendRequest sends body to a server that runs serve, and reads the response with a pause that exceeds StallTimeout.
func sendRequest(body io.Reader, serve func(net.Conn)) (string, error) {
	connection, server := net.Pipe()
	defer server.Close()
	served := make(chan struct{})
	defer func() { <-served }()
	go func() { serve(server); close(served) }()
	client := &http.Client{Transport: StallTransport{&http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return connection, nil }}}}
	response, err := client.Post("http://store.invalid", "text/plain", body)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	time.Sleep(2 * StallTimeout)
	content, err := io.ReadAll(response.Body)
	return string(content), err
}

// slowReader has one byte, which takes longer than StallTimeout.
type slowReader struct{}

func (slowReader) Read(buffer []byte) (int, error) {
	time.Sleep(2 * StallTimeout)
	return copy(buffer, "x"), io.EOF
}

func TestOnlyASilentServerTimesOut(t *testing.T) {
	respondWith := func(parts ...string) func(net.Conn) {
		return func(server net.Conn) {
			go func() { _, _ = io.Copy(io.Discard, server) }()
			time.Sleep(2*StallTimeout + time.Second)
			for _, part := range parts {
				_, _ = io.WriteString(server, part)
				time.Sleep(StallTimeout - time.Second)
			}
		}
	}
	const header = "HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\n"
	synctest.Test(t, func(t *testing.T) {
		if content, err := sendRequest(slowReader{}, respondWith(header, "s", "l", "o", "w")); content != "slow" || err != nil {
			t.Errorf("slow transfer: content = %q, error = %v", content, err)
		}
		if content, err := sendRequest(slowReader{}, respondWith(header, "ha")); content != "ha" || !errors.Is(err, progress.ErrTimeout) {
			t.Errorf("stalled response: content = %q, error = %v, expected a timeout", content, err)
		}
		if _, err := sendRequest(strings.NewReader("unread"), func(net.Conn) {}); !errors.Is(err, progress.ErrTimeout) {
			t.Errorf("stalled request: error = %v, expected a timeout", err)
		}
	})
}
