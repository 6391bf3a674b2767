package client

import (
	"context"
	"iter"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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

// SubmitResult is the answer to one request of SubmitMany or a SubmitStream: a task without its spec, or an error.
type SubmitResult struct {
	Task *umbrav1.Task
	Err  error
}

// SubmitMany submits requests in concurrent batches for each shard, and returns one result for
// each, in order. A request follows those that it depends on. It retries as Submit does. After a cycle
// or a failed batch, it stops and returns that error, which is also the result of each request without an answer.
func (c *Client) SubmitMany(ctx context.Context, requests []*umbrav1.SubmitTaskRequest) ([]SubmitResult, error) {
	results := make([]SubmitResult, len(requests))
	independent, dependent, err := orderRequests(requests)
	if err == nil {
		err = c.submitConcurrently(ctx, requests, independent, results)
	}
	for indexes := range splitIntoBatches(requests, dependent) {
		if err == nil {
			err = c.submitBatch(ctx, requests, indexes, results)
		}
	}
	for index, result := range results {
		if result == (SubmitResult{}) {
			results[index].Err = err
		}
	}
	return results, err
}

// submitConcurrently fills results at indexes.
func (c *Client) submitConcurrently(ctx context.Context, requests []*umbrav1.SubmitTaskRequest, indexes []int, results []SubmitResult) error {
	if len(indexes) > maxBatchRequests {
		c.fetchRoutes(ctx)
	}
	indexesByShard := map[uint32][]int{}
	for _, index := range indexes {
		shard := c.findShard(requests[index])
		indexesByShard[shard] = append(indexesByShard[shard], index)
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, shardIndexes := range indexesByShard {
		group.Go(func() error {
			batches, ctx := errgroup.WithContext(ctx)
			batches.SetLimit(maxBatchesInFlight)
			for indexes := range splitIntoBatches(requests, shardIndexes) {
				batches.Go(func() error { return c.submitBatch(ctx, requests, indexes, results) })
			}
			return batches.Wait()
		})
	}
	return group.Wait()
}

// splitIntoBatches yields the part of indexes that each batch has.
func splitIntoBatches(requests []*umbrav1.SubmitTaskRequest, indexes []int) iter.Seq[[]int] {
	return func(yield func([]int) bool) {
		for len(indexes) > 0 {
			count := 0
			for batchBytes := 0; count < min(len(indexes), maxBatchRequests) && batchBytes < maxBatchBytes; count++ {
				batchBytes += requests[indexes[count]].SizeVT()
			}
			if !yield(indexes[:count]) {
				return
			}
			indexes = indexes[count:]
		}
	}
}

func convertResult(result *umbrav1.SubmitResult) SubmitResult {
	if result.ErrorCode != 0 {
		return SubmitResult{Err: status.Error(codes.Code(result.ErrorCode), result.ErrorMessage)}
	}
	return SubmitResult{Task: result.Task}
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
		if err := c.Invoke(ctx, umbrav1.TaskService_SubmitTaskBatch_FullMethodName, batch, response); err != nil {
			return err
		}
		if len(response.Results) != len(indexes) {
			return status.Errorf(codes.Internal, "server answered %d requests with %d results", len(indexes), len(response.Results))
		}
		var retryIndexes []int
		for position, result := range response.Results {
			results[indexes[position]] = convertResult(result)
			if IsRetryable(results[indexes[position]].Err) {
				retryIndexes = append(retryIndexes, indexes[position])
			}
		}
		indexes = retryIndexes
		if len(indexes) == 0 || delays.wait(ctx) != nil {
			return nil
		}
	}
}
