package client

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

const (
	// maxWatchedIDs is the number of request IDs above which the client, not the server, filters a watch.
	maxWatchedIDs = 100
	// maxFilterIDs is the number of request IDs that a list's filter may have.
	maxFilterIDs       = 1000
	maxConcurrentReads = 64
)

// IsFinished reports whether a task in state can change no more.
func IsFinished(state umbrav1.TaskState) bool { return state >= umbrav1.TaskState_TASK_STATE_SUCCEEDED }

// Wait is WaitMany for one task.
func (c *Client) Wait(ctx context.Context, tenant, requestID string, onChange func(*umbrav1.Task)) (*umbrav1.Task, error) {
	tasks, err := c.WaitMany(ctx, tenant, []string{requestID}, onChange)
	if err != nil {
		return nil, err
	}
	return tasks[0], nil
}

// WaitMany follows any number of a tenant's tasks on one stream, and returns
// them, in the order of requestIDs, once all have finished. onChange, if not nil,
// is called with each task's present state and then with each newer one, in
// order. tenant may be empty for a tenant's token.
func (c *Client) WaitMany(ctx context.Context, tenant string, requestIDs []string, onChange func(*umbrav1.Task)) ([]*umbrav1.Task, error) {
	follower := &taskFollower{Client: c, tenant: tenant, onChange: onChange, latest: map[string]*umbrav1.Task{}}
	for _, requestID := range requestIDs {
		follower.latest[requestID] = nil
	}
	for follower.finishedCount < len(follower.latest) {
		if err := follower.followTasks(ctx); err != nil && status.Code(err) != codes.OutOfRange {
			return nil, err
		}
	}
	tasks := make([]*umbrav1.Task, len(requestIDs))
	for index, requestID := range requestIDs {
		tasks[index] = follower.latest[requestID]
	}
	return tasks, nil
}

type taskFollower struct {
	*Client
	tenant   string
	onChange func(*umbrav1.Task)
	// latest holds the newest state seen of each task, or nil before the first.
	latest        map[string]*umbrav1.Task
	finishedCount int
}

// followTasks reads the unfinished tasks, and follows them until they finish or the cursor expires.
func (f *taskFollower) followTasks(ctx context.Context) error {
	var unreadIDs []string
	for requestID, task := range f.latest {
		if !IsFinished(task.GetState()) {
			unreadIDs = append(unreadIDs, requestID)
		}
	}
	slices.Sort(unreadIDs)
	filter := &umbrav1.TaskFilter{Tenant: f.tenant}
	if len(unreadIDs) <= maxWatchedIDs {
		filter.RequestIds = unreadIDs
	}
	for response, err := range f.Watch(ctx, &umbrav1.WatchTasksRequest{Filter: filter}) {
		if err == nil && unreadIDs != nil {
			// The reads follow the first cursor, so no change falls between them and the watch.
			err, unreadIDs = f.readTasks(ctx, unreadIDs), nil
		}
		if err != nil {
			return err
		}
		for _, commit := range response.Commits {
			for _, task := range commit.Tasks {
				f.recordTask(task)
			}
		}
		if f.finishedCount == len(f.latest) {
			break
		}
	}
	return nil
}

// readTasks records each task's present state. A list needs every shard, so a few tasks are read one by one.
func (f *taskFollower) readTasks(ctx context.Context, requestIDs []string) error {
	if len(requestIDs) > maxWatchedIDs {
		for chunk := range slices.Chunk(requestIDs, maxFilterIDs) {
			for task, err := range f.ListTasks(ctx, &umbrav1.TaskFilter{Tenant: f.tenant, RequestIds: chunk}) {
				if err != nil {
					return err
				}
				f.recordTask(task)
			}
		}
		// Reading the rest reports that they do not exist.
		requestIDs = slices.DeleteFunc(requestIDs, func(requestID string) bool { return f.latest[requestID] != nil })
	}
	responses := make([]*umbrav1.GetTaskResponse, len(requestIDs))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentReads)
	for index, requestID := range requestIDs {
		reads.Go(func() (err error) {
			responses[index], err = f.Tasks.GetTask(ctx, &umbrav1.GetTaskRequest{Tenant: f.tenant, RequestId: requestID})
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	for _, response := range responses {
		f.recordTask(response.Task)
	}
	return nil
}

// recordTask ignores task unless it is a newer state of a followed, unfinished task.
func (f *taskFollower) recordTask(task *umbrav1.Task) {
	previous, isFollowed := f.latest[task.RequestId]
	if !isFollowed || task.Revision <= previous.GetRevision() || IsFinished(previous.GetState()) {
		return
	}
	f.latest[task.RequestId] = task
	if IsFinished(task.State) {
		f.finishedCount++
	}
	if f.onChange != nil {
		f.onChange(task)
	}
}
