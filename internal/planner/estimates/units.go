// Package estimates predicts what the ledger does not state: the next fall of a limit, the delays of starts and exits,
// and the power that will be free. A wrong estimate costs goodput, and never breaks a promise.
package estimates

import (
	"math/bits"

	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// SizeClassCount covers powers from 1 W to 32 kW, in powers of two.
const SizeClassCount = 16

// GetSizeClass returns the size class of a power in milliwatts.
func GetSizeClass(power int64) int { return min(bits.Len64(uint64(power)>>10), SizeClassCount-1) }

// ToWatts rounds up to the unit of a fluid plan.
func ToWatts(milliwatts int64) int64 { return timeline.DivideUp(milliwatts, 1000) }

// RoundDown returns time with a precision of between a half and the whole of tolerance, so that more times are equal.
func RoundDown(time, tolerance int64) int64 {
	return time &^ (1<<bits.Len64(uint64(max(0, tolerance))>>1) - 1)
}
