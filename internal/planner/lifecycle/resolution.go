package lifecycle

import "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"

// GetProfileResolution returns the timeline.Demand.Resolution of a job that is postponed or sped up.
func GetProfileResolution(spec *ledgerpb.Spec) int64 {
	const minDuration, durationDivisor = 600_000, 128
	if spec.Duration < minDuration {
		return 0
	}
	return spec.Duration / durationDivisor
}
