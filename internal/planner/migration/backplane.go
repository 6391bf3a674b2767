package migration

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// A failing cell prefers other platforms, where its handoffs are acknowledged and cross its backplane once.
// If those moves fail, or fall far behind the backplane's rate, its jobs go to its neighbors instead.
// If the crosslink is planned to be slower than the backplane, each job takes the link on which it leaves first.

const (
	// The moves over a crosslink may take crosslinkGraceTime milliseconds, and slowLinkFactor times their time on the backplane.
	crosslinkGraceTime = 5_000
	slowLinkFactor     = 4
	// crosslinkRetryDelay is the milliseconds for which the failing cells of a platform then avoid its crosslink.
	crosslinkRetryDelay = 10 * 60_000
	// An acknowledged handoff is worth a delay of crosslinkTolerance milliseconds.
	crosslinkTolerance = 100
)

// crosslinkWatch follows the moves from one failing cell to other platforms.
type crosslinkWatch struct {
	// dueAt is by when the moves that have ended should have done so.
	dueAt int64
	// allowances holds, by attempt, the time that each move in progress may take.
	allowances map[uint64]int64
}

// recordChainFailure handles the failure of the task's move at failedCell, which may be empty. The fault may be that
// of a member that has forwarded the data, but a failing cell blames its crosslink before a neighbor.
func (m *Manager) recordChainFailure(now int64, task *ledgerpb.Task, failedCell string) {
	platform, failedIndex := m.replicas.FindPlatformOf(task.Cell), slices.Index(task.Move.Chain, failedCell)
	blamesLink := failedIndex >= 0 && m.isFailing(task.Cell) && m.replicas.FindPlatformOf(failedCell) != platform
	if blamesLink {
		m.crosslinkRetryTimes[platform.Name] = now + crosslinkRetryDelay
	}
	for _, name := range task.Move.Chain[:failedIndex+1] {
		if !blamesLink || m.replicas.FindPlatformOf(name) != platform {
			m.replicas.PenalizeCell(now, name)
		}
	}
}

// listBackplaneReceivers returns the neighbors that can take the task's handoff, if its failing cell must avoid the crosslink.
func (m *Manager) listBackplaneReceivers(now int64, task *ledgerpb.Task) []string {
	if platform := m.replicas.FindPlatformOf(task.Cell); now >= m.crosslinkRetryTimes[platform.Name] && !platform.IsIsolated(now) {
		return nil
	}
	return m.listNeighborReceivers(now, task)
}

// listNeighborReceivers returns the neighbors that can take the task's handoff as a recovery point, those with a replica first.
func (m *Manager) listNeighborReceivers(now int64, task *ledgerpb.Task) []string {
	object := m.state.Object(task.Id)
	if object == nil {
		return nil
	}
	return slices.DeleteFunc(m.replicas.ListNeighborHolders(now, object, task), func(name string) bool { return !m.mayShortenChain(task, name) })
}

// countNeighborCopies returns the length of a chain of neighbors. A job that takes no recovery points can afford a second copy.
func countNeighborCopies(task *ledgerpb.Task) int {
	if task.Recovery.GetLocalInterval() > 0 {
		return 1
	}
	return ledger.RequiredCopies - 1
}

// isBackplaneFaster reports whether the task's whole state takes less time to its neighbors than what another
// platform lacks of it takes on the crosslink, and gains more than crosslinkTolerance behind the moves of pipeline.
func (m *Manager) isBackplaneFaster(task *ledgerpb.Task, pipeline Pipeline) bool {
	getTime := func(byteCount, bytesPerSecond int64) float64 {
		return float64(byteCount) * 1000 / float64(bytesPerSecond)
	}
	crosslinkTime := getTime(m.EstimateMoveBytes(task), pipeline.crosslinkRate)
	backplaneTime := getTime(ledger.EstimateStateBytes(task), pipeline.backplaneRate) * float64(countNeighborCopies(task))
	return backplaneTime < crosslinkTime && backplaneTime+crosslinkTolerance < getTime(pipeline.crosslinkBytes, pipeline.crosslinkRate)+crosslinkTime
}

// listFasterReceivers returns the neighbors that can take the task's handoff, if its failing cell must avoid the crosslink or is faster without it.
func (m *Manager) listFasterReceivers(now int64, task *ledgerpb.Task, pipeline Pipeline) []string {
	if m.isFailing(task.Cell) && m.isBackplaneFaster(task, pipeline) {
		return m.listNeighborReceivers(now, task)
	}
	return m.listBackplaneReceivers(now, task)
}

