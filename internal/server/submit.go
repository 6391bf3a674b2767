package server

import (
	"context"
	"errors"
	"io"
	"sync"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/workers"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
)

const (
	maxBatchRequests = 4096
	// One stream's pipeline holds at most so many batches and requests, answered
	// or not. Beyond either, flow control holds the client back.
	maxPipelinedBatches  = 1024
	maxPipelinedRequests = maxBatchRequests
)

// submission is one request on its way to a decision.
type submission struct {
	submit *ledgerpb.SubmitCommand
	// index is the request's position in its batch.
	index int
	// destination holds the homes at first, and the owner after a pointer.
	destination directory.Homes
	home        uint32
	task        *ledgerpb.Task
	err         error
}

// finishFunc gets submissions that have their task or their error. Calls may be concurrent.
type finishFunc func([]*submission)

func ignoreFinished([]*submission) {}

func (s *taskService) SubmitTask(ctx context.Context, request *umbrav1.SubmitTaskRequest) (*umbrav1.SubmitTaskResponse, error) {
	decided := &s.decideRequests(ctx, []*umbrav1.SubmitTaskRequest{request}, ignoreFinished)[0]
	if decided.err != nil {
		return nil, decided.err
	}
	s.setRoutingHint(ctx, decided)
	task, err := s.convertTask(getCaller(ctx), decided.task, s.readLedgerTime().UnixMilli())
	return &umbrav1.SubmitTaskResponse{Task: task}, err
}

func (s *Server) setRoutingHint(ctx context.Context, decided *submission) {
	if hint := s.newRoutingHint(decided.home); hint != nil {
		// It fails only for a Connect call, which has no use for the hint.
		_ = grpc.SetTrailer(ctx, hint)
	}
}

func (s *taskService) SubmitTaskBatch(ctx context.Context, batch *umbrav1.SubmitTasksRequest) (*umbrav1.SubmitTasksResponse, error) {
	if err := checkBatchSize(batch); err != nil {
		return nil, err
	}
	defer s.gate.recordBatchSize(getCaller(ctx), len(batch.Requests))()
	submissions := s.decideRequests(ctx, batch.Requests, ignoreFinished)
	if len(submissions) > 0 && submissions[0].err == nil {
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
	pending := make(chan chan *umbrav1.SubmitTasksResponse, maxPipelinedBatches)
	window := semaphore.NewWeighted(maxPipelinedRequests)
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
		if err := s.gate.acquire(ctx, getCaller(ctx), len(batch.Requests), 0); err != nil {
			return err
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
				defer s.gate.release(getCaller(ctx), len(batch.Requests))
				answer <- s.newOrderedResponse(s.decideRequests(ctx, batch.Requests, ignoreFinished))
				return
			}
			s.decideRequests(ctx, batch.Requests, func(finished []*submission) {
				s.gate.release(getCaller(ctx), len(finished))
				response := s.newUnorderedResponse(finished, firstIndex)
				queueAnswer() <- response
			})
		})
	}
}

func (s *Server) newOrderedResponse(submissions []submission) *umbrav1.SubmitTasksResponse {
	return s.newResponse(len(submissions), func(index int) *submission { return &submissions[index] })
}

func (s *Server) newUnorderedResponse(finished []*submission, firstIndex uint64) *umbrav1.SubmitTasksResponse {
	response := s.newResponse(len(finished), func(index int) *submission { return finished[index] })
	for index, result := range response.Results {
		result.RequestIndex = firstIndex + uint64(finished[index].index)
	}
	return response
}

func (s *Server) newResponse(count int, getSubmission func(index int) *submission) *umbrav1.SubmitTasksResponse {
	now := s.readLedgerTime().UnixMilli()
	results := make([]umbrav1.SubmitResult, count)
	response := &umbrav1.SubmitTasksResponse{Results: make([]*umbrav1.SubmitResult, count)}
	for index := range results {
		result := &results[index]
		if decided := getSubmission(index); decided.err != nil {
			failure := status.Convert(decided.err)
			result.ErrorCode, result.ErrorMessage = uint32(failure.Code()), failure.Message()
		} else {
			result.Task = convert.ToAPITaskWithoutSpec(decided.task, now)
		}
		response.Results[index] = result
	}
	return response
}

