package convert

import (
	"math"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// convertForecast rounds steps to the ledger's milliseconds without ever exceeding
// them: a cut starts with its millisecond, and a rise only with the next one.
func (c *Checker) convertForecast(present *ledgerpb.Telemetry, steps []*umbrav1.ForecastStep) []*ledgerpb.LimitStep {
	c.CheckCount("forecast", len(steps), maxForecastSteps)
	forecast := []*ledgerpb.LimitStep{{Start: math.MinInt64, Power: present.PowerLimit, Heat: present.HeatLimit}}
	for index, step := range steps {
		c.requireField("forecast.start", step.Start != nil)
		converted := &ledgerpb.LimitStep{
			Start: c.ConvertTimestamp("forecast.start", step.Start),
			Power: c.ConvertWatts("forecast.power_limit_watts", step.PowerLimitWatts, MaxCellWatts),
			Heat:  c.ConvertWatts("forecast.heat_limit_watts", step.HeatLimitWatts, MaxCellWatts),
		}
		if index > 0 && step.Start.AsTime().Before(steps[index-1].Start.AsTime()) {
			c.Fail("forecast", "is not in ascending order of start at index %d", index)
		}
		if c.err != nil {
			return nil
		}
		if step.Start.Nanos%1e6 == 0 {
			forecast = append(dropStepsFrom(forecast, converted.Start), converted)
		} else {
			forecast = appendStepWithinMillisecond(forecast, converted)
		}
	}
	return forecast[1:]
}

// appendStepWithinMillisecond adds a step whose true start lies between step.Start and the next millisecond.
func appendStepWithinMillisecond(forecast []*ledgerpb.LimitStep, step *ledgerpb.LimitStep) []*ledgerpb.LimitStep {
	forecast = dropStepsFrom(forecast, step.Start+1)
	previous := forecast[len(forecast)-1]
	lower := &ledgerpb.LimitStep{Start: step.Start, Power: min(previous.Power, step.Power), Heat: min(previous.Heat, step.Heat)}
	if lower.Power < previous.Power || lower.Heat < previous.Heat {
		forecast = append(dropStepsFrom(forecast, step.Start), lower)
	}
	if lower.Power < step.Power || lower.Heat < step.Heat {
		forecast = append(forecast, &ledgerpb.LimitStep{Start: step.Start + 1, Power: step.Power, Heat: step.Heat})
	}
	return forecast
}

func dropStepsFrom(forecast []*ledgerpb.LimitStep, start int64) []*ledgerpb.LimitStep {
	for forecast[len(forecast)-1].Start >= start {
		forecast = forecast[:len(forecast)-1]
	}
	return forecast
}
