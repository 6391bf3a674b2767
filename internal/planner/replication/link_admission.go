package replication

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// The utilizations of a route, as journal/data-placement.md has measured them.
const (
	// An input comes from another platform up to maxRemoteLoad, and from a neighbor up to maxLocalLoad. An urgent one comes from anywhere up to maxUrgentLoad.
	maxRemoteLoad = 0.5
	maxLocalLoad  = 0.85
	maxUrgentLoad = 1.5
	// Above maxResultLoad, a task waits while the pending results take longer than it and resultQueueFactor of its own.
	maxResultLoad     = 0.7
	resultQueueFactor = 8
)

const (
	// A transfer that takes at most the task's duration over negligibleDivisor never waits.
	negligibleDivisor = 50
	// An input is urgent once the task has its slack over fetchSlackDivisor left, or minFetchSlack milliseconds.
	fetchSlackDivisor = 3
	minFetchSlack     = 10_000
)

// CheckLinks returns why the task, which has not started, should wait for another cell or a later time, although cell may have the power.
//
// Transfers share a link, so beyond its capacity all of them are late together. A task that has the slack therefore waits
// for a cell with its data instead of fetching over a busy link, and none starts behind a long queue of results.
func (m *Manager) CheckLinks(now int64, task *ledgerpb.Task, cell *ledger.Cell) (lifecycle.Cause, bool) {
	spec := task.Spec
	if !ledger.NeedsObject(spec) || task.StartedAt != 0 || len(task.Reservation) > 0 || spec.Priority == umbrav1.Priority_PRIORITY_CRITICAL || spec.EarliestStart > now+loadWindow {
		return lifecycle.Cause{}, false
	}
	platform := m.platforms.find(cell.Record.Platform)
	newCause := func(busy route) lifecycle.Cause {
		return lifecycle.NewCause(umbrav1.ReasonCode_REASON_CODE_INSUFFICIENT_BANDWIDTH, umbrav1.Resource_RESOURCE_BANDWIDTH,
			busy.bytesPerSecond, int64(max(0, 1-busy.utilization)*float64(busy.bytesPerSecond)))
	}
	if outgoing := findRoute(now, platform, nil); outgoing.utilization > maxResultLoad && !ledger.ContinuesPipeline(task) {
		queueTime, ownTime := outgoing.queueTime, m.estimateResultBytes(task)*1000/outgoing.bytesPerSecond
		if ownTime*negligibleDivisor > ledger.GetExpectedDuration(task) && queueTime > resultQueueFactor*ownTime+ledger.GetExpectedDuration(task) {
			return newCause(outgoing), true
		}
	}
	fetch := m.findLargestFetch(task, cell.Name)
	if fetch.byteCount == 0 {
		return lifecycle.Cause{}, false
	}
	maxLoad, busy := maxRemoteLoad, findRoute(now, fetch.source, platform)
	switch fetchTime := busy.estimateTime(fetch.byteCount); {
	case fetchTime*negligibleDivisor <= ledger.GetExpectedDuration(task):
		return lifecycle.Cause{}, false
	// A pipeline that has not begun loses less by its rejection than by a late start.
	case now >= ComputeFetchTime(task) && (task.NeededBy == 0 || ledger.ContinuesPipeline(task)):
		maxLoad = maxUrgentLoad
	case fetch.source == platform || fetch.source == nil:
		maxLoad = maxLocalLoad
	}
	return newCause(busy), busy.utilization > maxLoad
}

// ComputeFetchTime returns when a task that waits for a cell with its inputs becomes too urgent for that, or 0 if it has none.
func ComputeFetchTime(task *ledgerpb.Task) int64 {
	if len(task.Spec.Inputs) == 0 {
		return 0
	}
	target := lifecycle.ComputeTargetStart(task)
	return target - max(minFetchSlack, (target-max(task.SubmittedAt, task.RequeuedAt, task.Spec.EarliestStart))/fetchSlackDivisor)
}

// findLargestFetch returns the fetch of the task's largest input by the named cell, which is empty if that has it. Another input may be on no cell that has this one.
func (m *Manager) findLargestFetch(task *ledgerpb.Task, cellName string) fetch {
	if largest := findLargestInput(task); largest != nil {
		if fetches := m.measureInputs(task.Tenant, []*ledgerpb.Input{largest}, cellName).fetches; len(fetches) > 0 {
			return fetches[0]
		}
	}
	return fetch{}
}
