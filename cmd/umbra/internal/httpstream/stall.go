// Package httpstream lets HTTP transfers survive a connection that stalls or closes.
package httpstream

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/progress"
)

// StallTimeout is for how long a server may neither take nor send a byte.
const StallTimeout = time.Minute

// StallTransport fails a request, or a read of its response, after StallTimeout. The time in which the caller produces or consumes a body does not count.
type StallTransport struct{ base http.RoundTripper }

// NewStallTransport returns a StallTransport on a copy of base that uses only HTTP/1, which closes the connection of a failed request.
// HTTP/2 would send the next request on the same stalled connection.
func NewStallTransport(base *http.Transport) StallTransport {
	base = base.Clone()
	base.Protocols = &http.Protocols{}
	base.Protocols.SetHTTP1(true)
	if base.TLSClientConfig != nil {
		base.TLSClientConfig.NextProtos = nil
	}
	return StallTransport{base}
}

// RoundTrip implements http.RoundTripper.
func (t StallTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	watchdog, ctx, cancel := progress.StartWatchdog(request.Context(), StallTimeout)
	request = request.WithContext(ctx)
	if request.Body != nil && request.Body != http.NoBody {
		request.Body = requestBody{request.Body, watchdog}
	}
	response, err := t.base.RoundTrip(request)
	if err != nil {
		defer cancel()
		return nil, describeStall(ctx, err)
	}
	watchdog.Suspend()
	response.Body = responseBody{response.Body, watchdog, ctx, cancel}
	return response, nil
}

func describeStall(ctx context.Context, err error) error {
	if err != nil && errors.Is(context.Cause(ctx), progress.ErrTimeout) {
		return fmt.Errorf("%w for %v", progress.ErrTimeout, StallTimeout)
	}
	return err
}

type requestBody struct {
	io.ReadCloser
	watchdog *progress.Watchdog
}

func (b requestBody) Read(buffer []byte) (int, error) {
	b.watchdog.Suspend()
	defer b.watchdog.RecordProgress()
	return b.ReadCloser.Read(buffer)
}

type responseBody struct {
	body     io.ReadCloser
	watchdog *progress.Watchdog
	ctx      context.Context
	cancel   func()
}

func (b responseBody) Read(buffer []byte) (int, error) {
	b.watchdog.RecordProgress()
	defer b.watchdog.Suspend()
	count, err := b.body.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		err = bodyError{describeStall(b.ctx, err)}
	}
	return count, err
}

func (b responseBody) Close() error {
	defer b.cancel()
	return b.body.Close()
}
