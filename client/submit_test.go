package client

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

func TestBatchLeavesAServerWhoseResultsAreUnavailable(t *testing.T) {
	isolated := &fakeServer{submitTask: func(*umbrav1.SubmitTaskRequest) error { return status.Error(codes.Unavailable, "no leader") }}
	c := connectTo(t, isolated, &fakeServer{submitTask: func(*umbrav1.SubmitTaskRequest) error { return nil }})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()

	results, err := c.SubmitMany(ctx, []*umbrav1.SubmitTaskRequest{{RequestId: "job"}})

	if err != nil || results[0].Task.GetRequestId() != "job" {
		t.Errorf("results = %v, error = %v, expected the task from the other server", results, err)
	}
}
