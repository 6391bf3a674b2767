package migration

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
)

// The moves out of a platform form a pipeline, and admission to it is the only queue of moves. A source's
// disk and link serve them in order of attempt, so one job leaves after another. The later
// ones use the link while the earlier ones are captured or restored, or limited by a hot receiver.
const (
	minConcurrentMoves = 3
	// A move of which the target has most spends up to usualConcurrentMoves times longer on disks than on the link.
	usualConcurrentMoves = 16
	MaxConcurrentMoves   = 64
	// A full pipeline holds pipelineDuration milliseconds of link time, and its receivers have heat for fullLinkPercent of the link.
	pipelineDuration = 1_000
	fullLinkPercent  = 200
	// A copy ages while it waits for the link. So a job may rewrite at most one part in staleShareDivisor of its state meanwhile.
	staleShareDivisor = 32
)

// Pipeline summarizes the moves out of one platform.
type Pipeline struct {
	moveCount                int
	ByteCount, backplaneRate int64
	// Of ByteCount, crosslinkBytes leave the platform.
	crosslinkBytes, crosslinkRate int64
	// linkPercents holds the share of the link that each first receiver's chain has heat for, and linkPercent their sum.
	linkPercents map[string]int64
	linkPercent  int64
}

// MeasurePipeline returns the moves out of the platform of the named cell.
func (m *Manager) MeasurePipeline(now int64, cellName string) Pipeline {
	platform := m.replicas.FindPlatformOf(cellName)
	ids := platform.SenderIDs
	total := Pipeline{moveCount: len(ids), backplaneRate: platform.GetBackplaneRate(), crosslinkRate: platform.GetCrosslinkRate(now)}
	if len(ids) > 0 {
		total.linkPercents = make(map[string]int64, len(ids))
	}
	for _, id := range ids {
		task := m.state.Task(id)
		byteCount := m.EstimateMoveBytes(task)
		if total.ByteCount += byteCount; m.replicas.CrossesCrosslink(task) {
			total.crosslinkBytes += byteCount
		}
		if now < task.Move.StartedAt+task.Spec.StopGracePeriod && m.isSignalledForMaintenance(now, task) {
			total.moveCount--
		}
		receiver, percent := task.Move.Chain[0], m.estimateLinkPercent(now, task.Move)
		// A receiver that is short of heat divides its rate among its moves.
		if _, isCounted := total.linkPercents[receiver]; !isCounted || percent == 100 {
			total.linkPercents[receiver] = percent
			total.linkPercent += percent
		}
	}
	return total
}

// isSignalledForMaintenance reports whether a move of the task has a grace period in a maintenance drain. The lead of
// that drain allows for one grace period and the wire time of all jobs, so such a move neither waits for a slot nor holds one meanwhile.
func (m *Manager) isSignalledForMaintenance(now int64, task *ledgerpb.Task) bool {
	return lifecycle.GetGracePeriod(now, task) > 0 && m.state.Cell(task.Cell).Record.DrainsForMaintenance && !m.isFailing(task.Cell)
}

// estimateLinkPercent returns the share of the link at which the chain's hottest member can receive.
func (m *Manager) estimateLinkPercent(now int64, move *ledgerpb.Move) int64 {
	percent := int64(100)
	for _, name := range move.Chain {
		cell := m.state.Cell(name)
		freeHeat := cell.Timeline.At(now).Free().Heat
		if name == move.Target {
			freeHeat += move.TransferHeat
		}
		percent = min(percent, 100*(freeHeat+1)/(cell.Record.Telemetry.GetTransferHeat()+1))
	}
	return percent
}

// isSaturated reports whether the named cell receives a move, and lacks the heat for the link's rate.
func (p Pipeline) isSaturated(cellName string) bool {
	percent, isReceiving := p.linkPercents[cellName]
	return isReceiving && percent < 100
}

// IsFullFor reports whether a move of task is better begun later: it would only wait for the link, or its copy would age meanwhile.
func (p Pipeline) IsFullFor(task *ledgerpb.Task) bool {
	if p.moveCount < minConcurrentMoves || p.linkPercent < fullLinkPercent {
		return p.moveCount >= MaxConcurrentMoves
	}
	waitTime := p.ByteCount * 1000 / p.backplaneRate
	return p.moveCount >= MaxConcurrentMoves || p.moveCount >= usualConcurrentMoves && waitTime >= pipelineDuration || replication.EstimateDirtyShare(task, waitTime)*staleShareDivisor > 1
}

// EstimateMoveBytes is [replication.EstimateMoveBytes], or the whole state if no holder of a version could take the job.
func (m *Manager) EstimateMoveBytes(task *ledgerpb.Task) int64 {
	if len(task.Move.GetChain()) == 0 && m.cellsLackingHolder[task.Id] != "" {
		return ledger.EstimateStateBytes(task)
	}
	return replication.EstimateMoveBytes(m.state, task)
}
