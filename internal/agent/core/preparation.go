package core

import (
	"cmp"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// slowStartDelay is from when a start is worth the two commits that show it.
const slowStartDelay = 2_000

// reportPreparation reports until the task's record shows whether its program is in a slow start.
func (c *Cell) reportPreparation(j *job) {
	isPreparing := j.phase == phaseStarting
	if !c.isCurrent(j) || j.task.Spec.Exec == nil || j.hasEnded || j.claim != nil || isPreparing == (j.task.PreparingEpoch == j.epoch) {
		j.preparationReportAt = 0
		return
	}
	if isPreparing {
		j.preparationReportAt = cmp.Or(j.preparationReportAt, c.now+slowStartDelay)
	}
	if c.isSynchronized && c.isDue(j, j.preparationReportAt) {
		c.sendReport(&ledgerpb.Report{Kind: &ledgerpb.Report_Preparation{Preparation: &ledgerpb.PreparationReport{Instance: j.getInstance(), IsPreparing: isPreparing}}})
		j.preparationReportAt = c.now + progressInterval
		j.wakeBy(j.preparationReportAt)
	}
}
