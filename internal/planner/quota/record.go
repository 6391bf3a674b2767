package quota

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// GetRecord returns the tenant's stored record, or an empty one.
func GetRecord(state *ledger.State, tenant string) *ledgerpb.Quota {
	return cmp.Or(state.Quota(tenant), &ledgerpb.Quota{Tenant: tenant})
}

// NewIdleReport returns the report of a shard with record, which may be nil, and policy, on which the tenant holds nothing.
func NewIdleReport(tenant string, record *ledgerpb.Quota, policy *ledgerpb.Policy) *ledgerpb.QuotaReport {
	return &ledgerpb.QuotaReport{
		Record:       cmp.Or(record, &ledgerpb.Quota{Tenant: tenant}),
		DefaultQuota: policy.DefaultQuota, ShardCount: policy.ShardCount, ShardIndex: policy.ShardIndex,
	}
}

// NewReport returns the part of the tenant's report that the ledger has.
func NewReport(state *ledger.State, tenant string) *ledgerpb.QuotaReport {
	report := NewIdleReport(tenant, state.Quota(tenant), state.Policy())
	report.Held = state.GetHeldQuota(tenant).Encode()
	return report
}

func copyRecord(state *ledger.State, tenant string) *ledgerpb.Quota {
	return proto.CloneOf(ledger.MigrateQuota(GetRecord(state, tenant), state.Policy()))
}

// replaceLimits gives record the limits, the weight and the version of own.
func replaceLimits(record, own *ledgerpb.Quota) {
	record.RunningPower, record.ReservedWork, record.CriticalPower = own.RunningPower, own.ReservedWork, own.CriticalPower
	record.Devices = own.Devices
	record.LiveTasks, record.StorageBytes, record.Weight, record.Version = own.LiveTasks, own.StorageBytes, own.Weight, own.Version
}

// SetLimits returns the tenant's next record, with the limits and the weight of own.
// Its version follows that of own. It is at least now, for a change that only an unavailable shard has kept through a restore.
func SetLimits(state *ledger.State, now int64, own *ledgerpb.Quota) *ledgerpb.Quota {
	record := copyRecord(state, own.Tenant)
	version := max(record.Version+1, own.Version+1, now)
	replaceLimits(record, own)
	record.Version = version
	return record
}

// Merge returns the tenant's next record, which has the later of each of its counters and those of command.
func Merge(state *ledger.State, command *ledgerpb.SyncQuotaCommand) *ledgerpb.Quota {
	record := copyRecord(state, command.Total.Tenant)
	if command.Total.Version >= record.Version {
		replaceLimits(record, command.Total)
	}
	record.Received = mergeCounters(record.Received, command.GivenByPeers)
	record.Given = mergeCounters(record.Given, command.ReceivedByPeers)
	record.Offset = cmp.Or(command.Offset, record.Offset)
	return record
}

// Give returns the tenant's next record, which has given as much of the gifts of command as held leaves of its share.
func Give(state *ledger.State, command *ledgerpb.GiveQuotaCommand, held ledger.QuotaAmount) *ledgerpb.Quota {
	record := copyRecord(state, command.Tenant)
	record.Ceilings, record.HasClaim = command.Ceilings, command.HasClaim
	free := ledger.ComputeQuotaShare(record, state.Policy()).ExcessOver(held)
	for _, requested := range command.Gifts {
		gift := ledger.DecodeQuotaAmount(requested.Amount).Min(free)
		record.Given, free = addToCounter(record.Given, int(requested.Peer), gift), free.Minus(gift)
	}
	return record
}

func mergeCounters(counters []*ledgerpb.QuotaVector, updates []*ledgerpb.PeerQuota) []*ledgerpb.QuotaVector {
	for _, update := range updates {
		peer := int(update.Peer)
		counters = addToCounter(counters, peer, ledger.DecodeQuotaAmount(update.Amount).ExcessOver(ledger.GetQuotaCounter(counters, peer)))
	}
	return counters
}

// addToCounter adds amount to the element of counters for the shard peer, and returns the slice, which may have grown.
func addToCounter(counters []*ledgerpb.QuotaVector, peer int, amount ledger.QuotaAmount) []*ledgerpb.QuotaVector {
	if amount.IsZero() {
		return counters
	}
	for len(counters) <= peer {
		counters = append(counters, &ledgerpb.QuotaVector{})
	}
	counters[peer] = ledger.DecodeQuotaAmount(counters[peer]).Plus(amount).Encode()
	return counters
}

// ListObsoleteSettings returns the keys under which releases before 0.3.0 kept the tenant's total, its revision and its usage bounds.
func ListObsoleteSettings(state *ledger.State, tenant string) []string {
	keys := []string{fmt.Sprintf("quota/%q", tenant), "revision/quota/" + tenant}
	for shard := range state.Policy().ShardCount {
		keys = append(keys, fmt.Sprintf("quota-bound/%q/%d", tenant, shard))
	}
	return slices.DeleteFunc(keys, func(key string) bool { return state.Setting(key) == nil })
}
