package client

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

func TestTimedOutCallReturnsARefusalInsteadOfAnotherServersConnectionError(t *testing.T) {
	const reason = "recover shard 1"
	c := connectTo(t, answerWith(status.Error(codes.Unavailable, reason)), answerWith(nil))
	refusing, dead := c.pool.endpoints[0], c.pool.endpoints[1]
	refused := &attempt{server: refusing}
	refused.err = refusing.connection.Invoke(t.Context(), umbrav1.TaskService_GetTask_FullMethodName,
		&umbrav1.GetTaskRequest{}, &umbrav1.GetTaskResponse{}, grpc.Trailer(&refused.trailer), grpc.WaitForReady(true))
	call := &unaryCall{client: c, pool: c.pool, shard: noShard, timer: time.NewTimer(time.Hour)}
	defer call.timer.Stop()
	const connectionFailure = "connection refused"
	connectionErr := status.Error(codes.Unavailable, connectionFailure)

	for index, step := range []struct {
		failed   *attempt
		expected string
	}{
		{&attempt{server: dead, err: connectionErr}, connectionFailure},
		{refused, reason},
		{&attempt{server: dead, err: connectionErr}, reason},
		{&attempt{server: refusing, err: connectionErr}, connectionFailure},
		{&attempt{server: dead, err: connectionErr}, connectionFailure},
	} {
		call.scheduleRetry(step.failed)
		err := call.explainInterruption(status.FromContextError(context.DeadlineExceeded).Err())
		if status.Convert(err).Message() != step.expected {
			t.Errorf("error after attempt %d = %v, expected %q", index, err, step.expected)
		}
	}
}
