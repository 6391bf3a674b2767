package simulation

import (
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// addTrueUse lets some synthetic jobs draw less than they declare. Their random durations choose which.
func addTrueUse(spec *ledgerpb.Spec) {
	if percent := [...]int64{35, 50, 75, 0, 0}[spec.Duration%5]; spec.Exec == nil && percent != 0 {
		spec.SyntheticUsage = &ledgerpb.SyntheticUsage{Power: spec.Power * percent / 100}
	}
}

// meterProgram tells the core what a program needs. Two in three need 40% of their power, and one of those jumps to all of it in every other second.
func (a *agent) meterProgram(job *job) {
	need := job.task.Spec.Power
	if kind := job.task.Spec.Duration % 3; kind == 0 || kind == 1 && int(job.runTime.Seconds())%2 == 0 {
		need = need * 40 / 100
	}
	if a.core.SetNeededPower(job.task.Id, need) && need == job.task.Spec.Power && job.powerCap != 0 {
		a.fleet.counters["lent power reclaimed"]++
	}
}

// SetPowerCap implements core.Lending.
func (a *agent) SetPowerCap(taskID uint64, power int64) {
	if job := a.jobs[taskID]; job != nil {
		job.powerCap = power
		if job.task.Lease.GetIsBorrowed() {
			a.fleet.counters["grants to borrowers"]++
		}
	}
}

// listNeededSegments returns what the task needs of the segments of profiles.
func listNeededSegments(task *ledgerpb.Task, profiles ...[]*ledgerpb.Segment) (needed []*ledgerpb.Segment) {
	for _, segments := range profiles {
		for _, segment := range segments {
			if power := task.NeededPower; power != 0 && power < segment.Power {
				segment = &ledgerpb.Segment{Start: segment.Start, End: segment.End, Power: power, Heat: segment.Heat * power / segment.Power}
			}
			needed = append(needed, segment)
		}
	}
	return needed
}
