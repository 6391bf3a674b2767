package load

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// drainTimeout is how long requests may stay unanswered after the last one was due.
	drainTimeout = 10 * time.Second
	// collectionPercent keeps the generator, whose heap is small, from pausing to collect many times a second.
	collectionPercent = 600
	// DefaultMaxOutstanding bounds the generator's memory.
	DefaultMaxOutstanding = 1 << 18
	// A sender above pacedRate wakes once per pacingInterval, not for each request. The wait counts as latency.
	pacedRate      = 2000
	pacingInterval = 2 * time.Millisecond
)

// Sender sends requests without waiting for their answers, and passes each
// answer to recorder once. One goroutine calls it.
type Sender func(requests []*Request, recorder *Recorder)

// Phase is a period of Poisson arrivals at a constant rate.
type Phase struct {
	Workload
	// Rate is in requests a second.
	Rate float64
	// Warmup precedes Duration, and is not measured.
	Warmup, Duration time.Duration
	Seed             uint64
	// While MaxOutstanding requests have no answer, a due one is not sent, and counts as unanswered.
	// 0 selects DefaultMaxOutstanding. A low value measures saturation without overload.
	MaxOutstanding int
}

// Validate returns an error that names the value that is out of range.
func (p Phase) Validate() error {
	if !(p.Rate > 0 && p.Rate <= 1e8) || p.Duration <= 0 || p.Warmup < 0 || p.MaxOutstanding < 0 {
		return errors.New("the rate must be from 0 to 100,000,000, the duration positive, and the warmup and the outstanding requests not negative")
	}
	return p.Workload.Validate()
}

// Run divides the phase's requests among senders. It sends each one when it is
// due, whether or not earlier ones were answered.
func Run(ctx context.Context, phase Phase, senders []Sender) (*Result, error) {
	if err := phase.Validate(); err != nil {
		return nil, err
	}
	defer debug.SetGCPercent(debug.SetGCPercent(collectionPercent))
	generator := newGenerator(phase.Workload)
	start := time.Now()
	recorder := newRecorder(start.Add(phase.Warmup), phase.Duration)
	var group sync.WaitGroup
	for index, send := range senders {
		group.Go(func() {
			random := rand.New(rand.NewPCG(phase.Seed, uint64(index)))
			rate := phase.Rate / float64(len(senders))
			drawGap := func() time.Duration { return time.Duration(random.ExpFloat64() / rate * float64(time.Second)) }
			end := start.Add(phase.Warmup + phase.Duration)
			for next := start.Add(drawGap()); next.Before(end) && sleepUntil(ctx, next); {
				now := time.Now()
				var requests []*Request
				for !next.After(now) && next.Before(end) && len(requests) < fullBatchRequests {
					count := len(requests)
					requests = generator.appendRequests(requests, random, next)
					for range requests[count:] {
						next = next.Add(drawGap())
					}
				}
				if recorder.admitRequests(requests, cmp.Or(phase.MaxOutstanding, DefaultMaxOutstanding)) {
					send(requests, recorder)
				}
				if rate >= pacedRate && len(requests) < fullBatchRequests {
					sleepUntil(ctx, now.Add(pacingInterval))
				}
			}
		})
	}
	group.Wait()
	for deadline := time.Now().Add(drainTimeout); recorder.countOutstanding() > 0 && time.Now().Before(deadline); {
		if !sleepUntil(ctx, time.Now().Add(10*time.Millisecond)) {
			break
		}
	}
	return recorder.summarize(phase.Rate), ctx.Err()
}

// MaxBatchRequests bounds one call of a Sender.
const MaxBatchRequests = 1024

// A batch of fullBatchRequests might not hold another job array.
const fullBatchRequests = MaxBatchRequests - maxArrayLength

// sleepUntil reports whether ctx is still live at wakeTime. It sleeps in the
// kernel, because an idle Go program rounds a timer up to a millisecond.
func sleepUntil(ctx context.Context, wakeTime time.Time) bool {
	for ctx.Err() == nil {
		remaining := time.Until(wakeTime)
		if remaining <= 0 {
			return true
		}
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(min(remaining, 100*time.Millisecond)))), nil) // An interrupted sleep resumes.
	}
	return false
}
