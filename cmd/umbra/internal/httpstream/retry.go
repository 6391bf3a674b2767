package httpstream

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/progress"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

// maxIdleRetries is how many retries in a row may add nothing to a transfer. The delay before each grows by retryDelay.
const (
	maxIdleRetries = 3
	retryDelay     = 500 * time.Millisecond
)

// bodyError is the failure of a connection after the headers of a response.
type bodyError struct{ error }

func (e bodyError) Unwrap() error { return e.error }

// IsInterrupted reports whether a response's body has stalled or ended early. The libraries repeat only a request that has no response.
func IsInterrupted(err error) bool {
	_, isBodyError := errors.AsType[bodyError](err)
	return isBodyError || err == io.EOF || err == io.ErrUnexpectedEOF //nolint:errorlint // A wrapped one is that of a request.
}

func isStalled(err error) bool { return errors.Is(err, progress.ErrTimeout) }

// Retry calls attempt until it succeeds, its error is not retryable, or maxIdleRetries retries have failed. An attempt that makes progress must succeed.
func Retry(ctx context.Context, isRetryable func(error) bool, attempt func() error) error {
	for retryCount := 0; ; retryCount++ {
		err := attempt()
		if err == nil || !isRetryable(err) || retryCount == maxIdleRetries || !wait.Sleep(ctx, time.Duration(retryCount)*retryDelay) {
			return err
		}
	}
}
