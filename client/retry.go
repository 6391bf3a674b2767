package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

const (
	// initialSilenceTimeout is several round trips between continents, and
	// leaves a failover after a silent partition under a second.
	initialSilenceTimeout = 400 * time.Millisecond
	// bulkSilenceTimeout applies to calls whose answer may be large.
	bulkSilenceTimeout = 2 * time.Second
	// slowLinkBytesPerSecond sets the extra time that a large request gets.
	slowLinkBytesPerSecond = 256 << 10
	// administrationSilenceTimeout applies to calls that wait for other servers or for cells.
	administrationSilenceTimeout = 10 * time.Second
	initialBackoff               = 10 * time.Millisecond
	maxBackoff                   = time.Second
)

var errSilent = errors.New("server is silent")

// IsRetryable reports whether err means that the cluster has no quorum, is
// unreachable or is overloaded. The call may have taken effect, and every
// method is safe to repeat.
func IsRetryable(err error) bool {
	code := status.Code(err)
	// gRPC reports an oversized message with the code of overload.
	return code == codes.Unavailable || code == codes.ResourceExhausted && !strings.Contains(err.Error(), "larger than max")
}

// Invoke implements grpc.ClientConnInterface.
//
// A broken connection moves the call to the next server at once. So does a
// silent server: one that has answered no call of this client for the silence
// timeout. A server that answers other calls is only busy, and resending would
// add to its load. The timeout doubles at each expiry, so a call that is slow
// everywhere still completes. Once every server has failed, or after overload,
// the call waits for a random time below an exponential bound.
func (c *Client) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	silenceTimeout := selectSilenceTimeout(method, request)
	ctx, cancel := c.applyRetryTimeout(ctx)
	defer cancel()
	var trailer metadata.MD
	options = append([]grpc.CallOption{c.token, grpc.Trailer(&trailer)}, options...)
	err := c.retryCall(ctx, func(server *endpoint) error {
		attemptCtx, stop := c.cancelOnSilence(ctx, server, silenceTimeout)
		defer stop()
		err := server.connection.Invoke(attemptCtx, method, request, response, options...)
		if err != nil && errors.Is(context.Cause(attemptCtx), errSilent) {
			err = status.Errorf(codes.Unavailable, "server %s was silent for %s", server.address, silenceTimeout)
			silenceTimeout *= 2
		}
		return err
	})
	if hint := trailer[LeaderTrailer]; err == nil && len(hint) > 0 {
		c.pool.preferLeader(hint[0])
	}
	return err
}

func selectSilenceTimeout(method string, request any) time.Duration {
	var uploadTime time.Duration
	if message, ok := request.(proto.Message); ok && method != umbrav1.TaskService_SubmitTask_FullMethodName {
		uploadTime = time.Duration(proto.Size(message)) * time.Second / slowLinkBytesPerSecond
	}
	switch {
	case strings.Contains(method, "/List") || method == umbrav1.ClusterService_GetCluster_FullMethodName:
		return bulkSilenceTimeout
	case strings.HasPrefix(method, "/umbra.v1.TaskService/") || strings.HasPrefix(method, "/umbra.v1.FleetService/"):
		return initialSilenceTimeout + uploadTime
	case method == umbrav1.TelemetryService_PublishTelemetry_FullMethodName:
		// A cut must commit within seconds, so a publisher gets no extra time at first.
		return initialSilenceTimeout
	default:
		return administrationSilenceTimeout + uploadTime
	}
}

// NewStream implements grpc.ClientConnInterface. It fails over while it opens
// the stream; Watch and SubmitMany also resume a stream that breaks.
func (c *Client) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	retryCtx, cancel := c.applyRetryTimeout(ctx)
	defer cancel()
	var stream grpc.ClientStream
	err := c.retryCall(retryCtx, func(server *endpoint) error {
		opened, err := server.connection.NewStream(ctx, description, method, append([]grpc.CallOption{c.token}, options...)...)
		stream = &monitoredStream{opened, c.pool, server}
		return err
	})
	if err != nil {
		return nil, err
	}
	return stream, nil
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

// retryCall calls attempt until it returns an error that is not retryable, or ctx ends.
func (c *Client) retryCall(ctx context.Context, attempt func(*endpoint) error) error {
	var lastErr error
	var delays backoffSequence
	for failureCount := 1; ; failureCount++ {
		server := c.pool.preferred.Load()
		err := attempt(server)
		if !IsRetryable(err) {
			if code := status.Code(err); code != codes.DeadlineExceeded && code != codes.Canceled {
				server.answeredAt.Store(c.pool.readClock())
				return err
			}
			return explainInterruption(err, lastErr)
		}
		lastErr = err
		if status.Code(err) == codes.Unavailable {
			c.pool.recordFailure(server)
			if failureCount%len(c.pool.endpoints) != 0 {
				continue
			}
		} else {
			server.answeredAt.Store(c.pool.readClock())
		}
		if err := delays.wait(ctx); err != nil {
			return explainInterruption(err, lastErr)
		}
	}
}

// explainInterruption prefers the error that used up the time to a bare "deadline exceeded".
func explainInterruption(interruption, lastErr error) error {
	if lastErr != nil && status.Code(interruption) == codes.DeadlineExceeded {
		return lastErr
	}
	return interruption
}

// cancelOnSilence returns a context that is cancelled with errSilent once
// server has answered no call for timeout, counting from now at the earliest.
func (c *Client) cancelOnSilence(ctx context.Context, server *endpoint, timeout time.Duration) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	var check func()
	check = func() {
		silence := time.Duration(c.pool.readClock() - server.answeredAt.Load())
		if silence >= timeout {
			cancel(errSilent)
		} else if ctx.Err() == nil {
			time.AfterFunc(timeout-silence, check)
		}
	}
	timer := time.AfterFunc(timeout, check)
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// backoffSequence yields delays with full jitter under a doubling bound. The zero value is valid.
type backoffSequence struct{ bound time.Duration }

// wait sleeps for the next delay. Its error is the gRPC status of ctx's end.
func (b *backoffSequence) wait(ctx context.Context) error {
	b.bound = min(max(2*b.bound, initialBackoff), maxBackoff)
	select {
	case <-time.After(rand.N(b.bound)):
		return nil
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
}
