package convert

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	maxQuotaWatts     = 1e12
	maxQuotaWattHours = 1e9
	maxWeight         = 1_000_000
	maxQuotaTasks     = 1 << 40
	maxQuotaBytes     = 1 << 60
	maxRetention      = 10 * MaxDuration
	maxMTBF           = 200 * 365 * 24 * time.Hour
	minPolicyDuration = time.Second
)

// ConvertQuota converts quota, which may be nil. Errors name the fields of field.
func (c *Checker) ConvertQuota(field, tenant string, quota *umbrav1.Quota) *ledgerpb.Quota {
	return &ledgerpb.Quota{
		Tenant:        tenant,
		RunningPower:  c.ConvertWatts(field+".running_power_watts", quota.GetRunningPowerWatts(), maxQuotaWatts),
		ReservedWork:  c.scaleQuantity(field+".reserved_energy_watt_hours", quota.GetReservedEnergyWattHours(), maxQuotaWattHours, microjoulesPerWattHour),
		Devices:       c.scaleQuantity(field+".devices", quota.GetDevices(), maxQuotaDevices, ledger.WholeDevice),
		CriticalPower: c.ConvertWatts(field+".critical_power_watts", quota.GetCriticalPowerWatts(), maxQuotaWatts),
		Weight:        c.CheckRange(field+".weight", quota.GetWeight(), maxWeight),
		LiveTasks:     c.CheckRange(field+".live_tasks", quota.GetLiveTasks(), maxQuotaTasks),
		StorageBytes:  c.CheckRange(field+".storage_bytes", quota.GetStorageBytes(), maxQuotaBytes),
	}
}

// ToAPIQuota converts quota, which may be nil.
func ToAPIQuota(quota *ledgerpb.Quota) *umbrav1.Quota {
	return &umbrav1.Quota{
		RunningPowerWatts:       toWatts(quota.GetRunningPower()),
		ReservedEnergyWattHours: float64(quota.GetReservedWork()) / microjoulesPerWattHour,
		Devices:                 ToDeviceCount(quota.GetDevices()),
		CriticalPowerWatts:      toWatts(quota.GetCriticalPower()),
		Weight:                  quota.GetWeight(),
		LiveTasks:               quota.GetLiveTasks(),
		StorageBytes:            quota.GetStorageBytes(),
	}
}

// MergePolicy returns current with the fields that update sets.
func MergePolicy(current *ledgerpb.Policy, update *umbrav1.Policy) (*ledgerpb.Policy, error) {
	var c Checker
	if c.requireField("policy", update != nil); update == nil {
		return nil, c.err
	}
	merged := proto.CloneOf(current)
	if update.ApprovalThresholdWatts != nil {
		merged.ApprovalThreshold = c.ConvertWatts("policy.approval_threshold_watts", *update.ApprovalThresholdWatts, maxRequestWatts)
	}
	if update.AdmissionPaused != nil {
		merged.AdmissionPaused = *update.AdmissionPaused
	}
	if update.HistoryLimitBytes != nil {
		merged.HistoryLimit = c.CheckRange("policy.history_limit_bytes", *update.HistoryLimitBytes, maxQuotaBytes)
	}
	if update.DefaultQuota != nil {
		merged.DefaultQuota = c.ConvertQuota("policy.default_quota", "", update.DefaultQuota)
	}
	c.mergeDuration("policy.task_retention", update.TaskRetention, &merged.TaskRetention, maxRetention)
	c.mergeDuration("policy.object_retention", update.ObjectRetention, &merged.ObjectRetention, maxRetention)
	c.mergeDuration("policy.cell_timeout", update.CellTimeout, &merged.CellTimeout, maxRetention)
	c.mergeDuration("policy.platform_timeout", update.PlatformTimeout, &merged.PlatformTimeout, maxRetention)
	c.mergeDuration("policy.cell_reset_mtbf", update.CellResetMtbf, &merged.CellResetMtbf, maxMTBF)
	c.mergeDuration("policy.cell_loss_mtbf", update.CellLossMtbf, &merged.CellLossMtbf, maxMTBF)
	c.mergeDuration("policy.platform_loss_mtbf", update.PlatformLossMtbf, &merged.PlatformLossMtbf, maxMTBF)
	if update.WebhookOrigins != nil {
		merged.WebhookOrigins = c.convertOrigins("policy.webhook_origins", update.WebhookOrigins.Origins)
	}
	return merged, c.err
}

func (c *Checker) mergeDuration(field string, duration *durationpb.Duration, destination *int64, limit time.Duration) {
	if duration == nil {
		return
	}
	*destination = c.ConvertDuration(field, duration, limit)
	if *destination != 0 && *destination < minPolicyDuration.Milliseconds() {
		c.Fail(field, "is %s, expected at least %s, or 0s for the default", duration.AsDuration(), minPolicyDuration)
	}
}

// ToAPIPolicy converts policy.
func ToAPIPolicy(policy *ledgerpb.Policy) *umbrav1.Policy {
	return &umbrav1.Policy{
		ApprovalThresholdWatts: new(toWatts(policy.ApprovalThreshold)),
		AdmissionPaused:        new(policy.AdmissionPaused),
		TaskRetention:          toDuration(policy.TaskRetention),
		ObjectRetention:        toDuration(policy.ObjectRetention),
		CellTimeout:            toDuration(policy.CellTimeout),
		PlatformTimeout:        toDuration(policy.PlatformTimeout),
		CellResetMtbf:          toDuration(policy.CellResetMtbf),
		CellLossMtbf:           toDuration(policy.CellLossMtbf),
		PlatformLossMtbf:       toDuration(policy.PlatformLossMtbf),
		DefaultQuota:           ToAPIQuota(policy.DefaultQuota),
		HistoryLimitBytes:      new(policy.HistoryLimit),
		WebhookOrigins:         &umbrav1.OriginList{Origins: policy.WebhookOrigins},
	}
}

// indexQuotaFields returns the fields of quota by their names in the API.
func indexQuotaFields(quota *ledgerpb.Quota) map[string]*int64 {
	return map[string]*int64{
		"running_power_watts": &quota.RunningPower, "reserved_energy_watt_hours": &quota.ReservedWork, "critical_power_watts": &quota.CriticalPower, "devices": &quota.Devices,
		"weight": &quota.Weight, "live_tasks": &quota.LiveTasks, "storage_bytes": &quota.StorageBytes,
	}
}

// MergeQuota returns current, which may be nil, with the fields that update names.
func MergeQuota(current *ledgerpb.Quota, update *umbrav1.UpdateQuotaRequest) (*ledgerpb.Quota, error) {
	var c Checker
	paths := update.GetUpdateMask().GetPaths()
	c.requireField("update_mask", len(paths) > 0)
	merged := proto.CloneOf(cmp.Or(current, &ledgerpb.Quota{}))
	destinations := indexQuotaFields(merged)
	sources := indexQuotaFields(c.ConvertQuota("quota", "", update.GetQuota()))
	c.CheckCount("update_mask", len(paths), len(sources))
	for _, path := range paths {
		if sources[path] == nil {
			c.Fail("update_mask", "has %.100q, which is no field of quota", path)
			break
		}
		*destinations[path] = *sources[path]
	}
	return merged, c.err
}
