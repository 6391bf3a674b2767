package pipelines

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// outline summarizes a pipeline.
type outline struct {
	// tasks has the live stages, or some of them if isTruncated.
	tasks                 []*ledgerpb.Task
	hasBegun, isTruncated bool

	// rank, deadline and completedAt, a result of computeCompletionTime, are the highest of any stage.
	rank                  ledgerpb.Rank
	deadline, completedAt int64
	// work is that of the stages that have not run, initialWork the most that it has been, and readyWork its part that is not blocked.
	work, initialWork, readyWork int64
	// earliestEnd is the earliest deadline of a stage without a consumer.
	earliestEnd int64
	// On an empty fleet the pipeline would run from readyAt for pathTime, and its most urgent stage would have slack.
	readyAt, pathTime, slack int64
	// supplyTime is how long the fleet needs for work, up to pathTime.
	supplyTime int64
}

func getArrivalTime(task *ledgerpb.Task) int64 { return max(task.SubmittedAt, task.RequeuedAt) }

// hasRun reports whether the task has a reservation, or has had an instance.
func hasRun(task *ledgerpb.Task) bool {
	return task.Epoch > 0 || len(task.Reservation) > 0 || ledger.IsAccepting(task.Decision.Outcome)
}

func hasBegun(task *ledgerpb.Task) bool { return hasRun(task) || ledger.ContinuesPipeline(task) }

func isProvisional(task *ledgerpb.Task) bool {
	return task.PipelineState == ledgerpb.PipelineState_PIPELINE_STATE_PROVISIONAL
}

// isSignificant reports whether work is too large a part of the pipeline to be wasted.
func (o *outline) isSignificant(work int64) bool { return work >= o.initialWork/100*significantPercent }

// findFirstWaiter returns the first stage that waits for capacity, or nil.
func (o *outline) findFirstWaiter() *ledgerpb.Task {
	if index := slices.IndexFunc(o.tasks, func(task *ledgerpb.Task) bool { return !hasRun(task) && !ledger.IsBlocked(task) }); index >= 0 {
		return o.tasks[index]
	}
	return nil
}

// outlinePipeline returns the pipeline of the live task with the given id.
func (m *Manager) outlinePipeline(now int64, id uint64) *outline {
	pipeline := &outline{tasks: []*ledgerpb.Task{m.state.Task(id)}}
	isVisited, edgeCount := map[uint64]bool{id: true}, 0
	visit := func(id uint64) bool {
		m.committer.AddCost(1)
		if entry := m.stages[id]; entry != nil && entry.isOversized {
			pipeline.isTruncated = true
			return false
		}
		if edgeCount++; !isVisited[id] {
			isVisited[id] = true
			if task := m.state.Task(id); task != nil {
				pipeline.tasks = append(pipeline.tasks, task)
			} else {
				pipeline.hasBegun = true
			}
		}
		pipeline.isTruncated = len(pipeline.tasks) > maxStageCount || edgeCount > 2*maxEdgeCount
		return !pipeline.isTruncated
	}
	if isProvisional(pipeline.tasks[0]) {
		for _, member := range m.stages[id].members {
			if m.stages[member.id] != member {
				pipeline.hasBegun = true
			} else if !visit(member.id) {
				break
			}
		}
	}
	for index := 0; index < len(pipeline.tasks) && !pipeline.isTruncated; index++ {
		task := pipeline.tasks[index]
		pipeline.hasBegun = pipeline.hasBegun || hasBegun(task) || task.PipelineState == ledgerpb.PipelineState_PIPELINE_STATE_BEGUN
		slices.Values(task.Spec.Pipeline.BlockerIds)(visit)
		if !pipeline.isTruncated {
			m.graph.ListConsumers(task.Id)(visit)
		}
	}
	if pipeline.isTruncated {
		return pipeline
	}
	pipeline.measure(now, m.graph, m.fleet)
	for entry := range m.listEntries(pipeline) {
		pipeline.initialWork = max(pipeline.initialWork, pipeline.work, entry.initialWork)
	}
	if slices.ContainsFunc(pipeline.tasks, isProvisional) {
		pipeline.hasBegun = pipeline.isSignificant(pipeline.initialWork - pipeline.work)
	}
	return pipeline
}

// isRejectable reports whether the pipeline has not begun, waits for capacity, and needs no approval. The last stages must share the latest
// deadline, because a stage that may finish after them is evidently of use without them.
func (o *outline) isRejectable() bool {
	return !o.hasBegun && !o.isTruncated && len(o.tasks) > 1 && o.deadline-o.earliestEnd <= max(0, o.deadline-o.readyAt)/deadlineToleranceDivisor &&
		o.findFirstWaiter() != nil && !slices.ContainsFunc(o.tasks, lifecycle.IsAwaitingApproval)
}

// measure sorts the tasks by id, so that producers precede their consumers, and derives the other fields from them.
func (o *outline) measure(now int64, graph Graph, fleet Fleet) {
	slices.SortFunc(o.tasks, func(a, b *ledgerpb.Task) int { return cmp.Compare(a.Id, b.Id) })
	o.earliestEnd = timeline.Forever
	for _, task := range o.tasks {
		if !graph.HasConsumers(task.Id) {
			o.earliestEnd = min(o.earliestEnd, task.Spec.Deadline)
		}
		o.rank, o.deadline = max(o.rank, ledger.GetPriorityRank(task.Spec)), max(o.deadline, task.Spec.Deadline)
		o.completedAt = max(o.completedAt, computeCompletionTime(task))
		if !hasRun(task) {
			o.work += computeDemand(task).Work
			if !ledger.IsBlocked(task) {
				o.readyWork += computeDemand(task).Work
			}
		}
	}
	o.readyAt, o.slack = timeline.Forever, timeline.Forever
	finishTimes, end := make(map[uint64]int64, len(o.tasks)), int64(0)
	for _, task := range o.tasks {
		start := max(o.completedAt, task.Spec.EarliestStart)
		if !hasRun(task) && !ledger.IsBlocked(task) {
			// The wait for a planned contact is no wait for capacity.
			if contactAt := fleet.FindFirstContact(now, task.Spec); now < contactAt && contactAt < task.Spec.Deadline {
				start = max(start, contactAt)
			}
		}
		for _, id := range task.Spec.Pipeline.BlockerIds {
			start = max(start, finishTimes[id])
		}
		finish := start + estimateRemainingTime(task) + fleet.EstimateStageOverhead(task)
		finishTimes[task.Id], end = finish, max(end, finish)
		o.readyAt, o.slack = min(o.readyAt, start), min(o.slack, task.Spec.Deadline-finish)
	}
	o.pathTime = end - o.readyAt
	o.supplyTime = min(o.pathTime, o.work/max(1, fleet.GetCapacityWatts()))
}

// computeLatestStart returns by when the pipeline must begin, if its deadlines were later by extension. That leaves a margin for the waits of its later stages.
func (o *outline) computeLatestStart(extension int64) int64 {
	slack := o.slack + extension
	wait := slack - min(timeline.MulDiv(max(0, slack), marginSlackPercent, 100), timeline.MulDiv(o.pathTime, marginPathPercent, 100)+marginSupplyFactor*o.supplyTime)
	if slack <= 0 {
		// Its run times may be declared far too high.
		wait = (o.pathTime + slack) / overstatedWaitDivisor
	}
	return o.readyAt + max(wait, 2*maxConsumerTimeout)
}
