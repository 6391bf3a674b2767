package planner

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/gaps"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// refuseOutdatedReport returns the refusal of a version, an end or a failure of a dispatched instance that a gap has delayed, or nil.
// A later process may have continued the job from an earlier state, and the report would void that work. A process that
// still has the instance repeats the report after its ContactReport. A success is taken, since no other branch has more work.
func (p *Planner) refuseOutdatedReport(report *ledgerpb.Report) *ledgerpb.Result {
	instance := cmp.Or(report.GetCheckpoint().GetInstance(), report.GetJobEnd().GetInstance())
	if exit := report.GetExit(); exit != nil && !lifecycle.IsSuccess(exit) {
		instance = exit.Instance
	}
	if instance == nil || !p.liveness.AwaitsContactReport(report.Cell) {
		return nil
	}
	if task := p.state.Task(instance.TaskId); ledger.GetDispatch(task) == nil || task.Epoch != instance.Epoch {
		return nil
	}
	return commit.Refuse(ledgerpb.Refusal_REFUSAL_EXHAUSTED, "cell %q has yet to report what followed epoch=%d of task %d out of contact", report.Cell, instance.Epoch, instance.TaskId)
}

// recordContact applies what the named cell has done out of contact. The claims come last, since they may need the
// memory of a job that has ended. The agent repeats a claim that its schedule shows as undecided.
func (p *Planner) recordContact(now int64, cellName string, report *ledgerpb.ContactReport) *ledgerpb.Result {
	cell := p.state.Cell(cellName)
	if cell == nil {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_NOT_FOUND, "cell %q does not exist", cellName)
	}
	for _, point := range report.GetPoints() {
		p.recordSavedPoint(now, cellName, point)
	}
	for _, instance := range report.GetEnded() {
		p.fenceLostInstance(now, cellName, instance)
		p.liveness.CollectResult(now, cellName, instance)
	}
	if tasks := p.listRevisionsAtContact(now, cellName, report); len(tasks) > 0 {
		_ = p.committer.CommitTasks(now, tasks...) // The reports of the single jobs follow.
	}
	p.liveness.RecordContactReport(cell)
	for _, claim := range report.GetClaims() {
		p.replicas.RequestInventoryOfClaim(now, cellName, claim.GetClaim())
		p.resolveDispatch(now, cellName, claim)
	}
	for _, instance := range report.GetEnded() {
		// A partner claims an offered result only once it has stored that.
		if task := p.state.Task(instance.GetTaskId()); ledger.GetPartner(task) == cellName && instance.Epoch == ledger.GetGrantedEpoch(task, cellName) {
			p.liveness.RecordResultHolder(now, task, cellName, instance.Epoch)
		}
	}
	return commit.EmptyResult
}

// listRevisionsAtContact returns the next revisions of the tasks whose jobs have begun or ended by report.
func (p *Planner) listRevisionsAtContact(now int64, cellName string, report *ledgerpb.ContactReport) (tasks []*ledgerpb.Task) {
	addRevision := func(instance *ledgerpb.Instance) *ledgerpb.Task {
		old, _ := p.committer.FindInstance(cellName, instance)
		if old == nil || ledger.HasJobExited(old) || slices.ContainsFunc(tasks, func(task *ledgerpb.Task) bool { return task.Id == old.Id }) {
			return nil
		}
		tasks = append(tasks, lifecycle.CopyTask(old))
		return tasks[len(tasks)-1]
	}
	for _, instance := range report.GetEnded() {
		if task := addRevision(instance); task != nil {
			lifecycle.RecordJobEnd(now, task)
		}
	}
	for _, progress := range report.GetStarted() {
		if task := addRevision(progress.GetInstance()); task != nil {
			gaps.RecordStart(task, now, min(max(0, progress.WorkDone), maxWork)/task.Spec.Power)
		}
	}
	return tasks
}
