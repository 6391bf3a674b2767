package client

import (
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/grpc"
)

// resumeTransfer calls attempt until it returns an error that is not retryable,
// or has reported no progress for longer than mayRetry allows. Unlike a unary call, an
// attempt may take any time: keepalives detect a dead server.
func (c *Client) resumeTransfer(ctx context.Context, attempt func(server grpc.ClientConnInterface, reportProgress func()) error) error {
	failingSince := time.Time{}
	var delays backoffSequence
	for {
		server := c.pool.preferred.Load()
		err := attempt(server.connection, func() { failingSince, delays = time.Time{}, backoffSequence{} })
		if failingSince.IsZero() {
			failingSince = time.Now()
		}
		if !IsRetryable(err) || !c.mayRetry(ctx, failingSince) {
			return err
		}
		c.pool.recordFailure(server)
		if err := delays.wait(ctx); err != nil {
			return err
		}
	}
}

// followResumableStream passes the responses of the streams that open returns
// to consume, until one of them ends normally. open must continue after the
// last response that consume got.
func followResumableStream[Response any](
	ctx context.Context, c *Client,
	open func(context.Context, grpc.ClientConnInterface) (grpc.ServerStreamingClient[Response], error),
	consume func(*Response) error,
) error {
	return c.resumeTransfer(ctx, func(server grpc.ClientConnInterface, reportProgress func()) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := open(ctx, server)
		for err == nil {
			var response *Response
			if response, err = stream.Recv(); errors.Is(err, io.EOF) {
				return nil
			} else if err == nil {
				reportProgress()
				err = consume(response)
			}
		}
		return err
	})
}
