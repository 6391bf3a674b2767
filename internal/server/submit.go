package server

import (
	"context"
	"errors"
	"io"
	"sync"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/workers"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/server/submission"
	"github.com/kobalt-orbital/umbra/internal/taskgraph"
)

const (
	maxBatchRequests = taskgraph.MaxBatchRequests
	// maxPendingResponses bounds a stream's queue, in which an empty batch would otherwise cost nothing.
	maxPendingResponses = 1024
	// streamWindow bounds the requests that a stream has read and not answered. It is flow control: a client that does not read stops only itself.
	streamWindow = maxBatchRequests
)

func (s *taskService) SubmitTask(ctx context.Context, request *umbrav1.SubmitTaskRequest) (*umbrav1.SubmitTaskResponse, error) {
	decided := &s.decideRequests(ctx, []*umbrav1.SubmitTaskRequest{request}, submission.IgnoreFinished)[0]
	if decided.Err != nil {
		return nil, decided.Err
	}
	s.setRoutingHint(ctx, decided)
	task, err := s.convertTask(getCaller(ctx), decided.Task, s.readLedgerTime().UnixMilli())
	return &umbrav1.SubmitTaskResponse{Task: task}, err
}

func (s *taskService) SubmitTaskBatch(ctx context.Context, batch *umbrav1.SubmitTasksRequest) (*umbrav1.SubmitTasksResponse, error) {
	if err := checkBatchSize(batch); err != nil {
		return nil, err
	}
	account, unchargedCount := getCaller(ctx).getAccount(), int64(max(1, len(batch.Requests))-assumedBatchRequests)
	s.submissionPool.Adjust(account, unchargedCount)
	defer s.submissionPool.Release(account, unchargedCount)
	submissions := s.decideRequests(ctx, batch.Requests, submission.IgnoreFinished)
	if len(submissions) > 0 && submissions[0].Err == nil {
		s.setRoutingHint(ctx, &submissions[0])
	}
	return s.newOrderedResponse(submissions), nil
}

func checkBatchSize(batch *umbrav1.SubmitTasksRequest) error {
	var checker convert.Checker
	checker.CheckCount("requests", len(batch.Requests), maxBatchRequests)
	return checker.Err()
}

// SubmitTasks decides a stream's batches concurrently.
func (s *taskService) SubmitTasks(stream grpc.BidiStreamingServer[umbrav1.SubmitTasksRequest, umbrav1.SubmitTasksResponse]) error {
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	pending := make(chan chan *umbrav1.SubmitTasksResponse, maxPendingResponses)
	window := semaphore.NewWeighted(streamWindow)
	var receiveErr error
	// Only the handler's return interrupts Recv, so the handler is the one that sends.
	go func() {
		receiveErr = s.receiveBatches(ctx, stream, window, pending)
		close(pending)
	}()
	for answer := range pending {
		response := <-answer
		if err := stream.Send(response); err != nil {
			go func() {
				for range pending {
				}
			}()
			return err
		}
		window.Release(int64(len(response.Results)))
	}
	if errors.Is(receiveErr, io.EOF) {
		return nil
	}
	return receiveErr
}

// receiveBatches queues the response to an ordered batch when the batch arrives,
// and those to an unordered one when they are ready.
func (s *taskService) receiveBatches(ctx context.Context, stream umbrav1.TaskService_SubmitTasksServer, window *semaphore.Weighted, pending chan<- chan *umbrav1.SubmitTasksResponse) error {
	var batches sync.WaitGroup
	defer batches.Wait()
	account := getCaller(ctx).getAccount()
	queueAnswer := func() chan<- *umbrav1.SubmitTasksResponse {
		answer := make(chan *umbrav1.SubmitTasksResponse, 1)
		pending <- answer
		return answer
	}
	for requestCount := uint64(0); ; {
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
		if len(batch.Requests) > 0 {
			if err := s.submissionPool.Acquire(ctx, account, int64(len(batch.Requests)), 0); err != nil {
				return convertAdmissionError(err)
			}
		}
		firstIndex := requestCount
		requestCount += uint64(len(batch.Requests))
		var answer chan<- *umbrav1.SubmitTasksResponse
		if !batch.Unordered {
			answer = queueAnswer()
		}
		s.callsInFlight.Add(1)
		batches.Add(1)
		workers.Go(func() {
			defer batches.Done()
			defer s.callsInFlight.Add(-1)
			if answer != nil {
				defer s.submissionPool.Release(account, int64(len(batch.Requests)))
				answer <- s.newOrderedResponse(s.decideRequests(ctx, batch.Requests, submission.IgnoreFinished))
				return
			}
			s.decideRequests(ctx, batch.Requests, func(finished []*submission.Entry) {
				s.submissionPool.Release(account, int64(len(finished)))
				response := s.newUnorderedResponse(finished, firstIndex)
				queueAnswer() <- response
			})
		})
	}
}

