package convert

import (
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestEachMillisecondOfAForecastHasItsLowestPublishedLimit(t *testing.T) {
	const tickLength, ticksPerMillisecond, millisecondCount = 250 * time.Microsecond, 4, 6
	random := rand.New(rand.NewPCG(1, 0))
	for range 1000 {
		published := &umbrav1.CellTelemetry{Cell: "p0-c0", Platform: "p0", PowerLimitWatts: 2, HeatLimitWatts: 2}
		power, heat := 2, 2
		var expected [millisecondCount][2]int64
		for tick := range millisecondCount * ticksPerMillisecond {
			if random.IntN(3) == 0 {
				power, heat = random.IntN(4), random.IntN(4)
				start := timestamppb.New(time.Unix(0, 0).Add(time.Duration(tick) * tickLength))
				published.Forecast = append(published.Forecast, &umbrav1.ForecastStep{Start: start, PowerLimitWatts: float64(power), HeatLimitWatts: float64(heat)})
			}
			lowest, limits := &expected[tick/ticksPerMillisecond], [2]int64{1000 * int64(power), 1000 * int64(heat)}
			if tick%ticksPerMillisecond == 0 {
				*lowest = limits
			}
			*lowest = [2]int64{min(lowest[0], limits[0]), min(lowest[1], limits[1])}
		}

		var checker Checker
		var actual [millisecondCount][2]int64
		steps := append([]*ledgerpb.LimitStep{{Power: 2000, Heat: 2000}}, checker.convertForecast(checker.convertPublication(published).Telemetry, published.Forecast)...)
		for _, step := range steps {
			for millisecond := step.Start; millisecond < millisecondCount; millisecond++ {
				actual[millisecond] = [2]int64{step.Power, step.Heat}
			}
		}
		if actual != expected || checker.Err() != nil {
			t.Fatalf("limits = %v and error = %v, expected %v for %v", actual, checker.Err(), expected, published.Forecast)
		}
	}
}
