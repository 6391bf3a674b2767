package client

import (
	"context"
	"iter"
	"slices"
	"sync/atomic"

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
	// maxRequestBytes leaves room for the rest of a batch in a server's largest message.
	maxRequestBytes = 14 << 20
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

// checkEncoding refuses a request that would make a server refuse its whole batch.
func checkEncoding(request *umbrav1.SubmitTaskRequest) error {
	encoded, err := proto.Marshal(request)
	if err != nil {
		return status.Errorf(codes.InvalidArgument, "request %.300q cannot be encoded: %v", request.GetRequestId(), err)
	}
	if len(encoded) > maxRequestBytes {
		return status.Errorf(codes.InvalidArgument, "request %.300q has %d bytes, expected at most %d", request.GetRequestId(), len(encoded), maxRequestBytes)
	}
	return nil
}

// bulkSubmission is the state of SubmitMany.
type bulkSubmission struct {
	*Client
	requests []*umbrav1.SubmitTaskRequest
	results  []SubmitResult
	// hasTimedOut is true once a batch has used up the retry timeout. Later ones do not wait for it again.
	hasTimedOut atomic.Bool
}

// SubmitMany submits requests in concurrent batches for each shard, and returns one result for
// each, in order. A request follows those that it depends on. It retries as Submit does. After a cycle
// or a failed batch, it stops and returns that error, which is also the result of each request without an answer.
func (c *Client) SubmitMany(ctx context.Context, requests []*umbrav1.SubmitTaskRequest) ([]SubmitResult, error) {
	results := make([]SubmitResult, len(requests))
	independent, dependent, err := OrderRequests(requests)
	bulk := &bulkSubmission{Client: c, requests: requests, results: results}
	for index, request := range requests {
		results[index].Err = checkEncoding(request)
	}
	isInvalid := func(index int) bool { return results[index].Err != nil }
	independent, dependent = slices.DeleteFunc(independent, isInvalid), slices.DeleteFunc(dependent, isInvalid)
	if err == nil {
		err = bulk.submitConcurrently(ctx, independent)
	}
	for indexes := range splitIntoBatches(requests, dependent) {
		if err == nil {
			err = bulk.submitBatch(ctx, indexes)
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
func (b *bulkSubmission) submitConcurrently(ctx context.Context, indexes []int) error {
	if len(indexes) > maxBatchRequests {
		b.fetchRoutes(ctx)
	}
	indexesByShard := map[uint32][]int{}
	for _, index := range indexes {
		shard := b.findShard(b.requests[index])
		indexesByShard[shard] = append(indexesByShard[shard], index)
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, shardIndexes := range indexesByShard {
		group.Go(func() error {
			batches, ctx := errgroup.WithContext(ctx)
			batches.SetLimit(maxBatchesInFlight)
			for indexes := range splitIntoBatches(b.requests, shardIndexes) {
				batches.Go(func() error { return b.submitBatch(ctx, indexes) })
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

// hasUnavailableResult reports whether response is that of a batch in which a request has failed with codes.Unavailable.
func hasUnavailableResult(response proto.Message) bool {
	batch, _ := response.(*umbrav1.SubmitTasksResponse)
	return slices.ContainsFunc(batch.GetResults(), func(result *umbrav1.SubmitResult) bool { return codes.Code(result.ErrorCode) == codes.Unavailable })
}

// submitBatch fills results at indexes, resending the requests whose result is retryable.
func (b *bulkSubmission) submitBatch(ctx context.Context, indexes []int) error {
	requests, results, batchSize := b.requests, b.results, len(indexes)
	ctx, cancel := b.applyRetryTimeout(ctx)
	defer cancel()
	var delays backoffSequence
	for {
		batch, response := &umbrav1.SubmitTasksRequest{}, &umbrav1.SubmitTasksResponse{}
		for _, index := range indexes {
			batch.Requests = append(batch.Requests, requests[index])
		}
		if err := b.Invoke(ctx, umbrav1.TaskService_SubmitTaskBatch_FullMethodName, batch, response); err != nil {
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
		switch {
		case len(indexes) == 0:
			return nil
		case b.hasTimedOut.Load():
			// Each further batch for an unavailable shard would wait for the server's own timeout.
			if err := results[indexes[0]].Err; len(indexes) == batchSize && status.Code(err) == codes.Unavailable {
				return err
			}
			return nil
		case delays.wait(ctx) != nil:
			b.hasTimedOut.Store(true)
			return nil
		}
	}
}
