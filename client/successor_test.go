package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/cluster/slot"
)

func (s *fakeServer) GetRoutes(context.Context, *umbrav1.GetRoutesRequest) (*umbrav1.GetRoutesResponse, error) {
	if s.getRoutes == nil {
		return nil, status.Error(codes.Unimplemented, "the test sets no routes")
	}
	return s.getRoutes(), nil
}

func (s *fakeServer) SubmitTasks(stream umbrav1.TaskService_SubmitTasksServer) error {
	for requestIndex := uint64(0); ; requestIndex++ {
		if _, err := stream.Recv(); err != nil {
			return err
		}
		s.callCount.Add(1)
		if s.isPaused {
			<-stream.Context().Done()
		}
		result := &umbrav1.SubmitResult{RequestIndex: requestIndex, Task: &umbrav1.Task{Cell: s.address}}
		if err := stream.Send(&umbrav1.SubmitTasksResponse{Results: []*umbrav1.SubmitResult{result}}); err != nil {
			return err
		}
	}
}

// The old leader is cut off from its peers only, so it answers every probe and names itself.
func TestStreamLeavesALeaderOnceAnotherServerNamesItsSuccessor(t *testing.T) {
	old, successor := &fakeServer{isPaused: true}, &fakeServer{}
	nameLeader := func(leader *fakeServer) func() *umbrav1.GetRoutesResponse {
		return func() *umbrav1.GetRoutesResponse {
			return &umbrav1.GetRoutesResponse{Slots: make([]uint32, slot.Count), Leaders: []string{leader.address}}
		}
	}
	old.getRoutes, successor.getRoutes = nameLeader(old), nameLeader(successor)
	var answeringAddress atomic.Value
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	stream := connectTo(t, old, successor).OpenSubmitStream(ctx, StreamOptions{OnResults: func(results []*Submission) {
		answeringAddress.Store(results[0].Task.GetCell())
		cancel()
	}})
	stream.Submit(&Submission{Request: &umbrav1.SubmitTaskRequest{}})
	<-ctx.Done()
	if actual := answeringAddress.Load(); actual != successor.address || old.callCount.Load() == 0 {
		t.Errorf("answered by %v after %d requests to the old leader, expected the successor %s", actual, old.callCount.Load(), successor.address)
	}
}

func TestSilenceTimeoutFollowsTheLatency(t *testing.T) {
	pool := connectTo(t, answerWith(nil)).pool
	for _, step := range []struct{ latency, minTimeout, maxTimeout time.Duration }{
		{latency: 0, minTimeout: minSilenceTimeout, maxTimeout: 2 * minSilenceTimeout},
		{latency: 80 * time.Millisecond, minTimeout: maxSilenceTimeout, maxTimeout: maxSilenceTimeout},
	} {
		for range 100 {
			pool.recordLatency(pool.readClock() - int64(step.latency))
		}
		if timeout := pool.computeSilenceTimeout(); timeout < step.minTimeout || timeout > step.maxTimeout {
			t.Errorf("timeout = %v at a latency of %v, expected %v to %v", timeout, step.latency, step.minTimeout, step.maxTimeout)
		}
	}
}
