package planner

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
)

// Times, in milliseconds.
const (
	// minExtension is the least run time that a job asks for when it has done its
	// work without exiting. A job that has run longer asks for half of its run time.
	minExtension = 5_000
	// minQuotaExtension is the least run time to which an energy quota shortens an extension.
	minQuotaExtension = 100
)

// extendWork grants task, a new record that has done all its work without
// exiting, more. It reports whether max_duration and the deadline allow any.
func extendWork(now int64, task *ledgerpb.Task) bool {
	spec := task.Spec
	runTime := task.WorkDone / spec.Power
	limit := max(spec.MaxDuration, task.EstimatedDuration) + ledger.OverrunGrace - runTime
	if ledger.IsOverrunning(task) {
		limit = lifecycle.MinOverrunStep
	} else if ledger.IsStarted(task) && !ledger.IsAccepting(task.Decision.Outcome) {
		limit = min(limit, lifecycle.MinOverrunStep)
	}
	// An extension that the stop reserve covers would consume it, instead of renewing it.
	extension := min(max(minExtension, runTime/2, lifecycle.GetStopReserve(spec)+lifecycle.MinOverrunStep), spec.Deadline-now-lifecycle.ProfilePadding, limit)
	if extension <= 0 {
		return false
	}
	task.ExtraWork = spec.Power * (runTime + extension - spec.Duration)
	return true
}

// continueWithShorterExtension halves the extension of old, a started task that no profile covers, until it fits the free load
// of its cell. It reports whether it has replaced the record. A job that forbids suspension keeps that load for its save.
func (p *Planner) continueWithShorterExtension(now int64, old *ledgerpb.Task) bool {
	if ledger.IsOverrunning(old) || old.Spec.ForbidSuspension || old.Eviction != nil || old.ExtraWork == 0 {
		return false
	}
	task, workDone := lifecycle.CopyTask(old), ledger.EstimateWorkDone(old, now)
	for runTime := lifecycle.ComputeRemainingWork(now, old) / old.Spec.Power / 2; runTime >= lifecycle.MinOverrunStep; runTime /= 2 {
		previousWork := task.ExtraWork
		if lifecycle.LimitExtension(task, workDone, runTime); task.ExtraWork == previousWork {
			break
		}
		if displaced, isContinued := p.continueTask(now, task, preemption.LevelNone); isContinued {
			return p.committer.CommitTasks(now, append(displaced, task)...) == nil
		}
	}
	return false
}

// mayExtendReservation reports whether a started task may get more of its cell's load. Unless it was
// deferred, a job runs on during its move to another cell, and during a save that needs its stop signal.
func mayExtendReservation(task *ledgerpb.Task) bool {
	return task.Move == nil || (task.Move.Target != "" || task.Spec.StopGracePeriod > 0) && ledger.IsAccepting(task.Decision.Outcome)
}

// limitExtension shortens the extension after runTime of task, a new record, to its tenant's free energy quota.
// If that is less than minQuotaExtension, it returns false and leaves an extension for which the task must wait.
func (p *Planner) limitExtension(task *ledgerpb.Task, runTime int64) bool {
	owner, spec := p.getTenant(task.Tenant), task.Spec
	limit := owner.quota.Total[ledger.QuotaWork]
	if limit == ledger.UnlimitedQuota || spec.MayOverrun {
		return true
	}
	// Within the total, the job may reuse what it holds, also beyond the share.
	freeWork := max(owner.quota.GetFree(getQuotaPriority(task))[ledger.QuotaWork], min(0, limit-owner.quota.GetHeld()[ledger.QuotaWork]))
	freeWork += ledger.GetReservedQuota(p.state.Task(task.Id))[ledger.QuotaWork]
	extension, maxTime := ledger.ComputeTotalWork(task)/spec.Power-runTime, 1000*max(0, freeWork)/spec.Power
	minTime := min(extension, minQuotaExtension, max(1, 1000*limit/spec.Power))
	if maxTime < extension {
		task.ExtraWork = spec.Power * (runTime + max(minTime, maxTime) - spec.Duration)
	}
	return maxTime >= minTime
}

// trimExtension drops the unused extension of task, a new record of a job that yielded
// its quota, if the job is stopped and would otherwise exceed the energy quota by itself.
func (p *Planner) trimExtension(task *ledgerpb.Task) {
	if _, isExceeded := p.checkQuotaSize(task); isExceeded && !ledger.IsStarted(task) {
		task.ExtraWork = min(task.ExtraWork, max(0, task.WorkDone+task.Spec.Power*(minQuotaExtension-task.Spec.Duration)))
	}
}

// getSignalLead returns how long before the end of its profile the task's job must get its stop signal to keep its work. One that may be suspended needs none.
func getSignalLead(task *ledgerpb.Task) int64 {
	if task.Spec.ForbidSuspension && ledger.SavesOnStopSignal(task) {
		return task.Spec.StopGracePeriod + lifecycle.ProfilePadding
	}
	return 0
}

// suspendForQuota commits task, a new record whose extension exceeds the free energy quota, and takes its quota.
// It changes nothing while the job moves, or may still exit in the padding of its profile.
func (p *Planner) suspendForQuota(now int64, task *ledgerpb.Task) *ledgerpb.Result {
	if task.Move != nil || task.WorkTime+getSignalLead(task) < lifecycle.GetReservationEnd(task) {
		return commit.EmptyResult
	}
	result := p.committer.CommitResult(p.committer.NewTransaction(now, task), commit.EmptyResult)
	if holder := p.state.Task(task.Id); holdsReservation(holder) {
		p.takeQuota(now, []*ledgerpb.Task{holder}, Never, ledger.QuotaAmount{ledger.QuotaWork: ledger.GetQuotaDemand(holder)[ledger.QuotaWork]})
	}
	return result
}
