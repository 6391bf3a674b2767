package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/cmd/umbra/internal/taskfile"
)

// maxFilterIDs is the number of request IDs that a filter may have.
const maxFilterIDs = 1000

// lockArrays keeps other submissions from the IDs of the first client.MaxLockedArrays arrays among tasks, until the result is called.
func lockArrays(ctx context.Context, cluster *connection, tasks []*taskfile.Task) (endLocks func(releases bool), _ error) {
	arrays := taskfile.ListArrays(tasks)
	if len(arrays) == 0 {
		return func(bool) {}, nil
	}
	request := &umbrav1.LockTaskArraysRequest{Tenant: cluster.tenant, LockId: rand.Uint64() | 1, Sizes: map[string]uint32{}}
	for _, elements := range arrays[:min(len(arrays), client.MaxLockedArrays)] {
		request.Sizes[strings.TrimSuffix(elements[0].RequestID, client.FormatArrayID("", 0))] = uint32(len(elements))
	}
	return client.HoldArrayLocks(ctx, request, func(ctx context.Context, request *umbrav1.LockTaskArraysRequest) (*umbrav1.LockTaskArraysResponse, error) {
		return cluster.Tasks.LockTaskArrays(ctx, request)
	})
}

// omitConflictingArrays returns tasks without the arrays that conflict with existing tasks, and without the tasks that
// depend on those. The cluster gets an array as independent requests, and would add its other indexes to an earlier one.
func omitConflictingArrays(ctx context.Context, cluster *connection, tasks []*taskfile.Task) ([]*taskfile.Task, error) {
	arrays := taskfile.ListArrays(tasks)
	isConflicting := make([]bool, len(arrays))
	checkCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	_, err := callConcurrently(len(arrays), func(index int) (*struct{}, error) {
		err := checkExistingElements(checkCtx, cluster, arrays[index])
		if isOutage(err) {
			cancel(err)
		}
		isConflicting[index] = err != nil
		return nil, err
	})
	if err == nil {
		return tasks, nil
	} else if checkCtx.Err() != nil {
		return nil, cmp.Or(ctx.Err(), context.Cause(checkCtx))
	}
	isOmitted := map[string]bool{}
	for index, elements := range arrays {
		for _, element := range elements {
			isOmitted[element.RequestID] = isConflicting[index]
		}
	}
	kept := slices.DeleteFunc(slices.Clone(tasks), func(task *taskfile.Task) bool {
		return isOmitted[task.RequestID] ||
			slices.ContainsFunc(task.Spec.DependsOn, func(requestID string) bool { return isOmitted[requestID] }) ||
			slices.ContainsFunc(task.Spec.Inputs, func(input *umbrav1.Input) bool { return isOmitted[input.Task] })
	})
	return kept, fmt.Errorf("%w\nnot submitted: %s of these arrays, or depending on them", err, formatCount(len(tasks)-len(kept), "task"))
}

func isOutage(err error) bool {
	return client.IsRetryable(err) || status.Code(err) == codes.DeadlineExceeded
}

// checkExistingElements returns an error unless each of an array's IDs is unused, or is from an earlier submission of the same array.
func checkExistingElements(ctx context.Context, cluster *connection, elements []*taskfile.Task) error {
	isSpecChecked := false
	for chunk := range slices.Chunk(elements, maxFilterIDs) {
		filter, elementByID := &umbrav1.TaskFilter{Tenant: cluster.tenant}, map[string]*taskfile.Task{}
		for _, element := range chunk {
			filter.RequestIds, elementByID[element.RequestID] = append(filter.RequestIds, element.RequestID), element
		}
		for existing, err := range cluster.ListTasks(ctx, filter) {
			if err != nil {
				return err
			}
			element := elementByID[existing.RequestId]
			if !proto.Equal(existing.Spec.GetArray(), element.Spec.Array) {
				err = status.Errorf(codes.AlreadyExists, "the task exists, and is not index %d of an array of %d", element.Spec.Array.Index, len(elements))
			} else if !isSpecChecked {
				// Only the server can compare secrets.
				result, _ := resubmitTask(ctx, cluster, element)
				isSpecChecked, err = true, result.Err
			}
			if err != nil {
				return addOrigin(element, addTaskID("submit", element.RequestID, err))
			}
		}
	}
	return nil
}
