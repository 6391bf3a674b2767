package server

import (
	"context"
	"errors"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

// refusingStream delivers one empty batch, and refuses its response as the interceptor does after a revocation.
type refusingStream struct {
	umbrav1.TaskService_SubmitTasksServer
	ctx     context.Context
	batches chan *umbrav1.SubmitTasksRequest
}

var errRevoked = errors.New("token is revoked")

func (s refusingStream) Context() context.Context                { return s.ctx }
func (s refusingStream) Send(*umbrav1.SubmitTasksResponse) error { return errRevoked }

func (s refusingStream) Recv() (*umbrav1.SubmitTasksRequest, error) {
	select {
	case batch := <-s.batches:
		return batch, nil
	case <-s.ctx.Done():
		return nil, s.ctx.Err()
	}
}

func TestFailedSendEndsASubmitStreamWhoseClientIsSilent(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	stream := refusingStream{ctx: context.WithValue(t.Context(), callerKey{}, &caller{}), batches: make(chan *umbrav1.SubmitTasksRequest, 1)}
	stream.batches <- &umbrav1.SubmitTasksRequest{}
	if err := c.nodes["s0"].server.newTaskService().SubmitTasks(stream); !errors.Is(err, errRevoked) {
		t.Errorf("SubmitTasks error = %v, expected %v", err, errRevoked)
	}
}
