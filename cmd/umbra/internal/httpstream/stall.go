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
type StallTransport struct{ Base http.RoundTripper }

// RoundTrip implements http.RoundTripper.
func (t StallTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	watchdog, ctx, cancel := progress.StartWatchdog(request.Context(), StallTimeout)
	request = request.WithContext(ctx)
	if request.Body != nil && request.Body != http.NoBody {
		request.Body = requestBody{request.Body, watchdog}
	}
	response, err := t.Base.RoundTrip(request)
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
	return count, describeStall(b.ctx, err)
}

func (b responseBody) Close() error {
	defer b.cancel()
	return b.body.Close()
}
