package runner

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

// blockingVerdictClient answers no verdict until released closes.
type blockingVerdictClient struct {
	umbrav1.TaskServiceClient
	callCount atomic.Int64
	released  chan struct{}
}

func (c *blockingVerdictClient) ApproveTask(context.Context, *umbrav1.ApproveTaskRequest, ...grpc.CallOption) (*umbrav1.ApproveTaskResponse, error) {
	c.callCount.Add(1)
	<-c.released
	return &umbrav1.ApproveTaskResponse{}, nil
}

func TestVerdictWaitsOnlyForEarlierVerdictsOfItsTask(t *testing.T) {
	for name, test := range map[string]struct {
		second            *scenario.Approve
		expectedCallCount int64
	}{
		"later time": {&scenario.Approve{Header: atSecond(1), TaskKey: newKey("denied"), Approved: true}, 1},
		"same time":  {&scenario.Approve{TaskKey: newKey("denied"), Approved: true}, 2},
		"other task": {&scenario.Approve{Header: atSecond(1), TaskKey: newKey("other"), Approved: true}, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			tasks := &blockingVerdictClient{released: make(chan struct{})}
			l := newLoad(&run{})
			l.Operator = &client.Client{Tasks: tasks}
			l.sendApproval(t.Context(), &scenario.Approve{TaskKey: newKey("denied")})
			l.sendApproval(t.Context(), test.second)
			synctest.Wait()
			if actual := tasks.callCount.Load(); actual != test.expectedCallCount {
				t.Errorf("%s: calls before the first answer = %d, expected %d", name, actual, test.expectedCallCount)
			}
			close(tasks.released)
			l.calls.Wait()
			if actual := tasks.callCount.Load(); actual != 2 {
				t.Errorf("%s: calls at the end = %d, expected 2", name, actual)
			}
		})
	}
}
