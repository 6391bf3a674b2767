package httpstream

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/progress"
	"github.com/kobalt-orbital/umbra/internal/base/require"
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

func TestNoRequestSharesAConnection(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.EnableHTTP2, server.TLS = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	server.StartTLS()
	defer server.Close()

	response, err := (&http.Client{Transport: NewStallTransport(server.Client().Transport.(*http.Transport))}).Get(server.URL)

	require.NoError(t, err)
	defer response.Body.Close()
	if response.ProtoMajor != 1 {
		t.Errorf("protocol = %s, expected HTTP/1", response.Proto)
	}
}

func TestRequestThatStallsBeforeItsResponseIsRepeated(t *testing.T) {
	for _, stallCount := range []int{maxIdleRetries, maxIdleRetries + 1} {
		synctest.Test(t, func(t *testing.T) {
			dialCount := 0
			base := NewStallTransport(&http.Transport{DisableKeepAlives: true, DialContext: func(context.Context, string, string) (net.Conn, error) {
				connection, server := net.Pipe()
				if dialCount++; dialCount > stallCount {
					go func() {
						_, _ = http.ReadRequest(bufio.NewReader(server))
						_, _ = io.WriteString(server, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
					}()
				}
				return connection, nil
			}})

			response, err := (&http.Client{Transport: ResumingTransport{Base: base}}).Get("http://registry.invalid")

			if err == nil {
				response.Body.Close()
			}
			if isExpected := stallCount > maxIdleRetries; (err != nil) != isExpected {
				t.Errorf("error after %d stalled connections = %v, expected one: %t", stallCount, err, isExpected)
			}
		})
	}
}