// findNeighborTarget returns a placement on one of listFasterReceivers. It tries them all, whereas a sample of a large fleet has few.
func (m *Manager) findNeighborTarget(now int64, task *ledgerpb.Task, pipeline Pipeline) (lifecycle.Placement, bool) {
	receivers := slices.DeleteFunc(m.listFasterReceivers(now, task, pipeline), func(name string) bool { return lifecycle.HasRecentlyFailedOn(now, task, name) })
	return m.findPlacementAmong(now, task, receivers)
}

// findPlacementAmong returns a placement for the move of task on one of the named cells.
func (m *Manager) findPlacementAmong(now int64, task *ledgerpb.Task, cellNames []string) (lifecycle.Placement, bool) {
	if len(cellNames) == 0 {
		return lifecycle.Placement{}, false
	}
	_, paddedWork := computeTargetWork(now, task)
	return m.placer.FindPlacement(now, task, paddedWork, now, cellNames, func(cell *ledger.Cell) bool { return !slices.Contains(cellNames, cell.Name) })
}

// watchCrosslink aborts the moves from cell to other platforms, if it is failing, they are too slow, and its neighbors can take them.
func (m *Manager) watchCrosslink(now int64, cell *ledger.Cell) {
	var crossing []*ledgerpb.Task
	if cell.MoveCount > 0 && m.isFailing(cell.Name) {
		for _, id := range m.replicas.FindPlatformOf(cell.Name).SenderIDs {
			if task := m.state.Task(id); task.Cell == cell.Name && m.replicas.CrossesCrosslink(task) && now >= task.Move.StartedAt+task.Spec.StopGracePeriod {
				crossing = append(crossing, task)
			}
		}
	}
	if len(crossing) == 0 {
		delete(m.crosslinkWatches, cell.Name)
		return
	}
	previous := m.crosslinkWatches[cell.Name]
	watch := crosslinkWatch{dueAt: cmp.Or(previous.dueAt, now+crosslinkGraceTime), allowances: map[uint64]int64{}}
	var longestAllowance int64
	for _, task := range crossing {
		watch.allowances[task.Move.Attempt] = m.computeAllowance(now, task)
		longestAllowance = max(longestAllowance, watch.allowances[task.Move.Attempt])
	}
	for attempt, allowance := range previous.allowances {
		if _, isInProgress := watch.allowances[attempt]; !isInProgress {
			watch.dueAt += allowance
		}
	}
	watch.dueAt = min(watch.dueAt, now+crosslinkGraceTime) // Earlier speed does not excuse a later stall.
	m.crosslinkWatches[cell.Name] = watch
	if now >= watch.dueAt+longestAllowance {
		m.crosslinkRetryTimes[cell.Record.Platform] = now + crosslinkRetryDelay
	}
	for _, task := range crossing {
		if len(m.listBackplaneReceivers(now, task)) > 0 {
			_ = m.committer.CommitTasks(now, lifecycle.WithoutMove(task))
		}
	}
}

// computeAllowance returns the time that the task's move may take. It assumes the whole state, since a job may rewrite more than it has declared.
func (m *Manager) computeAllowance(now int64, task *ledgerpb.Task) int64 {
	byteCount := cmp.Or(ledger.GetResumePoint(task).GetContent().GetStateBytes(), ledger.GetCheckpointBytes(task.Spec))
	return slowLinkFactor * m.replicas.EstimateTransferTime(task.Cell, byteCount) * 100 / max(100/reservedLinkDivisor, m.estimateLinkPercent(now, task.Move))
}

// chooseBackplaneChain is chooseChain for a move that must avoid the crosslink or ends sooner without it, and
// otherwise returns false. The handoff is then a recovery point.
func (m *Manager) chooseBackplaneChain(now int64, object *ledgerpb.Object, task *ledgerpb.Task) bool {
	if !m.isFailing(task.Cell) {
		return false
	}
	receivers := m.listFasterReceivers(now, task, m.MeasurePipeline(now, task.Cell))
	if index := slices.Index(receivers, task.Move.Target); index >= 0 {
		receivers[0], receivers[index] = receivers[index], receivers[0]
	} else if len(receivers) == 0 || task.Move.Target != "" {
		return false
	}
	task.Move.Chain = receivers[:min(len(receivers), countNeighborCopies(task))]
	m.replicas.GrowForPoints(object, task)
	return true
}

// newReachCheck returns a function that reports whether the named cell is no target for the task's evacuation.
func (m *Manager) newReachCheck(now int64, task *ledgerpb.Task) func(cellName string) bool {
	receivers := m.listBackplaneReceivers(now, task)
	return func(cellName string) bool {
		return cellName == task.Cell || len(receivers) > 0 && !slices.Contains(receivers, cellName)
	}
}
