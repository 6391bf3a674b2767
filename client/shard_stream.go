package client

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

const (
	maxStreamBatchRequests = 1024
	// probeDelay is the silence after which a stream asks whether its server still leads the shard.
	probeDelay = 100 * time.Millisecond
	// maxSilenceDoublings bounds the timeout of that probe at about 13 s.
	maxSilenceDoublings = 5
)

// shardQueue sends one shard's requests. A batch holds what arrived while the previous one was being sent.
type shardQueue struct {
	*SubmitStream
	shard uint32
	ready wait.Signal
	// unsent is guarded by SubmitStream.mutex.
	unsent []*Submission
	// silenceCount counts the streams in a row that timed out. Each doubles the probe's timeout, for a slow link's sake.
	silenceCount atomic.Int32
	// outage is the error of the last response, if that had nothing but codes.Unavailable.
	outage atomic.Pointer[error]
}

func (q *shardQueue) takeUnsent() []*Submission {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	unsent := q.unsent
	q.unsent = nil
	return unsent
}

// shedDuringOutage returns the submissions to send. While the shard is down, all but an occasional one fail in the client.
func (q *shardQueue) shedDuringOutage(submissions []*Submission) []*Submission {
	outage := q.outage.Load()
	if outage == nil || len(submissions) == 0 || !q.client.pool.isLeaderless(q.shard) {
		return submissions
	}
	sentCount := 0
	q.client.refreshRoutes()
	if q.client.pool.admitTrial() {
		sentCount = 1
	}
	q.retrySubmissions(submissions[sentCount:], *outage)
	return submissions[:sentCount]
}

// sendBatches replaces the stream when it has failed, or when the shard's leader has changed.
func (q *shardQueue) sendBatches() {
	var stream *shardStream
	for {
		select {
		case <-q.ready:
		case <-q.lifetime.Done():
			q.failSubmissions(q.takeUnsent(), status.FromContextError(q.lifetime.Err()).Err())
			return
		}
		for batch := range slices.Chunk(q.shedDuringOutage(q.takeUnsent()), maxStreamBatchRequests) {
			leader := q.client.pool.findRoute(q.shard)
			if stream != nil && leader != nil && leader.server != stream.server {
				stream.closeSend()
				stream = nil
			}
			if stream != nil && q.options.MaxWait > 0 {
				batch = stream.shedExcess(batch)
				if len(batch) == 0 {
					continue
				}
			}
			for stream == nil || !stream.addPending(batch) {
				stream = q.newStream(q.client.pool.findRoute(q.shard))
			}
			stream.send(batch)
		}
	}
}

// shardStream is one SubmitTasks call. One goroutine sends on it, and its own receives.
type shardStream struct {
	queue  *shardQueue
	server *endpoint
	// route is nil if the server is not known to lead the shard.
	route  *route
	ctx    context.Context
	cancel context.CancelCauseFunc
	// call is nil until the first batch.
	call umbrav1.TaskService_SubmitTasksClient
	// unavailableSince belongs to the receiver. It is an offset from endpointPool.epoch, or 0.
	unavailableSince int64
	responseCount    atomic.Uint64
	// isPolling is true while pollForSuccessor runs.
	isPolling atomic.Bool

	mutex sync.Mutex
	// pending holds the requests from the oldest unanswered one on, with nil for those answered.
	pending    []*Submission
	firstIndex uint64
	backlog    backlogMeter
	// watchdog runs while pending is not empty, and restarts with each response.
	watchdog  *time.Timer
	hasFailed bool
}

func (q *shardQueue) newStream(leader *route) *shardStream {
	s := &shardStream{queue: q, route: leader, server: q.client.pool.preferred.Load()}
	if leader != nil {
		s.server = leader.server
	}
	s.ctx, s.cancel = context.WithCancelCause(q.lifetime)
	s.watchdog = time.AfterFunc(probeDelay, s.probeServer)
	return s
}

// probeServer ends a silent stream, unless its server is only busy: resending would then add to the load.
func (s *shardStream) probeServer() {
	if s.route != nil && !s.isPolling.Swap(true) {
		go s.pollForSuccessor()
	}
	ctx, cancel := context.WithTimeout(s.ctx, maxSilenceTimeout<<min(s.queue.silenceCount.Load(), maxSilenceDoublings))
	defer cancel()
	routes, err := umbrav1.NewTaskServiceClient(s.server.connection).GetRoutes(ctx, &umbrav1.GetRoutesRequest{}, s.queue.client.token)
	// Only overload says that a server which fails the probe is alive.
	isBusy := status.Code(err) == codes.ResourceExhausted
	if leaders := routes.GetLeaders(); int(s.queue.shard) < len(leaders) {
		isBusy = s.route == nil || leaders[s.queue.shard] == s.server.address
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case len(s.pending) == 0:
	case isBusy:
		s.watchdog.Reset(probeDelay)
	default:
		s.cancel(errSilent)
	}
}

