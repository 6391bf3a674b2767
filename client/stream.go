package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

// Submission is one request of a SubmitStream, and then its result.
type Submission struct {
	Request *umbrav1.SubmitTaskRequest
	// Tag is for the caller's use.
	Tag any
	SubmitResult
	// RetryCount is the number of attempts that failed with a retryable error.
	RetryCount int

	// firstFailureTime is an offset from endpointPool.epoch, or 0.
	firstFailureTime int64
	// sendTime is such an offset too.
	sendTime int64
}

// StreamOptions configures a SubmitStream.
type StreamOptions struct {
	// OnResults gets each submission once, with its task or its error. Calls are concurrent, and should not block.
	OnResults func([]*Submission)
	// RetryDelay, if positive, replaces the exponential backoff after a retryable error.
	RetryDelay time.Duration
	// MaxWait, if positive, sheds load: a submission that an overloaded server is not expected to answer within
	// that time fails at once with codes.ResourceExhausted. Otherwise it waits for its turn, as bulk work should.
	MaxWait time.Duration
}

// SubmitStream submits a continuous flow of requests, on one SubmitTasks stream
// to the leader of each shard. Results arrive in any order, so a shard that is slow
// or unavailable delays only the requests that need it. It retries as Submit does.
type SubmitStream struct {
	client *Client
	// lifetime ends the streams, and fails the submissions that have no result.
	lifetime context.Context
	options  StreamOptions

	mutex sync.Mutex
	// shards is indexed by shard, and grows on use.
	shards []*shardQueue
}

// OpenSubmitStream returns a stream that lasts until ctx ends.
func (c *Client) OpenSubmitStream(ctx context.Context, options StreamOptions) *SubmitStream {
	c.fetchRoutes(ctx)
	return &SubmitStream{client: c, lifetime: ctx, options: options}
}

// Submit queues submissions, and never blocks: the caller bounds the number that have no result. It is safe for concurrent use.
func (s *SubmitStream) Submit(submissions ...*Submission) {
	valid := make([]*Submission, 0, len(submissions))
	for _, submission := range submissions {
		if err := checkEncoding(submission.Request); err != nil {
			go s.failSubmissions([]*Submission{submission}, err)
		} else {
			valid = append(valid, submission)
		}
	}
	s.queueSubmissions(valid)
}

func (s *SubmitStream) queueSubmissions(submissions []*Submission) {
	s.client.refreshRoutes()
	s.mutex.Lock()
	if err := s.lifetime.Err(); err != nil {
		s.mutex.Unlock()
		s.failSubmissions(submissions, status.FromContextError(err).Err())
		return
	}
	defer s.mutex.Unlock()
	for _, submission := range submissions {
		queue := s.getQueue(s.client.findShard(submission.Request))
		queue.unsent = append(queue.unsent, submission)
		if len(queue.unsent) == 1 {
			queue.ready.Notify()
		}
	}
}

// getQueue requires s.mutex.
func (s *SubmitStream) getQueue(shard uint32) *shardQueue {
	for int(shard) >= len(s.shards) {
		queue := &shardQueue{SubmitStream: s, shard: uint32(len(s.shards)), ready: wait.NewSignal()}
		s.shards = append(s.shards, queue)
		go queue.sendBatches()
	}
	return s.shards[shard]
}

func (s *SubmitStream) failSubmissions(submissions []*Submission, err error) {
	for _, submission := range submissions {
		submission.SubmitResult = SubmitResult{Err: err}
	}
	if len(submissions) > 0 {
		s.options.OnResults(submissions)
	}
}

// retrySubmissions treats err as the result of an attempt of each submission.
func (s *SubmitStream) retrySubmissions(submissions []*Submission, err error) {
	for _, submission := range submissions {
		submission.SubmitResult = SubmitResult{Err: err}
	}
	s.settleSubmissions(submissions)
}

// settleSubmissions delivers the results that are final, and sends the other requests again.
func (s *SubmitStream) settleSubmissions(submissions []*Submission) {
	// retries is indexed by the step of the backoff.
	var retries [maxBackoffSteps + 1][]*Submission
	now := s.client.pool.readClock()
	final := slices.DeleteFunc(submissions, func(submission *Submission) bool {
		if submission.Err == nil || !IsRetryable(submission.Err) {
			return false
		}
		if submission.RetryCount == 0 {
			submission.firstFailureTime = now
		} else if now-submission.firstFailureTime > int64(s.client.retryTimeout) {
			return false
		}
		submission.RetryCount++
		step := min(submission.RetryCount, maxBackoffSteps)
		retries[step] = append(retries[step], submission)
		return true
	})
	if len(final) > 0 {
		s.options.OnResults(final)
	}
	for step, group := range retries {
		if len(group) > 0 {
			time.AfterFunc(cmp.Or(s.options.RetryDelay, drawBackoff(step)), func() { s.queueSubmissions(group) })
		}
	}
}
