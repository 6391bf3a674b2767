package main

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
)

// taskFollower follows any number of one tenant's tasks on a single watch.
type taskFollower struct {
	cluster *connection
	// tasks holds the newest state seen of each task. Its revision is 0 before the first.
	tasks         []*umbrav1.Task
	indexByID     map[string]int
	finishedCount int
}

// maxWatchedIDs is the number of request IDs above which a watch is filtered by the client.
const maxWatchedIDs = 100

func newTaskFollower(cluster *connection, tasks []*umbrav1.Task) *taskFollower {
	follower := &taskFollower{cluster: cluster, indexByID: map[string]int{}}
	for i, task := range tasks {
		follower.tasks = append(follower.tasks, &umbrav1.Task{RequestId: task.RequestId})
		follower.indexByID[task.RequestId] = i
	}
	return follower
}

// follow calls onChange with each task's present state and then each newer one, until all have finished.
func (f *taskFollower) follow(ctx context.Context, onChange func(*umbrav1.Task) error) error {
	for {
		if err := f.followUntilExpired(ctx, onChange); status.Code(err) != codes.OutOfRange {
			return err
		}
	}
}

func (f *taskFollower) followUntilExpired(ctx context.Context, onChange func(*umbrav1.Task) error) error {
	filter := &umbrav1.TaskFilter{Tenant: f.cluster.tenant}
	if len(f.tasks) <= maxWatchedIDs {
		filter.RequestIds = slices.Collect(maps.Keys(f.indexByID))
	}
	hasRead := false
	for response, err := range f.cluster.Watch(ctx, &umbrav1.WatchTasksRequest{Filter: filter}) {
		var changed []*umbrav1.Task
		if err == nil && !hasRead {
			// The reads follow the first cursor, so no change falls between them and the watch.
			changed, err = f.readTasks(ctx)
			hasRead = true
		}
		if err != nil {
			return err
		}
		for _, commit := range response.Commits {
			changed = append(changed, commit.Tasks...)
		}
		for _, task := range changed {
			if f.recordTask(task) {
				if err := onChange(task); err != nil {
					return err
				}
			}
		}
		if f.finishedCount == len(f.tasks) {
			break
		}
	}
	return nil
}

// readTasks returns each task's present state. A list needs every shard, so a few tasks are read one by one.
func (f *taskFollower) readTasks(ctx context.Context) ([]*umbrav1.Task, error) {
	const maxFilterIDs = 1000
	listed := make([]*umbrav1.Task, len(f.tasks))
	if len(f.tasks) > maxWatchedIDs {
		for requestIDs := range slices.Chunk(slices.Sorted(maps.Keys(f.indexByID)), maxFilterIDs) {
			for task, err := range f.cluster.ListTasks(ctx, &umbrav1.TaskFilter{Tenant: f.cluster.tenant, RequestIds: requestIDs}) {
				if err != nil {
					return nil, err
				}
				listed[f.indexByID[task.RequestId]] = task
			}
		}
	}
	return callConcurrently(len(f.tasks), func(i int) (*umbrav1.Task, error) {
		if listed[i] != nil {
			return listed[i], nil
		}
		response, err := f.cluster.Tasks.GetTask(ctx, &umbrav1.GetTaskRequest{Tenant: f.cluster.tenant, RequestId: f.tasks[i].RequestId})
		return response.GetTask(), addTaskID("get", f.tasks[i].RequestId, err)
	})
}

// recordTask reports whether task is a newer state of a followed task.
func (f *taskFollower) recordTask(task *umbrav1.Task) bool {
	index, ok := f.indexByID[task.RequestId]
	if !ok || task.Revision <= f.tasks[index].Revision || client.IsFinished(f.tasks[index].State) {
		return false
	}
	if task.Spec == nil {
		task.Spec = f.tasks[index].Spec
	}
	if f.tasks[index] = task; client.IsFinished(task.State) {
		f.finishedCount++
	}
	return true
}
