package simulator

import (
	"slices"
	"testing"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

func newTestObserver(request *umbrav1.ObserveRequest) *observer {
	return &observer{request: request, lastStates: map[*cell]sampledState{}, queued: wait.NewSignal()}
}

func TestThinnedStreamKeepsEveryExcessAndItsEnd(t *testing.T) {
	observer, sampled := newTestObserver(&umbrav1.ObserveRequest{OnlyExcesses: true, JobEventTenant: "a"}), &cell{}
	for index, loadAndLimit := range [][2]int64{{1, 10}, {2, 10}, {11, 10}, {3, 10}, {4, 10}, {4, 5}} {
		sampled.jobHeatMilliwatts, sampled.limits.HeatMilliwatts = loadAndLimit[0], loadAndLimit[1]
		new(Simulator).addSample(observer, sampled, time.Unix(0, int64(index)))
	}
	observer.addJobEvent(&umbrav1.JobEvent{Tenant: "a"})
	observer.addJobEvent(&umbrav1.JobEvent{Tenant: "b"})

	var indexes []int64
	for _, sample := range observer.responses[0].Samples {
		indexes = append(indexes, sample.TimeUnixNanos)
	}
	if expected, events := []int64{0, 2, 3, 5}, observer.responses[0].JobEvents; !slices.Equal(indexes, expected) || len(events) != 1 || events[0].Tenant != "a" {
		t.Errorf("samples = %v and events = %v, expected %v and the event of tenant a", indexes, events, expected)
	}
}

func TestStalledObserverIsDroppedAndMarked(t *testing.T) {
	stalled := newTestObserver(&umbrav1.ObserveRequest{})
	simulator := &Simulator{observers: map[*observer]struct{}{stalled: {}}}
	timing := &umbrav1.PublicationTiming{Limits: make([]*umbrav1.PublishedLimit, maxResponseEntries)}
	for range 2 * maxQueuedResponses {
		simulator.broadcast(func(o *observer) { o.addPublication(timing) })
	}
	if !stalled.hasOverflowed || len(stalled.responses) != 0 {
		t.Errorf("hasOverflowed = %t with %d responses, expected true with none", stalled.hasOverflowed, len(stalled.responses))
	}
}
