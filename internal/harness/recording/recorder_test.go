package recording

import (
	"context"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/history"
)

// delayedSimulator sends each response of an Observe stream once the test has put it in responses.
type delayedSimulator struct {
	umbrav1.SimulatorServiceClient
	responses chan *umbrav1.ObserveResponse
}

type delayedStream struct {
	grpc.ClientStream
	done      <-chan struct{}
	responses <-chan *umbrav1.ObserveResponse
}

func (s delayedSimulator) Observe(ctx context.Context, _ *umbrav1.ObserveRequest, _ ...grpc.CallOption) (grpc.ServerStreamingClient[umbrav1.ObserveResponse], error) {
	return delayedStream{done: ctx.Done(), responses: s.responses}, nil
}

func (s delayedStream) Recv() (*umbrav1.ObserveResponse, error) {
	select {
	case response := <-s.responses:
		return response, nil
	case <-s.done:
		return nil, context.Canceled
	}
}

// A job that starts before the simulator has added the observer has no event, and the checker then reports a stuck task.
func TestStartObservingWaitsForTheFirstResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer, err := history.Create(filepath.Join(t.TempDir(), "history.jsonl.gz"), history.Header{StartTime: time.Now()})
		if err != nil {
			t.Fatal(err)
		}
		defer writer.Close(history.End{})
		var followers sync.WaitGroup
		defer followers.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		recorder, simulator := &Recorder{Writer: writer}, delayedSimulator{responses: make(chan *umbrav1.ObserveResponse, 1)}
		result := make(chan error, 1)

		go func() {
			result <- recorder.StartObserving(ctx, &Simulator{SimulatorServiceClient: simulator}, &followers)
		}()
		synctest.Wait()
		if len(result) > 0 {
			t.Error("StartObserving returned before the first response")
		}
		simulator.responses <- &umbrav1.ObserveResponse{}
		if err := <-result; err != nil {
			t.Errorf("StartObserving = %v, expected nil", err)
		}
	})
}
