package client

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

const (
	initialBackoff = 10 * time.Millisecond
	maxBackoff     = time.Second
	// maxBackoffSteps is the retry from which the bound is maxBackoff.
	maxBackoffSteps = 8
)

// IdempotencyKeyHeader is the request header whose value all attempts of one call
// share, so that an operator's write or a change of an artifact takes effect at most once.
const IdempotencyKeyHeader = "idempotency-key"

// addIdempotencyKey gives a call a random key, unless ctx has one. A submission has a request ID instead.
func addIdempotencyKey(ctx context.Context, method string) context.Context {
	if strings.HasPrefix(method, "/umbra.v1.TaskService/Submit") {
		return ctx
	}
	if headers, _ := metadata.FromOutgoingContext(ctx); len(headers[IdempotencyKeyHeader]) > 0 {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, IdempotencyKeyHeader, cryptorand.Text())
}

var errSilent = errors.New("server is silent")

// IsRetryable reports whether err means that the cluster has no quorum, is
// unreachable or is overloaded. The call may have taken effect, and every
// method is safe to repeat.
func IsRetryable(err error) bool {
	code := status.Code(err)
	// gRPC reports an oversized message with the code of overload.
	return code == codes.Unavailable || code == codes.ResourceExhausted && !strings.Contains(err.Error(), "larger than max")
}

// NewStream implements grpc.ClientConnInterface. It fails over while it opens
// the stream; Watch and SubmitMany also resume a stream that breaks.
func (c *Client) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	retryCtx, cancel := c.applyRetryTimeout(ctx)
	defer cancel()
	var delays backoffSequence
	for failureCount := 1; ; failureCount++ {
		server := c.pool.preferred.Load()
		stream, err := server.connection.NewStream(ctx, description, method, append([]grpc.CallOption{c.token}, options...)...)
		if err == nil {
			return &monitoredStream{stream, c.pool, server}, nil
		}
		if !IsRetryable(err) {
			return nil, err
		}
		c.pool.recordFailure(server)
		if failureCount%len(c.pool.endpoints) == 0 && delays.wait(retryCtx) != nil {
			return nil, err
		}
	}
}

// monitoredStream steers the next stream away from a server that broke this one.
type monitoredStream struct {
	grpc.ClientStream
	pool   *endpointPool
	server *endpoint
}

func (s *monitoredStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if status.Code(err) == codes.Unavailable {
		s.pool.recordFailure(s.server)
	}
	return err
}

func (c *Client) applyRetryTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, ok := ctx.Deadline(); ok {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, c.retryTimeout)
}

// mayRetry is the rule of applyRetryTimeout for a stream that has made no progress since progressTime.
func (c *Client) mayRetry(ctx context.Context, progressTime time.Time) bool {
	_, hasDeadline := ctx.Deadline()
	return hasDeadline || time.Since(progressTime) < c.retryTimeout
}

// drawBackoff returns the delay before a retry, counted from 1: full jitter under a doubling bound.
func drawBackoff(retryNumber int) time.Duration {
	return rand.N(min(initialBackoff<<(min(retryNumber, maxBackoffSteps)-1), maxBackoff))
}

// backoffSequence yields the delays of one call's retries. The zero value is valid.
type backoffSequence struct{ retryCount int }

func (b *backoffSequence) drawDelay() time.Duration {
	b.retryCount++
	return drawBackoff(b.retryCount)
}

// wait sleeps for the next delay; see sleepFor.
func (b *backoffSequence) wait(ctx context.Context) error { return sleepFor(ctx, b.drawDelay()) }

// sleepFor waits for duration. Its error is the gRPC status of ctx's end.
func sleepFor(ctx context.Context, duration time.Duration) error {
	wait.Sleep(ctx, duration)
	return status.FromContextError(ctx.Err()).Err()
}
