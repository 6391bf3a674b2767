package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/taskgraph"
)

// cancellationReadTimeout bounds the time for which a task on an unavailable shard delays the cancellation of others.
const cancellationReadTimeout = 2 * time.Second

// callInOrder is callConcurrently for the indexes in order. Each call waits for those of its prerequisites, which order has earlier.
func callInOrder(order []int, prerequisites [][]int, call func(index int) (*umbrav1.Task, error)) ([]*umbrav1.Task, error) {
	finished := make([]chan struct{}, len(order))
	for index := range finished {
		finished[index] = make(chan struct{})
	}
	return callConcurrently(len(order), func(position int) (*umbrav1.Task, error) {
		index := order[position]
		defer close(finished[index])
		for _, prerequisite := range prerequisites[index] {
			<-finished[prerequisite]
		}
		return call(index)
	})
}

// readNamedTasks completes those of tasks that have only their keys, since their order depends on their specs. It returns the error of each read.
func readNamedTasks(tasks []*umbrav1.Task, readTask func(*umbrav1.GetTaskRequest) (*umbrav1.GetTaskResponse, error)) []error {
	errs := make([]error, len(tasks))
	_, _ = callConcurrently(len(tasks), func(index int) (*struct{}, error) {
		if task := tasks[index]; task.Spec == nil && len(tasks) > 1 {
			var response *umbrav1.GetTaskResponse
			if response, errs[index] = readTask(&umbrav1.GetTaskRequest{Tenant: task.Tenant, RequestId: task.RequestId}); errs[index] == nil {
				task.Spec, task.State = response.Task.Spec, response.Task.State
			}
		}
		return nil, nil
	})
	return errs
}

// requeueInOrder requeues each of tasks after its dependencies among them, and not at all if one of those remains unsuccessful.
// A task that tolerates failures would otherwise start without their outputs.
func requeueInOrder(ctx context.Context, service umbrav1.TaskServiceClient, tasks []*umbrav1.Task, changes *umbrav1.TaskChanges) ([]*umbrav1.Task, error) {
	errs := readNamedTasks(tasks, func(request *umbrav1.GetTaskRequest) (*umbrav1.GetTaskResponse, error) {
		return service.GetTask(ctx, request)
	})
	order, dependencies, err := taskgraph.SortNodes(tasks)
	if err != nil {
		return nil, err
	}
	remainsUnsuccessful := func(index int) bool {
		task := tasks[index]
		return errs[index] != nil && (task.Spec == nil || client.IsFinished(task.State) && task.State != umbrav1.TaskState_TASK_STATE_SUCCEEDED)
	}
	return callInOrder(order, dependencies, func(index int) (*umbrav1.Task, error) {
		var response *umbrav1.RequeueTaskResponse
		task := tasks[index]
		if position := slices.IndexFunc(dependencies[index], remainsUnsuccessful); position >= 0 {
			errs[index] = fmt.Errorf("its dependency %q was not requeued", tasks[dependencies[index][position]].RequestId)
		} else if errs[index] == nil {
			response, errs[index] = service.RequeueTask(ctx, &umbrav1.RequeueTaskRequest{Tenant: task.Tenant, RequestId: task.RequestId, Changes: changes})
		}
		return response.GetTask(), addTaskID("requeue", task.RequestId, errs[index])
	})
}

// cancelInOrder cancels each of tasks before its dependencies among them, whose end would reject it, or start it if it tolerates failures.
func cancelInOrder(ctx context.Context, service umbrav1.TaskServiceClient, tasks []*umbrav1.Task) ([]*umbrav1.Task, error) {
	// A task that cannot be read is cancelled all the same.
	readNamedTasks(tasks, func(request *umbrav1.GetTaskRequest) (*umbrav1.GetTaskResponse, error) {
		ctx, cancel := context.WithTimeout(ctx, cancellationReadTimeout)
		defer cancel()
		return service.GetTask(ctx, request)
	})
	order, dependencies, err := taskgraph.SortNodes(tasks)
	if err != nil {
		return nil, err
	}
	dependents := make([][]int, len(tasks))
	for index := range tasks {
		for _, dependency := range dependencies[index] {
			dependents[dependency] = append(dependents[dependency], index)
		}
	}
	slices.Reverse(order)
	cancelled, err := callInOrder(order, dependents, func(index int) (*umbrav1.Task, error) {
		response, err := service.CancelTask(ctx, &umbrav1.CancelTaskRequest{Tenant: tasks[index].Tenant, RequestId: tasks[index].RequestId})
		return response.GetTask(), addTaskID("cancel", tasks[index].RequestId, err)
	})
	slices.Reverse(cancelled)
	return cancelled, err
}
