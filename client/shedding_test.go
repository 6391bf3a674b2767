package client

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

// Each millisecond, offeredCount requests arrive and the server answers the oldest getCapacity of them.
func TestSheddingBoundsTheWaitAndKeepsTheServerBusy(t *testing.T) {
	const maxWait, offeredCount, duration = 400 * time.Millisecond, 30, 10 * time.Second
	for name, test := range map[string]struct {
		getCapacity      func(now time.Duration) int
		minAnsweredCount int
	}{
		"overload": {func(time.Duration) int { return 10 }, 100_000},
		"short stalls": {func(now time.Duration) int {
			if now%time.Second >= 850*time.Millisecond && now < 9*time.Second {
				return 0
			}
			return 100
		}, 300_000},
	} {
		var meter backlogMeter
		var sendTimes []time.Duration
		for now := time.Duration(0); now < duration; now += time.Millisecond {
			oldestSendTime := now
			if int(meter.reachedCount) < len(sendTimes) {
				oldestSendTime = sendTimes[meter.reachedCount]
			}
			if now-oldestSendTime > maxWait {
				t.Fatalf("%s: a request has waited for %v at %v, expected at most %v", name, now-oldestSendTime, now, maxWait)
			}
			for range meter.countAdmitted(int64(now), maxWait, offeredCount, uint64(len(sendTimes)), int64(oldestSendTime)) {
				sendTimes = append(sendTimes, now)
			}
			meter.reachedCount = min(meter.reachedCount+uint64(test.getCapacity(now)), uint64(len(sendTimes)))
		}
		if int(meter.reachedCount) < test.minAnsweredCount {
			t.Errorf("%s: %d requests were answered, expected %d", name, meter.reachedCount, test.minAnsweredCount)
		}
	}
}

func TestStreamShedsWhatItsServerDoesNotRead(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	errs := make(chan error, 1)
	stream := connectTo(t, &fakeServer{isPaused: true}).OpenSubmitStream(ctx, StreamOptions{MaxWait: 20 * time.Millisecond, OnResults: func(results []*Submission) {
		select {
		case errs <- results[0].Err:
		default:
		}
	}})
	for len(errs) == 0 {
		stream.Submit(&Submission{Request: &umbrav1.SubmitTaskRequest{}})
		time.Sleep(time.Millisecond)
	}
	if err := <-errs; status.Code(err) != codes.ResourceExhausted {
		t.Errorf("error = %v, expected ResourceExhausted", err)
	}
}
