package lifecycle

import "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"

// GetProfileResolution returns the timeline.Demand.Resolution of a job that is postponed or sped up.
// A job of less than ten minutes has none, because a cell of short jobs has many steps without being fragmented.
func GetProfileResolution(spec *ledgerpb.Spec) int64 {
	const minDuration, durationDivisor = 600_000, 32
	if spec.Duration < minDuration {
		return 0
	}
	return spec.Duration / durationDivisor
}
