package client

import (
	"cmp"
	"context"
	"strconv"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/taskgraph"
)

// FormatArrayID returns the request ID of the task with the given index in an array.
func FormatArrayID(requestID string, index uint32) string {
	return requestID + "-" + strconv.FormatUint(uint64(index), 10)
}

// MakeArrayElement returns the request for one task of array, as SubmitTaskArray submits it.
func MakeArrayElement(array *umbrav1.SubmitTaskArrayRequest, index uint32) *umbrav1.SubmitTaskRequest {
	spec := proto.CloneOf(array.Spec)
	spec.Group = cmp.Or(spec.Group, array.RequestId)
	spec.Array = &umbrav1.ArrayElement{Index: index, Size: array.Size}
	return &umbrav1.SubmitTaskRequest{Tenant: array.Tenant, RequestId: FormatArrayID(array.RequestId, index), Spec: spec}
}

// SubmitArray submits size tasks with one spec in one call, and returns their request IDs. Each job gets its index as UMBRA_ARRAY_INDEX.
func (c *Client) SubmitArray(ctx context.Context, requestID string, spec *umbrav1.TaskSpec, size uint32) ([]string, *umbrav1.SubmitTaskArrayResponse, error) {
	response, err := c.Tasks.SubmitTaskArray(ctx, &umbrav1.SubmitTaskArrayRequest{RequestId: requestID, Spec: spec, Size: size})
	if err != nil {
		return nil, nil, err
	}
	requestIDs := make([]string, size)
	for index := range size {
		requestIDs[index] = FormatArrayID(requestID, index)
	}
	return requestIDs, response, nil
}

// WaitMatching is WaitMany for the tasks that filter selects when it is called. Its error has the code NotFound if there is none.
func (c *Client) WaitMatching(ctx context.Context, filter *umbrav1.TaskFilter, onChange func(*umbrav1.Task)) ([]*umbrav1.Task, error) {
	var requestIDs []string
	for task, err := range c.ListTasks(ctx, filter) {
		if err != nil {
			return nil, err
		}
		requestIDs = append(requestIDs, task.RequestId)
	}
	if len(requestIDs) == 0 {
		return nil, status.Error(codes.NotFound, "no task matches the filter")
	}
	return c.WaitMany(ctx, filter.GetTenant(), requestIDs, onChange)
}

// AddPrefix renames requests, with their groups and their references to each other. Their inputs keep their paths.
func AddPrefix(requests []*umbrav1.SubmitTaskRequest, prefix string) {
	isRenamed := map[string]bool{}
	for _, request := range requests {
		isRenamed[request.RequestId] = true
	}
	for _, request := range requests {
		spec := request.Spec
		request.RequestId = prefix + request.RequestId
		if spec.Group != "" {
			spec.Group = prefix + spec.Group
		}
		for index, requestID := range spec.DependsOn {
			if isRenamed[requestID] {
				spec.DependsOn[index] = prefix + requestID
			}
		}
		for _, input := range spec.Inputs {
			if isRenamed[input.Task] {
				input.Path = cmp.Or(input.Path, input.Task)
				input.Task = prefix + input.Task
			}
		}
	}
}

// OrderRequests returns the indexes of the requests that depend on none of the others, and those of the rest, each after its dependencies.
func OrderRequests(requests []*umbrav1.SubmitTaskRequest) (independent, dependent []int, err error) {
	order, dependencies, err := taskgraph.SortNodes(requests)
	for _, index := range order {
		if len(dependencies[index]) == 0 {
			independent = append(independent, index)
		} else {
			dependent = append(dependent, index)
		}
	}
	return independent, dependent, err
}
