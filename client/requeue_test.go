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
	for name, endsContext := range map[string]bool{"the context ends first": true, "the retry timeout ends first": false} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		reads := make(chan *umbrav1.Task, 2)
		reads <- &umbrav1.Task{RequestId: "other", Revision: 1, State: umbrav1.TaskState_TASK_STATE_SUCCEEDED}
		reads <- &umbrav1.Task{RequestId: "job", Revision: 1, State: umbrav1.TaskState_TASK_STATE_RUNNING}
		close(reads)
		c := connectTo(t, &fakeServer{
			getTask: func(context.Context) (*umbrav1.Task, error) {
				if task := <-reads; task != nil {
					return task, nil
				}
				if endsContext {
					cancel()
				}
				return nil, status.Error(codes.Unavailable, "no leader")
			},
			watch: func(_ string, send func(uint64, umbrav1.TaskState)) error {
				send(2, umbrav1.TaskState_TASK_STATE_FAILED)
				return nil
			},
		})
		if !endsContext {
			c.retryTimeout = time.Millisecond
		}
		if tasks, err := c.WaitMany(ctx, "", []string{"job", "other"}, nil); err != nil || tasks[0].Revision != 2 {
			t.Errorf("%s: tasks = %v, error = %v, expected the failure of job", name, tasks, err)
		}
	}
}

func TestWaitThatEndsEarlyReturnsTheStatesThatItHasSeen(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c := connectTo(t, &fakeServer{
		getTask: func(context.Context) (*umbrav1.Task, error) {
			return &umbrav1.Task{RequestId: "job", Revision: 1, State: umbrav1.TaskState_TASK_STATE_RUNNING}, nil
		},
		watch: func(_ string, send func(uint64, umbrav1.TaskState)) error {
			send(2, umbrav1.TaskState_TASK_STATE_SUCCEEDED)
			return nil
		},
	})

	tasks, err := c.WaitManyWithCursor(ctx, "", []string{"job", "other"}, nil, func(string) { cancel() })

	if err == nil || len(tasks) != 2 || !IsFinished(tasks[0].GetState()) || tasks[1] != nil {
		t.Errorf("tasks = %v, error = %v, expected the success of job, nil and an error", tasks, err)
	}
}
