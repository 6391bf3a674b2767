package client

import (
	"context"
	"iter"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

const (
	maxBatchRequests   = 256
	maxBatchBytes      = 1 << 20
	maxBatchesInFlight = 8
)

// Submit submits a task for the token's tenant, and returns it with its decision.
func (c *Client) Submit(ctx context.Context, requestID string, spec *umbrav1.TaskSpec) (*umbrav1.Task, error) {
	response, err := c.Tasks.SubmitTask(ctx, &umbrav1.SubmitTaskRequest{RequestId: requestID, Spec: spec})
	return response.GetTask(), err
}

// SubmitResult is the answer to one request of SubmitMany: a task without its spec, or an error.
type SubmitResult struct {
	Task *umbrav1.Task
	Err  error
}

// SubmitMany submits requests in concurrent batches, and returns one result for
// each, in order. It retries as Submit does. If a whole batch fails, it stops
// and returns that error, which is also the result of each request without an answer.
func (c *Client) SubmitMany(ctx context.Context, requests []*umbrav1.SubmitTaskRequest) ([]SubmitResult, error) {
	results := make([]SubmitResult, len(requests))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxBatchesInFlight)
	for indexes := range splitIntoBatches(requests) {
		group.Go(func() error { return c.submitBatch(ctx, requests, indexes, results) })
	}
	err := group.Wait()
	for index, result := range results {
		if result == (SubmitResult{}) {
			results[index].Err = err
		}
	}
	return results, err
}

// splitIntoBatches yields the indexes of the requests in each batch.
func splitIntoBatches(requests []*umbrav1.SubmitTaskRequest) iter.Seq[[]int] {
	return func(yield func([]int) bool) {
		var indexes []int
		batchBytes := 0
		for index, request := range requests {
			indexes = append(indexes, index)
			batchBytes += proto.Size(request)
			if len(indexes) == maxBatchRequests || batchBytes >= maxBatchBytes || index == len(requests)-1 {
				if !yield(indexes) {
					return
				}
				indexes, batchBytes = nil, 0
			}
		}
	}
}

// submitBatch fills results at indexes, resending the requests whose result is retryable.
func (c *Client) submitBatch(ctx context.Context, requests []*umbrav1.SubmitTaskRequest, indexes []int, results []SubmitResult) error {
	ctx, cancel := c.applyRetryTimeout(ctx)
	defer cancel()
	var delays backoffSequence
	for {
		batch, response := &umbrav1.SubmitTasksRequest{}, &umbrav1.SubmitTasksResponse{}
		for _, index := range indexes {
			batch.Requests = append(batch.Requests, requests[index])
		}
		// A stream of one message each way is a unary call on the wire.
		if err := c.Invoke(ctx, umbrav1.TaskService_SubmitTasks_FullMethodName, batch, response); err != nil {
			return err
		}
		if len(response.Results) != len(indexes) {
			return status.Errorf(codes.Internal, "server answered %d requests with %d results", len(indexes), len(response.Results))
		}
		var retryIndexes []int
		for position, result := range response.Results {
			err := status.Error(codes.Code(result.ErrorCode), result.ErrorMessage)
			results[indexes[position]] = SubmitResult{Task: result.Task, Err: err}
			if IsRetryable(err) {
				retryIndexes = append(retryIndexes, indexes[position])
			}
		}
		if indexes = retryIndexes; len(indexes) == 0 || delays.wait(ctx) != nil {
			return nil
		}
	}
}
