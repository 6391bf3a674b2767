package server

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/server/submission"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

const (
	// An array is decided in batches of at most so many tasks and bytes of specs.
	arrayBatchTasks = 1024
	arrayBatchBytes = 2 << 20
	// arrayLookupIDs is the number of request IDs that one query looks up.
	arrayLookupIDs = 1000
	// maxArrayBytes bounds the specs of all of its tasks.
	maxArrayBytes = 256 << 20
)

func (s *taskService) SubmitTaskArray(ctx context.Context, request *umbrav1.SubmitTaskArrayRequest) (_ *umbrav1.SubmitTaskArrayResponse, err error) {
	key, err := getCaller(ctx).resolveTaskKey(request.Tenant, request.RequestId)
	if err != nil {
		return nil, err
	}
	specBytes := proto.Size(request.Spec)
	if err := checkArray(request, specBytes); err != nil {
		return nil, err
	}
	endLock, err := s.holdArrayLock(ctx, key.Tenant, request)
	if err != nil {
		return nil, err
	}
	defer func() { endLock(!client.IsRetryable(err) && ctx.Err() == nil) }()
	if err := s.checkArrayIDs(ctx, key.Tenant, request); err != nil {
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
			if err := describeElementError(batch[index], entry.Err); err != nil {
				return nil, err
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

// describeElementError adds the request ID of element to err, which may be nil.
func describeElementError(element *umbrav1.SubmitTaskRequest, err error) error {
	if err == nil {
		return nil
	}
	failure := status.Convert(err)
	return status.Errorf(failure.Code(), "task %q: %s", element.RequestId, failure.Message())
}

// checkArrayIDs refuses an array, before it has any task, if one of its request IDs belongs to another task or array.
func (s *taskService) checkArrayIDs(ctx context.Context, tenant string, request *umbrav1.SubmitTaskArrayRequest) error {
	var existingIndex atomic.Uint32
	current, err := s.readView(ctx)
	for first := uint32(0); err == nil && first < request.Size; first += arrayLookupIDs {
		filter, indexes := &storepb.TaskFilter{Tenant: tenant}, map[string]uint32{}
		for index := first; index < min(first+arrayLookupIDs, request.Size); index++ {
			requestID := client.FormatArrayID(request.RequestId, index)
			filter.RequestIds, indexes[requestID] = append(filter.RequestIds, requestID), index
		}
		err = shardclient.ForEachShard(current.ShardCount, func(shard uint32) (conflict error) {
			err := s.shards.QueryEveryPage(ctx, shard, &shardpb.Query{Kind: &shardpb.Query_Tasks{Tasks: filter}}, func(page *shardpb.QueryResult) {
				for _, task := range page.Tasks {
					existingIndex.Store(indexes[task.RequestId])
					if index, array := indexes[task.RequestId], task.Spec.GetArray(); conflict == nil && (array.GetIndex() != index || array.GetSize() != request.Size) {
						conflict = status.Errorf(codes.AlreadyExists, "task %q exists, and is not index %d of an array of %d", task.RequestId, index, request.Size)
					}
				}
			})
			return cmp.Or(conflict, err)
		})
	}
	if err != nil || existingIndex.Load() == 0 {
		return err
	}
	// The earlier array may lack its first task. Repeating one that it has compares the specs.
	element := client.MakeArrayElement(request, existingIndex.Load())
	return describeElementError(element, s.decideRequests(ctx, []*umbrav1.SubmitTaskRequest{element}, submission.IgnoreFinished)[0].Err)
}

func checkArraySize(checker *convert.Checker, field string, size uint32) {
	if size == 0 || size > convert.MaxArraySize {
		checker.Fail(field, "is %d, expected 1 to %d", size, convert.MaxArraySize)
	}
}

func checkArray(request *umbrav1.SubmitTaskArrayRequest, specBytes int) error {
	var checker convert.Checker
	checkArraySize(&checker, "size", request.Size)
	switch {
	case request.Spec == nil:
		checker.Fail("spec", "is required")
	case int(request.Size)*specBytes > maxArrayBytes:
		checker.Fail("size", "times the %d bytes of spec exceeds %d bytes", specBytes, maxArrayBytes)
	}
	checker.CheckLength("request_id", request.RequestId, convert.MaxIdentifierBytes-len(fmt.Sprint("-", request.Size-1)))
	return checker.Err()
}
