package hardware

import (
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

// OmitRepeatedForecasts returns cells with RepeatsForecast in place of each forecast that equals
// the previous cell's. It does not modify cells, which must not have RepeatsForecast already.
func OmitRepeatedForecasts(cells []*umbrav1.CellTelemetry) []*umbrav1.CellTelemetry {
	isEqual := func(a, b *umbrav1.ForecastStep) bool {
		return a.PowerLimitWatts == b.PowerLimitWatts && a.HeatLimitWatts == b.HeatLimitWatts &&
			a.Start.GetSeconds() == b.Start.GetSeconds() && a.Start.GetNanos() == b.Start.GetNanos()
	}
	shortened := slices.Clone(cells)
	for index := 1; index < len(cells); index++ {
		if forecast := cells[index].Forecast; len(forecast) > 0 && slices.EqualFunc(forecast, cells[index-1].Forecast, isEqual) {
			copied := &umbrav1.CellTelemetry{}
			// A deep copy would take longer than sending the forecast.
			cells[index].ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
				copied.ProtoReflect().Set(field, value)
				return true
			})
			copied.Forecast, copied.RepeatsForecast, shortened[index] = nil, true, copied
		}
	}
	return shortened
}
