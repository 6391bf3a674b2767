package load

import (
	"errors"
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func TestWorkloadHasItsMeansAndItsSkew(t *testing.T) {
	const count = 100_000
	workload := NewWorkload()
	workload.Platforms = []string{"hot", "cold"}
	generator, random := newGenerator(workload), rand.New(rand.NewPCG(1, 1))
	var watts, seconds, topTenant, hot float64
	requestIDs := map[string]bool{}
	for range count {
		request := generator.drawRequest(random, time.Now())
		watts, seconds, requestIDs[request.RequestID] = watts+request.PowerWatts, seconds+request.Duration.Seconds(), true
		if request.Tenant == "tenant-0" {
			topTenant++
		}
		if request.Platform == "hot" {
			hot++
		}
	}
	for name, pair := range map[string][2]float64{
		"power": {watts / count, 20}, "duration": {seconds / count, 2}, "top tenant": {topTenant / count, 0.1165},
		"hot platform": {hot / count, 0.1 * 2 / 3}, "request IDs": {float64(len(requestIDs)), count},
	} {
		if math.Abs(pair[0]/pair[1]-1) > 0.05 {
			t.Errorf("%s = %g, expected about %g", name, pair[0], pair[1])
		}
	}
}

func TestLatencyCountsFromTheScheduleAndFailuresCountAsUnanswered(t *testing.T) {
	const stall = 200 * time.Millisecond
	var sentCount int64
	send := func(requests []*Request, recorder *Recorder) {
		for _, request := range requests {
			answer := Answer{Request: request, Outcome: "accepted"}
			if sentCount++; sentCount == 1 {
				time.Sleep(2 * stall)
				answer.Err = errors.New("refused")
			}
			recorder.RecordAnswers(answer)
		}
	}

	result, err := Run(t.Context(), Phase{Workload: NewWorkload(), Rate: 1000, Duration: stall}, []Sender{send})

	if err != nil || result.RequestCount != sentCount || result.UnansweredCount != 1 || result.FirstError != "refused" {
		t.Fatalf("result = %+v, error %v, expected %d requests and one failure", result, err, sentCount)
	}
	if result.P50 < float64(stall.Milliseconds()) || result.Max < float64(unansweredLatency.Milliseconds()) {
		t.Errorf("p50 = %g ms, max = %g ms, expected the stall and the failure to count", result.P50, result.Max)
	}
}
