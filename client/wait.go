package client

import (
	"context"
	"maps"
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

// IsFinished reports whether a task in state has ended. Only a requeue changes it again.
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
// order. A task that is requeued meanwhile is unfinished again. tenant may be empty for a tenant's token.
// With an error, such as the end of ctx, it returns the last state seen of each task, or nil for one that it has not read.
func (c *Client) WaitMany(ctx context.Context, tenant string, requestIDs []string, onChange func(*umbrav1.Task)) ([]*umbrav1.Task, error) {
	return c.WaitManyWithCursor(ctx, tenant, requestIDs, onChange, func(string) {})
}

// WaitManyWithCursor is WaitMany, and passes onCursor each cursor from which a Watch of the tasks would miss no change.
func (c *Client) WaitManyWithCursor(ctx context.Context, tenant string, requestIDs []string, onChange func(*umbrav1.Task), onCursor func(string)) ([]*umbrav1.Task, error) {
	follower := &taskFollower{Client: c, tenant: tenant, onChange: onChange, onCursor: onCursor, latest: map[string]*umbrav1.Task{}}
	for _, requestID := range requestIDs {
		follower.latest[requestID] = nil
	}
	var err error
	for err == nil && follower.finishedCount < len(follower.latest) {
		if err = follower.followTasks(ctx); status.Code(err) == codes.OutOfRange {
			err = nil
		}
	}
	tasks := make([]*umbrav1.Task, len(requestIDs))
	for index, requestID := range requestIDs {
		tasks[index] = follower.latest[requestID]
	}
	return tasks, err
}

type taskFollower struct {
	*Client
	tenant   string
	onChange func(*umbrav1.Task)
	onCursor func(string)
	// latest holds the newest state seen of each task, or nil before the first.
	latest        map[string]*umbrav1.Task
	finishedCount int
}

// followTasks reads the tasks that can still change, and follows them until all have finished or the cursor expires.
func (f *taskFollower) followTasks(ctx context.Context) error {
	unreadIDs := f.listChangeableIDs()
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
		f.onCursor(response.Cursor)
		if f.finishedCount == len(f.latest) && !f.hasUnseenRequeue(ctx) {
			break
		}
	}
	return nil
}

// hasUnseenRequeue reads the failed and rejected tasks again. A watch may deliver the end of one task before the earlier requeue of a task on another shard.
// Neither the outage of a shard nor the end of ctx withholds the results that the watch has delivered.
func (f *taskFollower) hasUnseenRequeue(ctx context.Context) bool {
	if len(f.latest) == 1 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, f.retryTimeout)
	defer cancel()
	hasChanged := false
	reader := &taskFollower{Client: f.Client, tenant: f.tenant, latest: maps.Clone(f.latest), onChange: func(*umbrav1.Task) { hasChanged = true }}
	_ = reader.readTasks(ctx, f.listChangeableIDs())
	return hasChanged
}

// listChangeableIDs returns the sorted request IDs of the tasks that are not known to have succeeded or to be cancelled.
func (f *taskFollower) listChangeableIDs() (requestIDs []string) {
	for requestID, task := range f.latest {
		if state := task.GetState(); state != umbrav1.TaskState_TASK_STATE_SUCCEEDED && state != umbrav1.TaskState_TASK_STATE_CANCELLED {
			requestIDs = append(requestIDs, requestID)
		}
	}
	slices.Sort(requestIDs)
	return requestIDs
}

// readTasks records each task's present state, also if the read of another fails. A list needs every shard, so a few tasks are read one by one.
func (f *taskFollower) readTasks(ctx context.Context, requestIDs []string) error {
	if len(requestIDs) > maxWatchedIDs {
		// GetTask refuses an operator's token without a tenant, for which a list and a watch mix all tenants' tasks.
		if err := f.readTasks(ctx, requestIDs[:1]); err != nil {
			return err
		}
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
			if status.Code(err) == codes.NotFound && IsFinished(f.latest[requestID].GetState()) {
				return nil // Its retention has ended.
			}
			return err
		})
	}
	err := reads.Wait()
	for _, response := range responses {
		if response != nil {
			f.recordTask(response.Task)
		}
	}
	return err
}

// recordTask ignores task unless it is a newer state of a followed task.
func (f *taskFollower) recordTask(task *umbrav1.Task) {
	previous, isFollowed := f.latest[task.RequestId]
	if !isFollowed || task.Revision <= previous.GetRevision() {
		return
	}
	if IsFinished(previous.GetState()) {
		f.finishedCount--
	}
	f.latest[task.RequestId] = task
	if IsFinished(task.State) {
		f.finishedCount++
	}
	if f.onChange != nil {
		f.onChange(task)
	}
}
