package profiles

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// minReplanningGain is the least milliseconds by which a new plan must postpone the expiry.
const minReplanningGain = 500

// ShortenPlan plans task, a new record that has never started and has expired, for a run time that its tenant's present
// profiles suggest and that lets it wait longer. It reports whether there is one, and otherwise leaves task unchanged.
func ShortenPlan(state *ledger.State, now int64, task *ledgerpb.Task) bool {
	prediction, durations := readPrediction(state, task)
	if len(durations) == 0 {
		return false
	}
	planned := lifecycle.CopyTask(task)
	planned.Prediction = prediction
	duration := max(durations[0], min(computeSafeDuration(durations), timeline.MulDiv(computeAvailableTime(now, task), maxPlannedPercent, 100)))
	if setInitialDuration(planned, duration); lifecycle.ComputeExpiry(planned) < now+minReplanningGain {
		return false
	}
	task.Prediction, task.ExtraWork = planned.Prediction, planned.ExtraWork
	return true
}
