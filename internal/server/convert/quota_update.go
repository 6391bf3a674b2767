package convert

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// indexQuotaFields returns the fields of quota by their names in the API.
func indexQuotaFields(quota *ledgerpb.Quota) map[string]*int64 {
	return map[string]*int64{
		"running_power_watts": &quota.RunningPower, "reserved_energy_watt_hours": &quota.ReservedWork, "critical_power_watts": &quota.CriticalPower,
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
