package runner

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

// settleTime lets the forecasts commit and the observers connect before the first event.
const settleTime = 500 * time.Millisecond

// scheduleLimits chooses the run's start time and hands the simulator every
// limit event, which it keeps from the scheduler until the event's notice. If
// that takes so long that the start is near, it begins again with a later one.
func (r *run) scheduleLimits(ctx context.Context, limits []*scenario.Limit) (time.Time, error) {
	for delay := 2*settleTime + time.Duration(len(limits))*3*time.Millisecond; ; delay *= 2 {
		// Ledger times are whole milliseconds. Add keeps the monotonic reading, which Truncate would drop.
		startTime := time.Now().Add(delay)
		startTime = startTime.Add(-time.Duration(startTime.Nanosecond()) % time.Millisecond)
		if _, err := r.simulator.ResetModels(ctx, &umbrav1.ResetModelsRequest{StartTime: timestamppb.New(startTime)}); err != nil {
			return time.Time{}, fmt.Errorf("reset the simulator: %w", err)
		}
		for _, limit := range limits {
			if _, err := r.simulator.InjectLimit(ctx, &umbrav1.InjectLimitRequest{
				Targets: limit.Targets, PowerFactor: limit.PowerFactor, HeatFactor: limit.HeatFactor,
				ForecastPowerFactor: limit.ForecastPowerFactor, ForecastHeatFactor: limit.ForecastHeatFactor,
				StartTime: timestamppb.New(startTime.Add(limit.GetTime())),
				Ramp:      convertSeconds(limit.RampSeconds), Notice: convertSeconds(limit.NoticeSeconds),
			}); err != nil {
				return time.Time{}, fmt.Errorf("inject the limit at %g s: %w", limit.At, err)
			}
		}
		if time.Until(startTime) >= settleTime {
			return startTime, nil
		}
	}
}

func convertSeconds(seconds float64) *durationpb.Duration {
	return durationpb.New(scenario.ToDuration(seconds))
}