// addPending returns false if the stream has failed.
func (s *shardStream) addPending(batch []*Submission) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasFailed {
		return false
	}
	if len(s.pending) == 0 {
		s.watchdog.Reset(probeDelay)
	}
	now := s.queue.client.pool.readClock()
	for _, submission := range batch {
		submission.sendTime = now
	}
	s.pending = append(s.pending, batch...)
	return true
}

// send ignores the errors of the call's Send, because its Recv then returns their cause.
func (s *shardStream) send(batch []*Submission) {
	if s.call == nil {
		call, err := umbrav1.NewTaskServiceClient(s.server.connection).SubmitTasks(s.ctx, s.queue.client.token)
		if err != nil {
			s.fail(err)
			return
		}
		s.call = call
		go func() { s.fail(s.receiveResults()) }()
	}
	requests := make([]*umbrav1.SubmitTaskRequest, len(batch))
	for index, submission := range batch {
		requests[index] = submission.Request
	}
	_ = s.sendRequests(requests)
}

// sendRequests halves requests until each message is small enough.
func (s *shardStream) sendRequests(requests []*umbrav1.SubmitTaskRequest) error {
	message := &umbrav1.SubmitTasksRequest{Requests: requests, Unordered: true}
	if half := len(requests) / 2; half > 0 && message.SizeVT() > maxBatchBytes {
		return errors.Join(s.sendRequests(requests[:half]), s.sendRequests(requests[half:]))
	}
	return s.call.Send(message)
}

// closeSend lets the server answer what it has, and then end the call.
func (s *shardStream) closeSend() {
	if s.call != nil {
		_ = s.call.CloseSend()
	}
}

func (s *shardStream) receiveResults() error {
	for {
		response, err := s.call.Recv()
		if err != nil {
			return err
		}
		s.queue.silenceCount.Store(0)
		s.responseCount.Add(1)
		answered, err := s.takeAnswered(response.Results)
		s.trackAvailability(answered)
		s.queue.settleSubmissions(answered)
		if err != nil {
			return err
		}
	}
}

// trackAvailability leaves a server that has answered nothing but codes.Unavailable
// for the silence timeout. It may be cut off from the others.
func (s *shardStream) trackAvailability(answered []*Submission) {
	now := s.queue.client.pool.readClock()
	switch {
	case len(answered) == 0:
	case slices.ContainsFunc(answered, func(submission *Submission) bool { return status.Code(submission.Err) != codes.Unavailable }):
		s.unavailableSince = 0
		s.queue.client.pool.lastShardAnswerAt.Store(now)
		s.queue.outage.Store(nil)
	case s.unavailableSince == 0:
		s.unavailableSince = now
		s.queue.outage.Store(new(answered[0].Err))
	case now-s.unavailableSince > int64(maxSilenceTimeout):
		s.cancel(errSilent)
	}
}

func (s *shardStream) takeAnswered(results []*umbrav1.SubmitResult) ([]*Submission, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	answered := make([]*Submission, 0, len(results))
	for _, result := range results {
		offset := result.RequestIndex - s.firstIndex
		if offset >= uint64(len(s.pending)) || s.pending[offset] == nil {
			return answered, status.Errorf(codes.Internal, "server %s answered request_index=%d, which is not pending", s.server.address, result.RequestIndex)
		}
		s.pending[offset].SubmitResult = convertResult(result)
		answered, s.pending[offset] = append(answered, s.pending[offset]), nil
		s.backlog.reachedCount = max(s.backlog.reachedCount, result.RequestIndex+1)
	}
	for len(s.pending) > 0 && s.pending[0] == nil {
		s.pending = s.pending[1:]
		s.firstIndex++
	}
	if len(s.pending) > 0 {
		s.watchdog.Reset(probeDelay)
	} else {
		s.watchdog.Stop()
	}
	return answered, nil
}

// fail ends the stream, and makes err the result of each request that it has not answered.
func (s *shardStream) fail(err error) {
	s.mutex.Lock()
	unanswered := slices.DeleteFunc(s.pending, func(submission *Submission) bool { return submission == nil })
	s.pending, s.hasFailed = nil, true
	s.watchdog.Stop()
	s.mutex.Unlock()
	s.cancel(err)
	if errors.Is(context.Cause(s.ctx), errSilent) {
		s.queue.silenceCount.Add(1)
		err = status.Errorf(codes.Unavailable, "server %s has decided nothing for too long", s.server.address)
	} else if errors.Is(err, io.EOF) && len(unanswered) > 0 {
		err = status.Errorf(codes.Unavailable, "server %s ended the stream before its last result", s.server.address)
	}
	if status.Code(err) == codes.Unavailable {
		s.queue.client.recordRouteFailure(s.route, s.server)
	}
	s.queue.retrySubmissions(unanswered, err)
}
