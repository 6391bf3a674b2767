package client

import (
	"context"
	"errors"
	"io"
	"iter"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

// watchSilenceTimeout is three times the interval of a server's empty responses.
const watchSilenceTimeout = 3 * time.Second

// Watch yields the responses of WatchTasks, those without commits included, and
// resumes from the last cursor on any server when the stream breaks. It ends
// with an error: that of ctx, codes.OutOfRange for an expired cursor, or, if ctx
// has no deadline, the last failure once no server has answered for Options.RetryTimeout.
func (c *Client) Watch(ctx context.Context, request *umbrav1.WatchTasksRequest) iter.Seq2[*umbrav1.WatchTasksResponse, error] {
	return func(yield func(*umbrav1.WatchTasksResponse, error) bool) {
		request := proto.CloneOf(request)
		var firstFailureTime time.Time
		var delays backoffSequence
		for {
			server := c.pool.preferred.Load()
			err := c.followStream(ctx, server, request, func(response *umbrav1.WatchTasksResponse) bool {
				request.Cursor = response.Cursor
				more := yield(response, nil)
				firstFailureTime, delays = time.Time{}, backoffSequence{}
				return more
			})
			if err == nil {
				return
			}
			// The time since the last response may be a suspension of this process.
			if firstFailureTime.IsZero() {
				firstFailureTime = time.Now()
			}
			if IsRetryable(err) && c.mayRetry(ctx, firstFailureTime) {
				c.pool.recordFailure(server)
				err = delays.wait(ctx)
			}
			if err != nil {
				yield(nil, err)
				return
			}
		}
	}
}

// followStream passes one stream's responses to deliver. It returns nil if deliver returns false.
func (c *Client) followStream(ctx context.Context, server *endpoint, request *umbrav1.WatchTasksRequest, deliver func(*umbrav1.WatchTasksResponse) bool) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(watchSilenceTimeout, func() { cancel(errSilent) })
	defer timer.Stop()
	stream, err := umbrav1.NewTaskServiceClient(server.connection).WatchTasks(ctx, request, c.token)
	for err == nil {
		var response *umbrav1.WatchTasksResponse
		if response, err = stream.Recv(); err == nil {
			timer.Stop()
			if !deliver(response) {
				return nil
			}
			timer.Reset(watchSilenceTimeout)
		}
	}
	if errors.Is(err, io.EOF) || errors.Is(context.Cause(ctx), errSilent) {
		return status.Errorf(codes.Unavailable, "server %s stopped answering the watch", server.address)
	}
	return err
}
