package server

import (
	"context"
	"errors"
	"io"
	"sync"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/convert"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	maxBatchRequests = 4096
	// One stream's pipeline holds at most so many batches and requests, answered
	// or not. Beyond either, flow control holds the client back.
	maxPipelinedBatches  = 1024
	maxPipelinedRequests = 4 * maxBatchRequests
)

// submission is one request on its way to a decision.
type submission struct {
	submit *ledgerpb.SubmitCommand
	// shard is the home at first, and the owner after a pointer.
	shard uint32
	task  *ledgerpb.Task
	err   error
}

func (s *taskService) SubmitTask(ctx context.Context, request *umbrav1.SubmitTaskRequest) (*umbrav1.SubmitTaskResponse, error) {
	decided := &s.decideRequests(ctx, []*umbrav1.SubmitTaskRequest{request})[0]
	if decided.err != nil {
		return nil, decided.err
	}
	if hint := s.newLeaderHint(); hint != nil {
		// It fails only for a Connect call, which has no use for the hint.
		_ = grpc.SetTrailer(ctx, hint)
	}
	return &umbrav1.SubmitTaskResponse{Task: convert.ToAPITask(decided.task, s.readLedgerTime().UnixMilli())}, nil
}

func (s *taskService) SubmitTaskBatch(ctx context.Context, batch *umbrav1.SubmitTasksRequest) (*umbrav1.SubmitTasksResponse, error) {
	if err := checkBatchSize(batch); err != nil {
		return nil, err
	}
	return s.answerBatch(ctx, batch.Requests), nil
}

func checkBatchSize(batch *umbrav1.SubmitTasksRequest) error {
	var checker convert.Checker
	checker.CheckCount("requests", len(batch.Requests), maxBatchRequests)
	return checker.Err()
}

// SubmitTasks decides a stream's batches concurrently, and answers them in order.
func (s *taskService) SubmitTasks(stream grpc.BidiStreamingServer[umbrav1.SubmitTasksRequest, umbrav1.SubmitTasksResponse]) error {
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	pending := make(chan chan *umbrav1.SubmitTasksResponse, maxPipelinedBatches)
	window := semaphore.NewWeighted(maxPipelinedRequests)
	var sendErr error
	var sender sync.WaitGroup
	sender.Go(func() {
		for answer := range pending {
			response := <-answer
			if sendErr == nil {
				if sendErr = stream.Send(response); sendErr != nil {
					cancel()
				}
			}
			window.Release(int64(len(response.Results)))
		}
	})
	receiveErr := s.receiveBatches(ctx, stream, window, pending)
	close(pending)
	sender.Wait()
	if hint := s.newLeaderHint(); hint != nil {
		stream.SetTrailer(hint)
	}
	if sendErr != nil || errors.Is(receiveErr, io.EOF) {
		return sendErr
	}
	return receiveErr
}

func (s *taskService) receiveBatches(ctx context.Context, stream umbrav1.TaskService_SubmitTasksServer, window *semaphore.Weighted, pending chan<- chan *umbrav1.SubmitTasksResponse) error {
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		if err := checkBatchSize(batch); err != nil {
			return err
		}
		if err := window.Acquire(ctx, int64(len(batch.Requests))); err != nil {
			return status.FromContextError(err).Err()
		}
		answer := make(chan *umbrav1.SubmitTasksResponse, 1)
		pending <- answer
		s.callsInFlight.Add(1)
		go func() {
			defer s.callsInFlight.Add(-1)
			answer <- s.answerBatch(ctx, batch.Requests)
		}()
	}
}

func (s *taskService) answerBatch(ctx context.Context, requests []*umbrav1.SubmitTaskRequest) *umbrav1.SubmitTasksResponse {
	submissions := s.decideRequests(ctx, requests)
	now := s.readLedgerTime().UnixMilli()
	results := make([]umbrav1.SubmitResult, len(requests))
	response := &umbrav1.SubmitTasksResponse{Results: make([]*umbrav1.SubmitResult, len(requests))}
	for index := range submissions {
		result := &results[index]
		if decided := &submissions[index]; decided.err != nil {
			failure := status.Convert(decided.err)
			result.ErrorCode, result.ErrorMessage = uint32(failure.Code()), failure.Message()
		} else {
			result.Task = convert.ToAPITaskWithoutSpec(decided.task, now)
		}
		response.Results[index] = result
	}
	return response
}

