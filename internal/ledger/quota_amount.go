package ledger

import (
	"math"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// The dimensions of a QuotaAmount. Stored vectors have this order.
const (
	QuotaPower = iota
	// QuotaWork is in millijoules, so that a sum over tasks cannot overflow.
	QuotaWork
	QuotaCriticalPower
	QuotaTasks
	QuotaStorage
	// QuotaDevices is in thousandths.
	QuotaDevices
	QuotaDimensionCount
)

// UnlimitedQuota is the total and the share of a dimension without a limit.
const UnlimitedQuota = 1 << 61

// QuotaAmount is an amount of each quantity that a quota limits.
type QuotaAmount [QuotaDimensionCount]int64

// DecodeQuotaAmount returns the amount in vector, which may be nil.
func DecodeQuotaAmount(vector *ledgerpb.QuotaVector) (amount QuotaAmount) {
	copy(amount[:], vector.GetAmounts())
	return amount
}

// Encode returns the shortest vector that decodes to a.
func (a QuotaAmount) Encode() *ledgerpb.QuotaVector {
	length := len(a)
	for length > 0 && a[length-1] == 0 {
		length--
	}
	return &ledgerpb.QuotaVector{Amounts: a[:length]}
}

// ToQuota returns a as the limits of a quota.
func (a QuotaAmount) ToQuota() *ledgerpb.Quota {
	return &ledgerpb.Quota{
		RunningPower: a[QuotaPower], ReservedWork: ToMicrojoules(a[QuotaWork]), CriticalPower: a[QuotaCriticalPower],
		LiveTasks: a[QuotaTasks], StorageBytes: a[QuotaStorage], Devices: a[QuotaDevices],
	}
}

// ToMicrojoules converts an amount of QuotaWork, and saturates instead of overflowing.
func ToMicrojoules(millijoules int64) int64 { return 1000 * min(millijoules, math.MaxInt64/1000) }

// Plus returns the sum of a and b.
func (a QuotaAmount) Plus(b QuotaAmount) QuotaAmount {
	for dimension := range a {
		a[dimension] += b[dimension]
	}
	return a
}

// Minus returns a less b.
func (a QuotaAmount) Minus(b QuotaAmount) QuotaAmount {
	for dimension := range a {
		a[dimension] -= b[dimension]
	}
	return a
}

// ExcessOver returns by how much a exceeds b in each dimension, or 0. It is also right for counters that have wrapped around.
func (a QuotaAmount) ExcessOver(b QuotaAmount) QuotaAmount {
	for dimension := range a {
		a[dimension] = max(0, a[dimension]-b[dimension])
	}
	return a
}

// Min returns the lesser of a and b in each dimension.
func (a QuotaAmount) Min(b QuotaAmount) QuotaAmount { return a.Minus(a.ExcessOver(b)) }

// IsZero reports whether every dimension is 0.
func (a QuotaAmount) IsZero() bool { return a == QuotaAmount{} }

// FitsIn reports whether free covers each dimension in which a is positive.
func (a QuotaAmount) FitsIn(free QuotaAmount) bool {
	for dimension, amount := range a {
		if amount > max(0, free[dimension]) {
			return false
		}
	}
	return true
}
