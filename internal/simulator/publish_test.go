package simulator

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/go-cmp/cmp"
	"google.golang.org/grpc"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

func TestDelayRisesKeepsCutsOnTime(t *testing.T) {
	newStep := func(startMilliseconds, power, heat int64) scenario.Step {
		return scenario.Step{Start: time.Duration(startMilliseconds) * time.Millisecond, Limits: scenario.Limits{PowerMilliwatts: power, HeatMilliwatts: heat}}
	}
	forecast := []scenario.Step{newStep(0, 5, 5), newStep(1000, 9, 3), newStep(2000, 12, 3), newStep(2100, 4, 3), newStep(3000, 4, 8)}
	expected := []scenario.Step{newStep(0, 5, 5), newStep(1000, 5, 3), newStep(1200, 9, 3), newStep(2100, 4, 3), newStep(3200, 4, 8)}
	if diff := cmp.Diff(expected, delayRises(forecast)); diff != "" {
		t.Errorf("steps (-expected +actual):\n%s", diff)
	}
}

// The test advances the simulator by hand, each time almost riseDelay late.
func TestPublishedForecastNeverExceedsTheSensedLimit(t *testing.T) {
	fleet := scenario.NewFleet(1, 1)
	fleet.Orbits = &scenario.Orbits{TimeScale: 20}
	s, err := New(Config{Fleet: fleet, DataDirectory: t.TempDir(), AuthorizeOperator: func(context.Context) error { return nil }})
	require.NoError(t, err)
	for _, change := range [][3]float64{{1, 0.3, 0}, {3, 1, 4.3}, {20, 0.5, 7}, {40, 1, 0}} {
		require.NoError(t, s.applyRecord(journalRecord{Limit: &scenario.Limit{
			Header: scenario.Header{At: 3600 + change[0]}, Targets: []string{"p0"}, PowerFactor: &change[1], RampSeconds: change[2], NoticeSeconds: 100,
		}}))
	}
	const lateness = riseDelay - time.Millisecond
	now := s.startTime.Add(time.Hour)
	wakeTime := s.advance(now)
	published := delayRises(s.model.GetForecast(0, time.Hour))

	for ; now.Before(s.startTime.Add(time.Hour + 10*time.Minute)); now = now.Add(10 * time.Millisecond) {
		if now.Sub(wakeTime) >= lateness-10*time.Millisecond {
			wakeTime = s.advance(now)
		}
		for len(published) > 1 && published[1].Start <= now.Sub(s.startTime) {
			published = published[1:]
		}
		if sensed := s.cells[0].limits; published[0].PowerMilliwatts > sensed.PowerMilliwatts {
			t.Fatalf("at %v the forecast is %v, above the sensed %v", now.Sub(s.startTime), published[0], sensed)
		}
	}
}

func TestRiseDuringStallIsSampledAtItsOwnTime(t *testing.T) {
	s, err := New(Config{Fleet: scenario.NewFleet(1, 1), DataDirectory: t.TempDir()})
	require.NoError(t, err)
	require.NoError(t, s.applyRecord(journalRecord{Limit: &scenario.Limit{Header: scenario.Header{At: 60}, Targets: []string{"p0"}, PowerFactor: new(2.0)}}))
	riseTime := s.startTime.Add(time.Minute)
	s.advance(riseTime.Add(-time.Second))
	observer := s.addObserver(&umbrav1.ObserveRequest{})

	s.setSession(0, nil, riseTime.Add(3*time.Second))

	if sample := observer.responses[0].Samples[1]; sample.PowerLimitMilliwatts != 4000_000 || sample.TimeUnixNanos != riseTime.UnixNano() {
		t.Errorf("first sample after the stall = %v, expected 4000 W at %d", sample, riseTime.UnixNano())
	}
}

func TestFitForecastFoldsItsTailIntoTheLowestLimit(t *testing.T) {
	forecast := make([]scenario.Step, 2*maxForecastSteps)
	for i := range forecast {
		forecast[i] = scenario.Step{Start: time.Duration(i), Limits: scenario.Limits{PowerMilliwatts: 1e12, HeatMilliwatts: int64(1000 - i%300)}}
	}
	fitted := fitForecast(forecast)
	expected := scenario.Step{Start: maxForecastSteps - 1, Limits: scenario.Limits{PowerMilliwatts: 1000 * scenario.MaxCellWatts, HeatMilliwatts: 701}}
	if last := fitted[len(fitted)-1]; last != expected {
		t.Errorf("last step = %v, expected %v", last, expected)
	}
}

func TestForecastKeepsTheSensedLimitUntilItsFirstRise(t *testing.T) {
	s := &Simulator{config: Config{Fleet: scenario.NewFleet(1, 1)}, cells: []cell{{limits: scenario.Limits{PowerMilliwatts: 2000, HeatMilliwatts: 1000}}}}
	telemetry := s.newTelemetry(0, &s.cells[0], s.startTime, []scenario.Step{
		{Limits: scenario.Limits{PowerMilliwatts: 2000, HeatMilliwatts: 1007}},
		{Start: time.Second, Limits: scenario.Limits{PowerMilliwatts: 1900, HeatMilliwatts: 1007}},
		{Start: 2 * time.Second, Limits: scenario.Limits{PowerMilliwatts: 1900, HeatMilliwatts: 1500}},
	})
	if steps := telemetry.Forecast; telemetry.HeatLimitWatts != 1 || steps[0].HeatLimitWatts != 1 || steps[1].HeatLimitWatts != 1.5 {
		t.Errorf("telemetry = %v, expected the heat limits 1, 1 and 1.5 W", telemetry)
	}
}

// stalledTelemetry answers no request, and counts their cells.
type stalledTelemetry struct{ cellCount atomic.Int64 }

func (s *stalledTelemetry) PublishTelemetry(ctx context.Context, request *umbrav1.PublishTelemetryRequest, _ ...grpc.CallOption) (*umbrav1.PublishTelemetryResponse, error) {
	s.cellCount.Add(int64(len(request.Cells)))
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestUnansweredPublicationsDelayNoOtherCell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		telemetry := &stalledTelemetry{}
		s, err := New(Config{Fleet: scenario.NewFleet(1_000, 16), DataDirectory: t.TempDir(), Telemetry: telemetry})
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		var publishers sync.WaitGroup
		publishers.Go(func() { s.runPublishers(ctx) })
		synctest.Wait()
		if cellCount := telemetry.cellCount.Load(); cellCount != int64(len(s.cells)) {
			t.Errorf("%d of %d cells were sent before the first answer", cellCount, len(s.cells))
		}
		cancel()
		publishers.Wait()
	})
}
