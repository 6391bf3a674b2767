package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/load"
)

const (
	// streamSilenceTimeout ends a stream to a server that has failed without closing it.
	streamSilenceTimeout = 4 * time.Second
	reconnectDelay       = 5 * time.Millisecond
	maxStreamBatches     = 256
)

// submitStream sends requests on one SubmitTasks stream. When that fails, it
// sends the unanswered ones again on a stream to the next server.
type submitStream struct {
	*run
	ready chan struct{}

	mutex    sync.Mutex
	unsent   []submission
	recorder *load.Recorder
}

func (r *run) openStream(ctx context.Context, connection *client.Client, index int) *submitStream {
	s := &submitStream{run: r, ready: make(chan struct{}, 1)}
	endpointIndex := r.selectEndpoint(ctx, index)
	go func() {
		for ; sleep(ctx, reconnectDelay); endpointIndex = (endpointIndex + 1) % len(r.cluster.Config.Endpoints) {
			s.useConnection(ctx, umbrav1.NewTaskServiceClient(connection.Connection(endpointIndex)))
		}
	}()
	return s
}

func (s *submitStream) send(submissions []submission, recorder *load.Recorder) {
	s.mutex.Lock()
	s.unsent, s.recorder = append(s.unsent, submissions...), recorder
	s.mutex.Unlock()
	select {
	case s.ready <- struct{}{}:
	default:
	}
}

func (s *submitStream) takeUnsent() ([]submission, *load.Recorder) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	batch := slices.Clip(s.unsent[:min(len(s.unsent), load.MaxBatchRequests)])
	s.unsent = s.unsent[len(batch):]
	return batch, s.recorder
}

// sentBatch is a batch that waits for its response.
type sentBatch struct {
	submissions []submission
	recorder    *load.Recorder
}

// useConnection runs one stream until it fails.
func (s *submitStream) useConnection(ctx context.Context, tasks umbrav1.TaskServiceClient) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := tasks.SubmitTasks(ctx, client.NewTokenOption(s.cluster.Config.SelectToken("")))
	if err != nil {
		return
	}
	sent := make(chan sentBatch, maxStreamBatches)
	go func() {
		defer close(sent)
		s.sendBatches(ctx, stream, sent)
	}()
	watchdog := time.AfterFunc(streamSilenceTimeout, cancel)
	for watchdog.Stop(); ; watchdog.Stop() {
		batch, isOpen := <-sent
		if !isOpen {
			return
		}
		watchdog.Reset(streamSilenceTimeout)
		if response, err := stream.Recv(); err == nil {
			s.recordResponse(batch, response)
		} else {
			cancel()
			batch.recorder.RecordRetries(len(batch.submissions))
			s.send(batch.submissions, batch.recorder)
		}
	}
}

func (s *submitStream) sendBatches(ctx context.Context, stream umbrav1.TaskService_SubmitTasksClient, sent chan<- sentBatch) {
	for ctx.Err() == nil {
		submissions, recorder := s.takeUnsent()
		if len(submissions) == 0 {
			select {
			case <-s.ready:
			case <-ctx.Done():
			}
			continue
		}
		message := &umbrav1.SubmitTasksRequest{Requests: make([]*umbrav1.SubmitTaskRequest, len(submissions))}
		for index, submitted := range submissions {
			message.Requests[index] = submitted.message
		}
		sent <- sentBatch{submissions, recorder}
		if stream.Send(message) != nil {
			return
		}
	}
}

func (s *submitStream) recordResponse(batch sentBatch, response *umbrav1.SubmitTasksResponse) {
	answers := make([]load.Answer, 0, len(batch.submissions))
	var refused []submission
	for index, submitted := range batch.submissions {
		if len(response.Results) != len(batch.submissions) {
			answers = append(answers, s.makeAnswer(submitted, nil, fmt.Errorf("%d results answer %d requests", len(response.Results), len(batch.submissions))))
			continue
		}
		result := response.Results[index]
		if err := status.Error(codes.Code(result.ErrorCode), result.ErrorMessage); err != nil && client.IsRetryable(err) {
			refused = append(refused, submitted)
		} else {
			answers = append(answers, s.makeAnswer(submitted, result.Task, err))
		}
	}
	batch.recorder.RecordAnswers(answers...)
	if len(refused) > 0 {
		batch.recorder.RecordRetries(len(refused))
		time.AfterFunc(s.RetryDelay, func() { s.send(refused, batch.recorder) })
	}
}
