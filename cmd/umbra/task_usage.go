package main

import (
	"fmt"
	"strings"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/units"
)

// describePrediction returns an empty string if prediction is nil.
func describePrediction(prediction *umbrav1.Prediction) string {
	if prediction == nil {
		return ""
	}
	var parts []string
	if prediction.Duration != nil {
		parts = append(parts, units.FormatDuration(prediction.Duration.AsDuration()))
	}
	if prediction.PowerWatts == 0 {
		return strings.Join(append(parts, "as a trial"), ", ")
	}
	parts = append(parts, units.FormatWatts(prediction.PowerWatts))
	if prediction.SimilarJobCount == 0 {
		return strings.Join(append(parts, "from the tenant's other jobs"), ", ")
	}
	return fmt.Sprintf("%s, %s of state, %s of results, from %s", strings.Join(parts, ", "),
		units.FormatBytes(prediction.StateBytes), units.FormatBytes(prediction.OutputBytes), formatCount(int(prediction.SimilarJobCount), "similar job"))
}

// describeMeasurements returns an empty string if no meter shows anything other than the task's reservation.
func describeMeasurements(task *umbrav1.Task) string {
	var parts []string
	if task.CpuTime != nil || task.PeakMemoryBytes > 0 {
		parts = append(parts, units.FormatDuration(task.CpuTime.AsDuration())+" of CPU time", units.FormatBytes(task.PeakMemoryBytes)+" peak memory")
	}
	if task.ThrottledTime != nil {
		parts = append(parts, units.FormatDuration(task.ThrottledTime.AsDuration())+" throttled")
	}
	if energy := task.MeasuredEnergyWattHours; energy >= 0.001 && energy != task.EnergyWattHours {
		parts = append(parts, units.FormatWattHours(energy)+" drawn")
	}
	return strings.Join(parts, ", ")
}
