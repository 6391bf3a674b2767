package client

import (
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/taskgraph"
)

const (
	maxBatchRequests   = 256
	maxBatchBytes      = taskgraph.FullBatchBytes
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
// each, in order. A request follows those that it depends on, and a group of up to 4,096 requests and 4 MiB is in one batch.
// It retries as Submit does. After a cycle or a failed batch, it stops and returns that error,
// which is also the result of each request without an answer.
func (c *Client) SubmitMany(ctx context.Context, requests []*umbrav1.SubmitTaskRequest) ([]SubmitResult, error) {
	results := make([]SubmitResult, len(requests))
	independent, dependent, err := OrderRequests(requests)
	bulk := &bulkSubmission{Client: c, requests: requests, results: results}
	for index, request := range requests {
		results[index].Err = checkEncoding(request)
	}
	isDependent := make([]bool, len(requests))
	for _, index := range dependent {
		isDependent[index] = true
	}
	valid := slices.DeleteFunc(slices.Concat(independent, dependent), func(index int) bool { return results[index].Err != nil })
	units := taskgraph.ListUnits(requests, valid)
	// The units that begin with a dependent request are at the end, and are sent one batch at a time.
	concurrentCount := len(units)
	for concurrentCount > 0 && isDependent[units[concurrentCount-1][0]] {
		concurrentCount--
	}
	if err == nil {
		err = bulk.submitConcurrently(ctx, units[:concurrentCount])
	}
	for indexes := range taskgraph.PackBatches(requests, units[concurrentCount:], maxBatchRequests) {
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

// submitConcurrently fills results at the indexes in units.
func (b *bulkSubmission) submitConcurrently(ctx context.Context, units [][]int) error {
	if len(units) > maxBatchRequests {
		b.fetchRoutes(ctx)
	}
	unitsByShard := map[uint32][][]int{}
	for _, unit := range units {
		shard := b.findShard(b.requests[unit[0]])
		unitsByShard[shard] = append(unitsByShard[shard], unit)
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, shardUnits := range unitsByShard {
		group.Go(func() error {
			batches, ctx := errgroup.WithContext(ctx)
			batches.SetLimit(maxBatchesInFlight)
			for indexes := range taskgraph.PackBatches(b.requests, shardUnits, maxBatchRequests) {
				batches.Go(func() error { return b.submitBatch(ctx, indexes) })
			}
			return batches.Wait()
		})
	}
	return group.Wait()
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
// The retry timeout begins again after maxBatchRequests final results.
func (b *bulkSubmission) submitBatch(parent context.Context, indexes []int) error {
	requests, results, batchSize := b.requests, b.results, len(indexes)
	ctx, cancel := b.applyRetryTimeout(parent)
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
		case batchSize-len(indexes) >= maxBatchRequests:
			return b.submitBatch(parent, indexes)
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