// decideRequests returns each request with its task or its error. Before that,
// it passes each to finish once, without waiting for another request's shard.
func (s *Server) decideRequests(ctx context.Context, requests []*umbrav1.SubmitTaskRequest, finish finishFunc) []submission {
	origin := getCaller(ctx)
	submissions := make([]submission, len(requests))
	valid := make([]*submission, 0, len(requests))
	var withInputs []*submission
	for index, request := range requests {
		entry := &submissions[index]
		entry.index = index
		switch entry.submit, entry.err = s.newSubmitCommand(origin, request); {
		case entry.err != nil:
			finish([]*submission{entry})
		case len(entry.submit.Spec.Inputs) == 0:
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
	s.submitToHomes(ctx, valid, finish)
	return submissions
}

// submitWithInputs first pins each request's artifacts, which may be on any shard.
func (s *Server) submitWithInputs(ctx context.Context, submissions []*submission, finish finishFunc) {
	s.pinInputs(ctx, submissions)
	var pinned []*submission
	for _, entry := range submissions {
		if entry.err != nil {
			finish([]*submission{entry})
		} else {
			pinned = append(pinned, entry)
		}
	}
	s.submitToHomes(ctx, pinned, finish)
}

func (s *Server) newSubmitCommand(origin *caller, request *umbrav1.SubmitTaskRequest) (*ledgerpb.SubmitCommand, error) {
	key, err := origin.resolveTaskKey(request.Tenant, request.RequestId)
	if err != nil {
		return nil, err
	}
	spec, err := convert.ToLedgerSpec(request.Spec)
	if err != nil {
		return nil, err
	}
	submit := &ledgerpb.SubmitCommand{Tenant: key.Tenant, RequestId: key.RequestId, Spec: spec}
	return submit, s.loadView().sealEnvironment(submit)
}

func (s *Server) submitToHomes(ctx context.Context, submissions []*submission, finish finishFunc) {
	current := s.loadView()
	for _, entry := range submissions {
		entry.destination = current.FindHomes(entry.submit.Tenant, entry.submit.RequestId)
		entry.home = entry.destination.Current
		s.routeSubmission(current, entry.submit, entry.home)
	}
	s.executeSubmissions(ctx, current, submissions, finish)
}

// executeSubmissions runs one batch for each destination that submissions have, concurrently.
func (s *Server) executeSubmissions(ctx context.Context, current *view, submissions []*submission, finish finishFunc) {
	var batches sync.WaitGroup
	for len(submissions) > 0 {
		// Partition in place: the batch of the first entry's destination, in order, and then the rest.
		batch, rest := submissions[:0], []*submission(nil)
		destination := submissions[0].destination
		for _, entry := range submissions {
			if entry.destination == destination {
				batch = append(batch, entry)
			} else {
				rest = append(rest, entry)
			}
		}
		if submissions = rest; len(rest) == 0 {
			s.decideBatch(ctx, current, batch, finish)
		} else {
			batches.Go(func() { s.decideBatch(ctx, current, batch, finish) })
		}
	}
	batches.Wait()
}

// decideBatch runs submissions that have one destination. It then sends those
// that got a pointer to their owners, and routes again those that met a slot fence.
func (s *Server) decideBatch(ctx context.Context, current *view, batch []*submission, finish finishFunc) {
	shard := batch[0].destination.Current
	results, err := s.executeAtDestination(ctx, current, batch)
	finished := batch[:0]
	var forwarded, misrouted, uncertain []*submission
	for index, entry := range batch {
		if entry.err = err; err == nil {
			s.recordResult(ctx, shard, entry, results[index])
		}
		switch {
		case entry.err == nil && isPointer(entry.task):
			entry.submit = copyWithoutRoute(entry.submit)
			entry.destination, entry.submit.HasOwner = directory.Homes{Current: entry.task.OwnerShard, Previous: entry.task.OwnerShard}, true
			forwarded = append(forwarded, entry)
		case err == nil && results[index].Refusal == ledgerpb.Refusal_REFUSAL_STALE_ROUTE:
			entry.submit = copyWithoutRoute(entry.submit)
			misrouted = append(misrouted, entry)
		case err == nil && results[index].Refusal == ledgerpb.Refusal_REFUSAL_POINTER_UNCERTAIN:
			uncertain = append(uncertain, entry)
		default:
			finished = append(finished, entry)
		}
	}
	if len(finished) > 0 {
		finish(finished)
	}
	s.executeSubmissions(ctx, current, forwarded, finish)
	s.submitAfterSearch(ctx, current, uncertain, finish)
	switch {
	case len(misrouted) == 0:
	case s.refreshSlotTable(ctx, current.SlotTableVersion) != nil:
		finish(misrouted)
	default:
		s.submitToHomes(ctx, misrouted, finish)
	}
}

// copyWithoutRoute returns a new command, because the router may still hold submit.
func copyWithoutRoute(submit *ledgerpb.SubmitCommand) *ledgerpb.SubmitCommand {
	return &ledgerpb.SubmitCommand{Tenant: submit.Tenant, RequestId: submit.RequestId, Spec: submit.Spec,
		SlotTableVersion: submit.SlotTableVersion, SubmissionDeadline: submit.SubmissionDeadline}
}

func (s *Server) executeAtDestination(ctx context.Context, current *view, batch []*submission) ([]*ledgerpb.Result, error) {
	destination := batch[0].destination
	if destination.IsMoving() {
		keys := make([]*ledgerpb.TaskKey, len(batch))
		for index, entry := range batch {
			keys[index] = &ledgerpb.TaskKey{Tenant: entry.submit.Tenant, RequestId: entry.submit.RequestId}
		}
		if err := s.importRequests(ctx, current, destination.Previous, keys); err != nil {
			return nil, err
		}
	}
	commands := make([]*ledgerpb.Command, len(batch))
	messages := make([]struct {
		command ledgerpb.Command
		kind    ledgerpb.Command_Submit
	}, len(batch))
	for index, entry := range batch {
		message := &messages[index]
		commands[index], message.command.Kind, message.kind.Submit = &message.command, &message.kind, entry.submit
	}
	return s.executeBatch(ctx, destination.Current, commands)
}

// recordResult sets the entry's error, its task, or the pointer to follow.
func (s *Server) recordResult(ctx context.Context, shard uint32, entry *submission, result *ledgerpb.Result) {
	if entry.task, entry.err = result.Task, convertRefusal(result); result.Refusal == ledgerpb.Refusal_REFUSAL_ALREADY_EXISTS {
		entry.task, entry.err = s.resolveConflict(ctx, shard, entry.submit, entry.err)
		if status.Code(entry.err) == codes.AlreadyExists && len(entry.submit.Spec.Exec.GetEnv()) > 0 {
			entry.task, entry.err = s.matchDecryptedTask(ctx, shard, entry.submit, entry.err)
		}
	}
	switch {
	case entry.err != nil:
	case !isPointer(entry.task):
		s.shardHealth[shard].recordDecision(entry.task.Decision)
		s.metrics.recordDecision(entry.task.Decision)
	case entry.submit.OverflowTo != nil:
		s.shardHealth[shard].recordSample(maxPressure)
	}
}
