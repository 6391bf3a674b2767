package shard

import (
	"time"

	"github.com/kobalt-orbital/umbra/internal/consensus"
)

// findUnrecordedStep returns the step forward that this leader's clock has made and the ledger has not, or nil.
// Each replica follows a step at its own moment, so another leader may have recorded it with slightly earlier times.
func (c *Core) findUnrecordedStep() *consensus.ClockStep {
	step := c.log.LastClockStep()
	if step == nil || step == c.recordedStep || !c.isLeader() {
		return nil
	}
	if oldTime, newTime := step.OldTime.UnixMilli(), step.NewTime.UnixMilli(); newTime-oldTime <= maxLedgerLead || c.state.Time() >= (oldTime+newTime)/2 {
		return nil
	}
	return step
}

// convertToLedgerTime returns the ledger's time for a reading of the log's clock. It stands still before a step until recordClockStep.
func (c *Core) convertToLedgerTime(reading time.Time) int64 {
	if step := c.findUnrecordedStep(); step != nil {
		reading = step.OldTime
	}
	return max(reading.UnixMilli(), c.state.Time())
}

func (c *Core) recordClockStep() {
	if step := c.findUnrecordedStep(); step != nil {
		c.planner.RecordClockStep(step.OldTime.UnixMilli(), step.NewTime.UnixMilli(), step.WasOldTimeWitnessed)
		c.recordedStep = step
		c.collectChanges()
	}
}
