package evaluator

import (
	"cmp"
	"math"
	"slices"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/harness/quality"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

func toMilliseconds(seconds float64) int64 { return int64(math.Round(seconds * 1000)) }

func toWattSeconds(microjoules int64) float64 { return float64(microjoules) / 1e6 }

func convertKey(key scenario.TaskKey) *ledgerpb.TaskKey {
	return &ledgerpb.TaskKey{Tenant: key.Tenant, RequestId: key.RequestID}
}

func convertPriority(priority string) umbrav1.Priority {
	switch priority {
	case scenario.PriorityCritical:
		return umbrav1.Priority_PRIORITY_CRITICAL
	case scenario.PriorityBatch:
		return umbrav1.Priority_PRIORITY_BATCH
	}
	return umbrav1.Priority_PRIORITY_STANDARD
}

func convertSpec(submit *scenario.Submit) *ledgerpb.Spec {
	duration := max(1, toMilliseconds(submit.DurationSeconds))
	spec := &ledgerpb.Spec{
		Power:    max(1, scenario.ToMilliwatts(submit.PowerWatts)),
		MinPower: max(1, scenario.ToMilliwatts(submit.GetMinPowerWatts())),
		Heat:     scenario.ToMilliwatts(submit.GetHeatWatts()),
		Duration: duration, MaxDuration: duration, MaxAttempts: 1,
		Deadline: startTime + toMilliseconds(submit.At+submit.DeadlineSeconds),
		Priority: convertPriority(submit.GetPriority()), Platforms: submit.Platforms, Cells: submit.Cells,
		StateBytes: submit.StateBytes, DirtyMillionths: int64(submit.GetDirtyFraction() * 1e6),
		CheckpointInterval: toMilliseconds(submit.CheckpointIntervalSeconds),
		MayOverrun:         submit.ActualDurationSeconds > 0, DisablePrediction: submit.DisablePrediction,
	}
	if submit.ActualDurationSeconds > 0 || submit.ActualPowerWatts > 0 || submit.OutputBytes > 0 {
		spec.SyntheticUsage = &ledgerpb.SyntheticUsage{
			Duration: toMilliseconds(submit.ActualDurationSeconds), Power: scenario.ToMilliwatts(submit.ActualPowerWatts), OutputBytes: submit.OutputBytes,
		}
	}
	if submit.GPUCount > 0 {
		spec.Resources = &ledgerpb.DeviceRequest{Kind: scenario.GPUKind, Thousandths: int64(submit.GPUCount) * ledger.WholeDevice}
	}
	if submit.Group != "" {
		spec.Pipeline = &ledgerpb.Pipeline{Group: submit.Group, DependsOn: submit.DependsOn}
	}
	for _, input := range submit.Inputs {
		spec.Inputs = append(spec.Inputs, &ledgerpb.Input{Artifact: input.Artifact, Task: input.Task, Path: input.Artifact + input.Task})
	}
	return spec
}

// convertDevices returns the devices of the cell with the given index, or nil.
func convertDevices(fleet *scenario.Fleet, cellIndex int) *ledgerpb.Devices {
	if !fleet.HasGPUs(cellIndex) {
		return nil
	}
	return &ledgerpb.Devices{Kind: scenario.GPUKind, Count: int64(fleet.GPUs.Count), Power: scenario.ToMilliwatts(fleet.GPUs.PowerWatts)}
}

// getTrueUse returns the milliwatts and the milliseconds that a job really needs.
func getTrueUse(spec *ledgerpb.Spec) (power, duration int64) {
	return cmp.Or(spec.SyntheticUsage.GetPower(), spec.Power), cmp.Or(spec.SyntheticUsage.GetDuration(), spec.Duration)
}

// describeWork returns the fields of a quality.Task that follow from a request.
func describeWork(key scenario.TaskKey, spec *ledgerpb.Spec) quality.Task {
	power, duration := getTrueUse(spec)
	return quality.Task{
		Tenant: key.Tenant, RequestID: key.RequestID, Group: spec.Pipeline.GetGroup(), Dependencies: slices.Collect(ledger.ListDependencies(spec)),
		Priority: spec.Priority.String(), PowerMilliwatts: spec.Power, WattSeconds: toWattSeconds(power * duration),
		Duration: time.Duration(spec.Duration) * time.Millisecond, Deadline: toElapsed(spec.Deadline), IsUnderdeclared: duration > spec.Duration,
	}
}

func convertQuota(quota *scenario.Quota) *ledgerpb.Quota {
	return &ledgerpb.Quota{
		Tenant: quota.Tenant, Weight: int64(quota.Weight), RunningPower: scenario.ToMilliwatts(quota.MaxRunningWatts),
		CriticalPower: scenario.ToMilliwatts(quota.MaxCriticalWatts), ReservedWork: int64(min(quota.MaxReservedWattSeconds*1e6, 1e18)),
	}
}
