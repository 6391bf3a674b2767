package pipelines

import (
	"iter"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// Tick reviews the pipelines that are due, until the committer's cost limit.
func (m *Manager) Tick(now int64) {
	for m.NextWakeTime() <= now && m.committer.IsWithinCostLimit() {
		m.committer.AddCost(1)
		if first, found := m.reviews.Min(); found && first.reviewAt <= now {
			m.reviewPipeline(now, first.id)
		} else {
			// A consumer is younger than its producers, so descending ids visit each stage once.
			id, _ := m.demandChecks.PopMax()
			m.checkDemand(now, m.stages[id])
		}
	}
}

// reviewPipeline admits or rejects the pipeline of the task with the given id, and schedules its next review.
func (m *Manager) reviewPipeline(now int64, id uint64) {
	pipeline := m.outlinePipeline(now, id)
	var members []*stage
	if !pipeline.hasBegun && !pipeline.isTruncated {
		members = slices.Collect(m.listEntries(pipeline))
	}
	for entry := range m.listEntries(pipeline) {
		entry.initialWork, entry.isOversized, entry.members = pipeline.initialWork, pipeline.isTruncated, members
		m.setReview(entry, 0)
		m.endWait(now, entry, pipeline.hasBegun)
	}
	switch {
	case pipeline.hasBegun:
		m.markStages(now, pipeline, ledgerpb.PipelineState_PIPELINE_STATE_BEGUN, func(task *ledgerpb.Task) bool {
			return isProvisional(task) || !hasBegun(task) && !ledger.IsBlocked(task) && !ledger.IsAbandoned(task)
		})
	case !pipeline.isRejectable() || m.state.IsReconciling() || m.state.Policy().AdmissionPaused:
	case now < pipeline.completedAt:
		m.setReview(m.getLastEntry(pipeline), pipeline.completedAt)
		return
	default:
		m.reviewWaitingPipeline(now, pipeline)
	}
	for entry := range m.listEntries(pipeline) {
		m.setAdmitted(entry, true)
	}
}

// reviewWaitingPipeline rejects pipeline, which is complete and rejectable, or lets it wait for its start.
func (m *Manager) reviewWaitingPipeline(now int64, pipeline *outline) {
	isNew := false
	for entry := range m.listEntries(pipeline) {
		isNew = isNew || !entry.isAdmitted && now <= pipeline.completedAt+maxReviewDelay
		entry.hasCompeted = true
		m.setAdmitted(entry, false)
	}
	latestStart := pipeline.computeLatestStart(0)
	isTooLate := now >= latestStart && m.hasCompetitors(pipeline) || isNew && (!m.isExpectedToFit(now, pipeline, 0) || m.lacksDevices(now, pipeline))
	if isTooLate && !slices.ContainsFunc(pipeline.tasks, hasRun) && m.rejectPipeline(now, pipeline) {
		return
	}
	if isNew && !pipeline.isSignificant(pipeline.readyWork) {
		m.markStages(now, pipeline, ledgerpb.PipelineState_PIPELINE_STATE_PROVISIONAL, func(task *ledgerpb.Task) bool {
			return ledger.IsBlocked(task) && !ledger.IsAbandoned(task) && !isProvisional(task)
		})
	}
	if last := m.getLastEntry(pipeline); last != nil && now < latestStart {
		m.setReview(last, latestStart)
		m.enqueuePipeline(now, last, pipeline, latestStart)
	} else if last != nil {
		m.setReview(last, now+max(maxReviewDelay, (now-pipeline.readyAt)/lateReviewDivisor))
	}
}

// listEntries yields the entries of those stages of pipeline that are still live.
func (m *Manager) listEntries(pipeline *outline) iter.Seq[*stage] {
	return func(yield func(*stage) bool) {
		for _, task := range pipeline.tasks {
			if entry := m.stages[task.Id]; entry != nil && !yield(entry) {
				return
			}
		}
	}
}

// getLastEntry returns the entry of a stage without consumers, which outlives those that it depends on, or nil if it has ended.
func (m *Manager) getLastEntry(pipeline *outline) *stage {
	return m.stages[pipeline.tasks[len(pipeline.tasks)-1].Id]
}

// hasCompetitors reports whether other work would use the capacity that pipeline leaves. Otherwise a late start costs nothing.
func (m *Manager) hasCompetitors(pipeline *outline) bool {
	return m.fleet.IsContended() || m.queues[m.fleet.IdentifyQueue(pipeline.findFirstWaiter())] != nil
}

// markStages commits state for the stages of pipeline for which isSelected holds.
func (m *Manager) markStages(now int64, pipeline *outline, state ledgerpb.PipelineState, isSelected func(*ledgerpb.Task) bool) {
	var tasks []*ledgerpb.Task
	for _, old := range pipeline.tasks {
		if isSelected(old) {
			task := lifecycle.CopyTask(old)
			task.PipelineState = state
			tasks = append(tasks, task)
		}
	}
	if len(tasks) > 0 {
		_ = m.committer.CommitTasks(now, tasks...)
	}
}

// isExpectedToFit reports whether pipeline would start and finish in time if its deadlines were later by extension.
func (m *Manager) isExpectedToFit(now int64, pipeline *outline, extension int64) bool {
	return m.hasSupplyFor(now, pipeline, pipeline.deadline+extension-now) && m.isExpectedToStart(now, pipeline, pipeline.computeLatestStart(extension))
}

// SumCompetingWork returns the work of the admitted stages that have at least rank, and are due by time.
func (m *Manager) SumCompetingWork(rank ledgerpb.Rank, time int64) (work int64) {
	for other := rank; other <= ledger.RankCritical; other++ {
		work += m.demands[other].SumThrough(time).Work
	}
	return work
}

// hasSupplyFor reports whether the work of pipeline fits within duration from now, and leaves enough for the admitted stages that are due up to twice as late.
func (m *Manager) hasSupplyFor(now int64, pipeline *outline, duration int64) bool {
	if duration <= 0 || duration >= maxHorizon {
		return true
	}
	tenant := pipeline.tasks[0].Tenant
	for _, horizon := range [...]int64{duration, duration * 3 / 2, 2 * duration} {
		supply := m.fleet.EstimateSupply(now, horizon-min(horizon/2, pipeline.pathTime*tailPercent/100)) / 100 * usablePercent
		if horizon == duration && m.tenantWork[tenant]+pipeline.work <= m.fleet.ComputeWeightedShare(tenant, supply) {
			return true
		}
		// Declarations may be far too high, so a pipeline's own work rejects it only as far as others compete.
		if competingWork := m.SumCompetingWork(pipeline.rank, now+horizon); competingWork+min(pipeline.work, competingWork) > supply {
			return false
		}
	}
	return true
}

// suggestDeadline returns a deadline with which pipeline would be admitted, or 0. It adds a quarter for the arrivals before a requeue.
func (m *Manager) suggestDeadline(now int64, pipeline *outline) int64 {
	shortest := max(pipeline.deadline-now+max(0, -pipeline.slack), pipeline.deadline-pipeline.completedAt, lifecycle.RejectionMargin)
	for duration := shortest; duration < maxHorizon; duration += duration / 4 {
		deadline := now + duration + duration/4
		if pipeline.work <= m.fleet.EstimateSupply(now, duration) && m.hasSupplyFor(now, pipeline, duration) && m.isExpectedToFit(now, pipeline, deadline-pipeline.deadline) {
			return deadline
		}
	}
	return 0
}

// rejectPipeline reports whether it has committed the rejection of every stage.
func (m *Manager) rejectPipeline(now int64, pipeline *outline) bool {
	deadline, transaction := m.suggestDeadline(now, pipeline), m.committer.NewTransaction(now)
	for _, old := range pipeline.tasks {
		task := lifecycle.CopyTask(old)
		lifecycle.RejectTask(now, task, lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_PIPELINE_DOES_NOT_FIT}).SuggestedDeadline = deadline
		transaction.Tasks = append(transaction.Tasks, task)
	}
	return m.committer.Commit(transaction) == nil
}
