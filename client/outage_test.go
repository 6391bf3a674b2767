package client

import (
	"context"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestStreamsRetryUntilTheDeadlineOfTheirContext(t *testing.T) {
	var attemptCount atomic.Int64
	failFirstAttempts := func() error {
		if attemptCount.Add(1)%4 != 0 {
			return status.Error(codes.Unavailable, "no quorum")
		}
		return nil
	}
	c := connectTo(t, &fakeServer{watch: func(_ string, send func(uint64, umbrav1.TaskState)) error {
		err := failFirstAttempts()
		if err == nil {
			send(1, umbrav1.TaskState_TASK_STATE_RUNNING)
		}
		return err
	}})
	c.retryTimeout = time.Nanosecond
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()

	require.NoError(t, c.resumeTransfer(ctx, func(grpc.ClientConnInterface, func()) error { return failFirstAttempts() }))
	for _, err := range c.Watch(ctx, &umbrav1.WatchTasksRequest{}) {
		require.NoError(t, err)
		break
	}
}

func TestSubmitManyWaitsForOneRetryTimeoutInAll(t *testing.T) {
	requests := make([]*umbrav1.SubmitTaskRequest, maxBatchRequests*maxBatchesInFlight+1)
	for index := range requests {
		requests[index] = &umbrav1.SubmitTaskRequest{RequestId: strconv.Itoa(index)}
	}
	var lastAttemptCount atomic.Int64
	c := connectTo(t, &fakeServer{submitTask: func(request *umbrav1.SubmitTaskRequest) error {
		if request.RequestId == requests[len(requests)-1].RequestId {
			lastAttemptCount.Add(1)
		}
		return status.Error(codes.ResourceExhausted, "quota")
	}})
	c.retryTimeout = time.Second

	results, _ := c.SubmitMany(t.Context(), requests)

	if last := results[len(results)-1]; last.Err == nil || lastAttemptCount.Load() > 1 {
		t.Errorf("the last request got %+v after %d attempts, expected an error after at most 1", last, lastAttemptCount.Load())
	}
}
