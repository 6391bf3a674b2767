package ledger

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	// DefaultStorageQuota bounds the bytes of one tenant's artifacts.
	DefaultStorageQuota = 1 << 40
	// maxQuota is the highest limit that is enforced. Sums of shares then stay far below UnlimitedQuota.
	maxQuota = 1 << 56
)

// ErrQuotaHeld refuses a transaction in which a shard gives quota that is not free.
var ErrQuotaHeld = errors.New("gift exceeds the free share of the quota")

// GetOwnQuota returns the limits, the weight and the version in record, which may be nil.
func GetOwnQuota(record *ledgerpb.Quota) *ledgerpb.Quota {
	own := cmp.Or(record.GetTotal(), record)
	return &ledgerpb.Quota{
		Tenant: record.GetTenant(), Version: record.GetVersion(), Weight: own.GetWeight(),
		RunningPower: own.GetRunningPower(), ReservedWork: own.GetReservedWork(), CriticalPower: own.GetCriticalPower(),
		LiveTasks: own.GetLiveTasks(), StorageBytes: own.GetStorageBytes(), Devices: own.GetDevices(),
	}
}

// AddQuotaDefaults returns the limits and the weight in force for the tenant of record. Either argument may be nil.
func AddQuotaDefaults(record, defaults *ledgerpb.Quota) *ledgerpb.Quota {
	own := cmp.Or(record.GetTotal(), record)
	return &ledgerpb.Quota{
		Tenant:        record.GetTenant(),
		RunningPower:  cmp.Or(own.GetRunningPower(), defaults.GetRunningPower()),
		ReservedWork:  cmp.Or(own.GetReservedWork(), defaults.GetReservedWork()),
		CriticalPower: cmp.Or(own.GetCriticalPower(), defaults.GetCriticalPower()),
		Weight:        cmp.Or(own.GetWeight(), defaults.GetWeight(), 1),
		LiveTasks:     cmp.Or(own.GetLiveTasks(), defaults.GetLiveTasks(), DefaultLiveTasks),
		StorageBytes:  cmp.Or(own.GetStorageBytes(), defaults.GetStorageBytes(), DefaultStorageQuota),
		Devices:       cmp.Or(own.GetDevices(), defaults.GetDevices()),
	}
}

// listLimits returns the fields of quota, which may be nil, by dimension and in their own units.
func listLimits(quota *ledgerpb.Quota) QuotaAmount {
	return QuotaAmount{quota.GetRunningPower(), quota.GetReservedWork(), quota.GetCriticalPower(), quota.GetLiveTasks(), quota.GetStorageBytes(), quota.GetDevices()}
}

// convertLimit returns an element of listLimits in the unit of its dimension.
func convertLimit(dimension int, limit int64) int64 {
	if dimension == QuotaWork {
		limit /= 1000
	}
	return min(limit, maxQuota)
}

// QuotaPolicy is the part of a shard's policy from which its shares follow.
type QuotaPolicy interface {
	GetDefaultQuota() *ledgerpb.Quota
	GetShardCount() uint32
	GetShardIndex() uint32
}

// ComputeQuotaTotal returns the limits in the whole cluster of the tenant of record, which may be nil.
func ComputeQuotaTotal(record *ledgerpb.Quota, policy QuotaPolicy) (total QuotaAmount) {
	for dimension, limit := range listLimits(AddQuotaDefaults(record, policy.GetDefaultQuota())) {
		if total[dimension] = convertLimit(dimension, limit); limit == 0 {
			total[dimension] = UnlimitedQuota
		}
	}
	return total
}

// DivideEvenly returns the part at index of amount, which is not negative. The partCount parts sum to amount.
// The first is the smallest, so a shard that does not know its index yet takes too little, never too much.
func DivideEvenly(amount int64, partCount, index int) int64 {
	return (amount + int64(index)) / int64(partCount)
}

// ComputeQuotaShare returns how much the tenant of record, which may be nil, may hold on this shard.
// It is negative if the total was lowered after the shard gave quota.
func ComputeQuotaShare(record *ledgerpb.Quota, policy QuotaPolicy) QuotaAmount {
	record = MigrateQuota(record, policy)
	adjustment := DecodeQuotaAmount(record.GetOffset()).Plus(sumCounters(record.GetReceived())).Minus(sumCounters(record.GetGiven()))
	share := ComputeQuotaTotal(record, policy)
	for dimension, total := range share {
		if shardCount := int(policy.GetShardCount()); total != UnlimitedQuota && shardCount > 1 {
			share[dimension] = DivideEvenly(total, shardCount, int(policy.GetShardIndex())) + adjustment[dimension]
		}
	}
	return share
}

// MigrateQuota returns record, or for one with Quota.total, a record of the same share without it.
func MigrateQuota(record *ledgerpb.Quota, policy QuotaPolicy) *ledgerpb.Quota {
	if record.GetTotal() == nil {
		return record
	}
	migrated := GetOwnQuota(record)
	stored := listLimits(record).Plus(listLimits(record.Withheld))
	var offset QuotaAmount
	for dimension, evenShare := range ComputeQuotaShare(migrated, policy) {
		switch share := stored[dimension]; {
		case share == 0 || evenShare == UnlimitedQuota:
		case share < 0 || share == 1 && dimension != QuotaTasks:
			// These stood for an empty share, since 0 selected the even one.
			offset[dimension] = -evenShare
		default:
			offset[dimension] = convertLimit(dimension, share) - evenShare
		}
	}
	migrated.Offset = offset.Encode()
	return migrated
}

// GetQuotaCounter returns the element of counters for the shard peer, or zero.
func GetQuotaCounter(counters []*ledgerpb.QuotaVector, peer int) QuotaAmount {
	if peer >= len(counters) {
		return QuotaAmount{}
	}
	return DecodeQuotaAmount(counters[peer])
}

func sumCounters(counters []*ledgerpb.QuotaVector) (sum QuotaAmount) {
	for _, counter := range counters {
		sum = sum.Plus(DecodeQuotaAmount(counter))
	}
	return sum
}

// isAnyCounterAhead reports whether an element of a exceeds that of b in any dimension.
func isAnyCounterAhead(a, b []*ledgerpb.QuotaVector) bool {
	for peer, counter := range a {
		if !DecodeQuotaAmount(counter).ExcessOver(GetQuotaCounter(b, peer)).IsZero() {
			return true
		}
	}
	return false
}

// checkQuotas checks, after the change is installed, that no counter decreases and that a shard gives only free quota.
func (s *State) checkQuotas(change *Change) error {
	for _, replacement := range change.Quotas {
		old, record := replacement.Old, replacement.New
		if record.Version < old.GetVersion() || isAnyCounterAhead(old.GetGiven(), record.Given) || isAnyCounterAhead(old.GetReceived(), record.Received) {
			return fmt.Errorf("quota of %q: version, given or received decreases: %w", record.Tenant, ErrVersionMismatch)
		}
		gift := sumCounters(record.Given).Minus(sumCounters(old.GetGiven()))
		free := ComputeQuotaShare(record, s.policy).Plus(gift).Minus(s.GetHeldQuota(record.Tenant))
		if !gift.FitsIn(free) && !change.Transaction.RestoresGifts {
			return fmt.Errorf("quota of %q: gift=%v free=%v: %w", record.Tenant, gift, free, ErrQuotaHeld)
		}
	}
	return nil
}
