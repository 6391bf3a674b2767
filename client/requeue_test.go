package client

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestWaitFollowsARequeuedTask(t *testing.T) {
	c := connectTo(t, &fakeServer{
		getTask: func(context.Context) (*umbrav1.Task, error) {
			return &umbrav1.Task{RequestId: "job", Revision: 1, State: umbrav1.TaskState_TASK_STATE_FAILED}, nil
		},
		watch: func(_ string, send func(uint64, umbrav1.TaskState)) error {
			send(2, umbrav1.TaskState_TASK_STATE_PENDING)
			send(3, umbrav1.TaskState_TASK_STATE_SUCCEEDED)
			return nil
		},
	})
	if task := require.Value(c.Wait(t.Context(), "", "job", nil)); task.Revision != 3 {
		t.Errorf("task = %v, expected its success", task)
	}
}

func TestWaitSeesARequeueThatItsWatchDeliversLate(t *testing.T) {
	reads := make(chan *umbrav1.Task, 3)
	reads <- &umbrav1.Task{RequestId: "other", Revision: 1, State: umbrav1.TaskState_TASK_STATE_SUCCEEDED}
	reads <- &umbrav1.Task{RequestId: "job", Revision: 1, State: umbrav1.TaskState_TASK_STATE_FAILED}
	reads <- &umbrav1.Task{RequestId: "job", Revision: 2, State: umbrav1.TaskState_TASK_STATE_PENDING}
	c := connectTo(t, &fakeServer{
		getTask: func(context.Context) (*umbrav1.Task, error) { return <-reads, nil },
		watch: func(_ string, send func(uint64, umbrav1.TaskState)) error {
			send(1, umbrav1.TaskState_TASK_STATE_FAILED)
			send(2, umbrav1.TaskState_TASK_STATE_PENDING)
			send(3, umbrav1.TaskState_TASK_STATE_SUCCEEDED)
			return nil
		},
	})
	if tasks := require.Value(c.WaitMany(t.Context(), "", []string{"job", "other"}, nil)); tasks[0].Revision != 3 {
		t.Errorf("task = %v, expected its success", tasks[0])
	}
}

func TestWaitReturnsAFailureWhoseShardIsDown(t *testing.T) {
	c := connectTo(t, &fakeServer{getTask: func(context.Context) (*umbrav1.Task, error) { return nil, status.Error(codes.Unavailable, "no leader") }})
	c.retryTimeout = time.Millisecond
	follower := &taskFollower{Client: c, latest: map[string]*umbrav1.Task{
		"job": {State: umbrav1.TaskState_TASK_STATE_FAILED}, "other": {State: umbrav1.TaskState_TASK_STATE_SUCCEEDED},
	}}
	if isBehind, err := follower.hasUnseenRequeue(t.Context()); isBehind || err != nil {
		t.Errorf("isBehind = %t, error = %v, expected the wait to end", isBehind, err)
	}
}
