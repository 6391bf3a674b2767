package evaluator

import (
	"math"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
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
	return &ledgerpb.Spec{
		Power:    max(1, scenario.ToMilliwatts(submit.PowerWatts)),
		MinPower: max(1, scenario.ToMilliwatts(submit.GetMinPowerWatts())),
		Heat:     scenario.ToMilliwatts(submit.GetHeatWatts()),
		Duration: duration, MaxDuration: duration, MaxAttempts: 1,
		Deadline: startTime + toMilliseconds(submit.At+submit.DeadlineSeconds),
		Priority: convertPriority(submit.GetPriority()), Platforms: submit.Platforms, Cells: submit.Cells,
		StateBytes: submit.StateBytes, DirtyMillionths: int64(submit.GetDirtyFraction() * 1e6),
		CheckpointInterval: toMilliseconds(submit.CheckpointIntervalSeconds),
	}
}

func convertQuota(quota *scenario.Quota) *ledgerpb.Quota {
	return &ledgerpb.Quota{
		Tenant: quota.Tenant, Weight: int64(quota.Weight), RunningPower: scenario.ToMilliwatts(quota.MaxRunningWatts),
		CriticalPower: scenario.ToMilliwatts(quota.MaxCriticalWatts), ReservedWork: int64(min(quota.MaxReservedWattSeconds*1e6, 1e18)),
	}
}