func (s *taskService) newOrderedResponse(submissions []submission.Entry) *umbrav1.SubmitTasksResponse {
	return s.newResponse(len(submissions), func(index int) *submission.Entry { return &submissions[index] })
}

func (s *taskService) newUnorderedResponse(finished []*submission.Entry, firstIndex uint64) *umbrav1.SubmitTasksResponse {
	response := s.newResponse(len(finished), func(index int) *submission.Entry { return finished[index] })
	for index, result := range response.Results {
		result.RequestIndex = firstIndex + uint64(finished[index].Index)
	}
	return response
}

func (s *taskService) newResponse(count int, getSubmission func(index int) *submission.Entry) *umbrav1.SubmitTasksResponse {
	now := s.readLedgerTime().UnixMilli()
	results := make([]umbrav1.SubmitResult, count)
	response := &umbrav1.SubmitTasksResponse{Results: make([]*umbrav1.SubmitResult, count)}
	for index := range results {
		result := &results[index]
		if decided := getSubmission(index); decided.Err != nil {
			failure := status.Convert(decided.Err)
			result.ErrorCode, result.ErrorMessage = uint32(failure.Code()), failure.Message()
		} else {
			result.Task = convert.ToAPITaskWithoutSpec(decided.Task, now)
		}
		response.Results[index] = result
	}
	return response
}

// decideRequests returns each request with its task or its error. Before that,
// it passes each to finish once, without waiting for another request's shard.
func (s *taskService) decideRequests(ctx context.Context, requests []*umbrav1.SubmitTaskRequest, finish submission.FinishFunc) []submission.Entry {
	origin := getCaller(ctx)
	submissions := make([]submission.Entry, len(requests))
	valid := make([]*submission.Entry, 0, len(requests))
	var withInputs, grouped []*submission.Entry
	for index, request := range requests {
		entry := &submissions[index]
		entry.Index = index
		switch entry.Command, entry.Err = s.newSubmitCommand(origin, request); {
		case entry.Err != nil:
			finish([]*submission.Entry{entry})
		case entry.Command.Spec.Pipeline != nil:
			grouped = append(grouped, entry)
		case len(entry.Command.Spec.Inputs) == 0:
			valid = append(valid, entry)
		default:
			withInputs = append(withInputs, entry)
		}
	}
	if len(withInputs) > 0 {
		var pinning sync.WaitGroup
		defer pinning.Wait()
		pinning.Go(func() { s.submitWithInputs(ctx, withInputs, finish) })
	}
	if len(grouped) > 0 {
		var grouping sync.WaitGroup
		defer grouping.Wait()
		grouping.Go(func() {
			s.pinInputs(ctx, grouped)
			s.submissions.SubmitGroups(ctx, grouped, finish)
		})
	}
	s.submissions.SubmitToHomes(ctx, valid, finish)
	return submissions
}

// submitWithInputs first pins each request's artifacts, which may be on any shard.
func (s *taskService) submitWithInputs(ctx context.Context, submissions []*submission.Entry, finish submission.FinishFunc) {
	s.pinInputs(ctx, submissions)
	var pinned []*submission.Entry
	for _, entry := range submissions {
		if entry.Err != nil {
			finish([]*submission.Entry{entry})
		} else {
			pinned = append(pinned, entry)
		}
	}
	s.submissions.SubmitToHomes(ctx, pinned, finish)
}

func (s *taskService) newSubmitCommand(origin *caller, request *umbrav1.SubmitTaskRequest) (*ledgerpb.SubmitCommand, error) {
	key, err := origin.resolveTaskKey(request.Tenant, request.RequestId)
	if err != nil {
		return nil, err
	}
	spec, err := convert.ToLedgerSpec(request.Spec)
	if err != nil {
		return nil, err
	}
	submit := &ledgerpb.SubmitCommand{Tenant: key.Tenant, RequestId: key.RequestId, Spec: spec}
	return submit, submission.SealEnvironment(s.loadView(), submit)
}
