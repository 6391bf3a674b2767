package core

import (
	"cmp"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// A synthetic job has no process, so the cell keeps its clock and stands in for its meter. No other file reads Spec.SyntheticUsage.

// endsAsDeclared reports whether the job exits exactly when it has done the work that its task requested.
func endsAsDeclared(spec *ledgerpb.Spec) bool {
	return spec.Exec == nil && spec.SyntheticUsage.GetDuration() == 0
}

// getExitWork returns the work at which a synthetic job exits, and Never for a program.
func getExitWork(spec *ledgerpb.Spec) int64 {
	if spec.Exec != nil {
		return Never
	}
	return spec.Power * cmp.Or(spec.SyntheticUsage.GetDuration(), spec.Duration)
}

// computeDraw returns what a job draws under the cap granted. A program counts with its whole cap, since it has a meter of its own.
func computeDraw(spec *ledgerpb.Spec, granted load) load {
	if actualPower := spec.GetSyntheticUsage().GetPower(); actualPower != 0 && actualPower < granted.power {
		return granted.scaleTo(actualPower)
	}
	return granted
}

// computeWorkRate returns the rate of a job's work under a cap of power. A cap above a synthetic job's true draw does not slow it.
func computeWorkRate(spec *ledgerpb.Spec, power int64) int64 {
	if actualPower := spec.GetSyntheticUsage().GetPower(); actualPower != 0 {
		return timeline.MulDiv(spec.Power, min(power, actualPower), actualPower)
	}
	return power
}

// measureSyntheticUsage returns the usage of a synthetic job that has done workDone and draws less than it declares, and otherwise nil.
func measureSyntheticUsage(spec *ledgerpb.Spec, workDone int64) *ledgerpb.Usage {
	if actualPower := spec.SyntheticUsage.GetPower(); actualPower != 0 {
		return &ledgerpb.Usage{Energy: timeline.MulDiv(workDone, actualPower, spec.Power)}
	}
	return nil
}

// meterSyntheticJob sets the need of a running synthetic job once it has worked for syntheticMeterTime. Its draw is constant, so it needs no margin.
func (c *Cell) meterSyntheticJob(j *job) {
	if j.workDone >= j.getMeteredWork() {
		c.setJobNeed(j, cmp.Or(j.task.Spec.SyntheticUsage.GetPower(), j.task.Spec.Power))
	}
}

// getMeteredWork returns the work at which meterSyntheticJob sets the need of the job, or Never.
func (j *job) getMeteredWork() int64 {
	const syntheticMeterTime = 250
	spec := j.task.Spec
	if spec.Exec != nil || spec.SyntheticUsage.GetPower() == 0 && j.task.NeededPower == 0 || j.loan.neededPower != 0 {
		return Never
	}
	return ledger.GetResumePoint(j.origin).GetWorkDone() + spec.Power*syntheticMeterTime
}