// decideRequests returns each request with its task or its error.
func (s *Server) decideRequests(ctx context.Context, requests []*umbrav1.SubmitTaskRequest) []submission {
	origin, current := getCaller(ctx), s.loadView()
	submissions := make([]submission, len(requests))
	valid := make([]*submission, 0, len(requests))
	for index, request := range requests {
		entry := &submissions[index]
		if entry.submit, entry.err = newSubmitCommand(origin, request); entry.err == nil {
			entry.err = s.pinInputs(ctx, entry.submit)
		}
		if entry.err == nil {
			entry.shard = s.routeSubmission(current, entry.submit)
			valid = append(valid, entry)
		}
	}
	s.executeSubmissions(ctx, valid)
	return submissions
}

func newSubmitCommand(origin *caller, request *umbrav1.SubmitTaskRequest) (*ledgerpb.SubmitCommand, error) {
	key, err := origin.resolveTaskKey(request.Tenant, request.RequestId)
	if err != nil {
		return nil, err
	}
	spec, err := convert.ToLedgerSpec(request.Spec)
	return &ledgerpb.SubmitCommand{Tenant: key.Tenant, RequestId: key.RequestId, Spec: spec}, err
}

// executeSubmissions runs one batch on each shard that submissions name, concurrently.
func (s *Server) executeSubmissions(ctx context.Context, submissions []*submission) {
	var batches sync.WaitGroup
	for len(submissions) > 0 {
		// Partition in place: the batch of the first entry's shard, in order, and then the rest.
		batch, rest := submissions[:0], []*submission(nil)
		shard := submissions[0].shard
		for _, entry := range submissions {
			if entry.shard == shard {
				batch = append(batch, entry)
			} else {
				rest = append(rest, entry)
			}
		}
		if submissions = rest; len(rest) == 0 {
			s.executeOnShard(ctx, shard, batch)
		} else {
			batches.Go(func() { s.executeOnShard(ctx, shard, batch) })
		}
	}
	batches.Wait()
}

// executeOnShard decides batch on shard, and then sends the requests that got a pointer to their owners.
func (s *Server) executeOnShard(ctx context.Context, shard uint32, batch []*submission) {
	commands := make([]*ledgerpb.Command, len(batch))
	for index, entry := range batch {
		commands[index] = &ledgerpb.Command{Kind: &ledgerpb.Command_Submit{Submit: entry.submit}}
	}
	results, err := s.executeBatch(ctx, shard, commands)
	var forwarded []*submission
	for index, entry := range batch {
		if entry.err = err; err == nil {
			entry.task, entry.err = results[index].Task, convertRefusal(results[index])
		}
		if status.Code(entry.err) == codes.AlreadyExists {
			entry.task, entry.err = s.resolveConflict(ctx, shard, entry.submit, entry.err)
		}
		switch {
		case entry.err != nil:
		case isPointer(entry.task):
			if entry.submit.OverflowTo != nil {
				s.shardHealth[shard].recordSample(maxPressure)
			}
			// The router may still hold the first command, so the owner gets a new one.
			entry.submit = &ledgerpb.SubmitCommand{Tenant: entry.submit.Tenant, RequestId: entry.submit.RequestId, Spec: entry.submit.Spec}
			entry.shard = entry.task.OwnerShard
			forwarded = append(forwarded, entry)
		default:
			s.shardHealth[shard].recordDecision(entry.task.Decision)
			s.metrics.recordDecision(entry.task.Decision)
		}
	}
	s.executeSubmissions(ctx, forwarded)
}

// newLeaderHint returns the trailer that sends a client straight to the leader
// of a one-shard cluster, or nil if this server is that leader or there is none.
func (s *Server) newLeaderHint() metadata.MD {
	current, replica := s.loadView(), s.router.Replica(0)
	if current.shardCount > 1 || replica == nil {
		return nil
	}
	if leader := current.FindServer(replica.Group().Leader()); leader != nil && leader.Name != s.name {
		return metadata.MD{client.LeaderTrailer: {leader.Address}}
	}
	return nil
}
