package server

import (
	"cmp"
	"context"
	"fmt"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/server/submission"
)

const (
	// An array is decided in batches of at most so many tasks and bytes of specs.
	arrayBatchTasks = 1024
	arrayBatchBytes = 2 << 20
	// maxArrayBytes bounds the specs of all of its tasks.
	maxArrayBytes = 256 << 20
)

func (s *taskService) SubmitTaskArray(ctx context.Context, request *umbrav1.SubmitTaskArrayRequest) (*umbrav1.SubmitTaskArrayResponse, error) {
	if _, err := getCaller(ctx).resolveTaskKey(request.Tenant, request.RequestId); err != nil {
		return nil, err
	}
	specBytes := proto.Size(request.Spec)
	if err := checkArray(request, specBytes); err != nil {
		return nil, err
	}
	response := &umbrav1.SubmitTaskArrayResponse{Group: cmp.Or(request.Spec.Group, request.RequestId)}
	// The first task goes alone, so that a request that conflicts with an earlier array adds no task to it.
	for next, batchSize := uint32(0), 1; next < request.Size; batchSize = max(1, min(arrayBatchTasks, arrayBatchBytes/(1+specBytes))) {
		var batch []*umbrav1.SubmitTaskRequest
		for ; next < request.Size && len(batch) < batchSize; next++ {
			batch = append(batch, client.MakeArrayElement(request, next))
		}
		for index, entry := range s.decideRequests(ctx, batch, submission.IgnoreFinished) {
			if failure := status.Convert(entry.Err); failure != nil {
				return nil, status.Errorf(failure.Code(), "task %q: %s", batch[index].RequestId, failure.Message())
			}
			if entry.Task.Status != ledgerpb.Status_STATUS_REJECTED {
				continue
			}
			if response.RejectedCount == 0 {
				response.FirstRejected = convert.ToAPITaskWithoutSpec(entry.Task, entry.Task.FinishedAt)
			}
			response.RejectedCount++
		}
	}
	return response, nil
}

func checkArray(request *umbrav1.SubmitTaskArrayRequest, specBytes int) error {
	var checker convert.Checker
	switch {
	case request.Spec == nil:
		checker.Fail("spec", "is required")
	case request.Size == 0 || request.Size > convert.MaxArraySize:
		checker.Fail("size", "is %d, expected 1 to %d", request.Size, convert.MaxArraySize)
	case int(request.Size)*specBytes > maxArrayBytes:
		checker.Fail("size", "times the %d bytes of spec exceeds %d bytes", specBytes, maxArrayBytes)
	}
	checker.CheckLength("request_id", request.RequestId, convert.MaxIdentifierBytes-len(fmt.Sprint("-", request.Size-1)))
	return checker.Err()
}
