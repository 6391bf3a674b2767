package replication

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// A copy between two platforms crosses both crosslinks, so its failure says little about either cell. A platform is
// isolated once its copies to or from two others have failed, until one succeeds or isolationDuration passes without a failure.

// isolationDuration is in milliseconds. It exceeds the time in which a chain of dials times out.
const isolationDuration = 60_000

// crosslinkHealth is what the failed copies of one term of leadership show of a platform's crosslink.
type crosslinkHealth struct {
	// lastPeer is the other platform of the failure at failedAt.
	lastPeer                *Platform
	failedAt, isolatedUntil int64
}

func (h *crosslinkHealth) recordFailure(now int64, peer *Platform) {
	if now < h.isolatedUntil || h.lastPeer != nil && h.lastPeer != peer && now < h.failedAt+isolationDuration {
		h.isolatedUntil = now + isolationDuration
	}
	h.lastPeer, h.failedAt = peer, now
}

// IsIsolated reports whether the platform's crosslink is down, by its failed copies or by its plan.
func (d *Platform) IsIsolated(now int64) bool {
	return now < d.crosslink.isolatedUntil || d.plansCrosslinkGap(now)
}

func (d *Platform) plansCrosslinkGap(at int64) bool {
	return ledger.FindLinkRate(d.Cells[0].GetLinkPlan().GetCrosslink(), at) == 0
}

// maxContactSearchCount bounds the contacts of a sender in which computeCrosslinkCost looks for one of the receiver.
const maxContactSearchCount = 8

// computeCrosslinkCost returns the cost of a holder on receiver, for a sender whose crosslink has the plan senderSteps. It is 0 if the
// receiver's crosslink is up as soon as the sender's is, and highest if the two have no contact in common.
func computeCrosslinkCost(now int64, senderSteps []*ledgerpb.LinkStep, receiver *Platform) int {
	receiverSteps, at := receiver.Cells[0].GetLinkPlan().GetCrosslink(), ledger.FindNextContact(senderSteps, now)
	if at == timeline.Forever {
		senderSteps, at = nil, now
	}
	if ledger.FindLinkRate(receiverSteps, at) > 0 && now >= receiver.crosslink.isolatedUntil {
		return 0
	}
	for range maxContactSearchCount {
		if at = ledger.FindNextContact(receiverSteps, at); at == timeline.Forever {
			break
		}
		if ledger.FindLinkRate(senderSteps, at) > 0 {
			return costIsolatedPlatform
		}
		if at = ledger.FindNextContact(senderSteps, at); at == timeline.Forever {
			break
		}
	}
	return 2 * costIsolatedPlatform
}

// recordLinkFailure counts a failed copy between the named cells against the crosslinks that it needs, unless one is known to be down.
func (m *Manager) recordLinkFailure(now int64, senderCell, receiverCell string) {
	sender, receiver := m.FindPlatformOf(senderCell), m.FindPlatformOf(receiverCell)
	if sender == nil || receiver == nil || sender == receiver || sender.IsGround() || receiver.IsGround() {
		return
	}
	if sender.IsIsolated(now) || !receiver.IsIsolated(now) {
		sender.crosslink.recordFailure(now, receiver)
	}
	if !sender.IsIsolated(now) {
		receiver.crosslink.recordFailure(now, sender)
	}
}

// recordLinkSuccess clears the failures of the crosslinks that have carried one version to holders.
func (m *Manager) recordLinkSuccess(holders []string) {
	first := m.FindPlatformOf(holders[0])
	for _, name := range holders[1:] {
		if platform := m.FindPlatformOf(name); platform != first && !ledger.IsGround(m.state.Cell(name).Record) && !ledger.IsGround(m.state.Cell(holders[0]).Record) {
			platform.crosslink, first.crosslink = crosslinkHealth{}, crosslinkHealth{}
		}
	}
}

// lacksInput reports whether one of the task's first inputs has copies, none of which the cells of platform can fetch. isCutOff says whose crosslink is down.
func (m *Manager) lacksInput(task *ledgerpb.Task, platform *Platform, isCutOff func(*Platform) bool) bool {
	inputs := task.Spec.Inputs
	return slices.ContainsFunc(inputs[:min(len(inputs), maxLocatedInputCount)], func(input *ledgerpb.Input) bool {
		replicas := m.findInputObject(task.Tenant, input).GetReplicas()
		return slices.ContainsFunc(replicas, m.state.HasCopy) && !slices.ContainsFunc(replicas, func(replica *ledgerpb.Replica) bool {
			if !m.state.HasCopy(replica) {
				return false
			}
			holder := m.FindPlatformOf(replica.Cell)
			// A task that has started during a gap may still be waiting for the input.
			isCached := func(location inputLocation) bool {
				return m.FindPlatformOf(location.cell) == platform && !platform.plansCrosslinkGap(location.readyAt) && !holder.plansCrosslinkGap(location.readyAt)
			}
			return holder == platform || replica.IsGround || !isCutOff(platform) && !isCutOff(holder) ||
				slices.ContainsFunc(m.inputLocations.findLocations(task.Tenant, input), isCached)
		})
	})
}

// isBlockedByIsolation reports whether a new instance of the task should avoid cell, whose platform could not fetch or not deliver its data.
// It may still move within that platform, and start there if no platform that it allows is better off.
func (m *Manager) isBlockedByIsolation(now int64, task *ledgerpb.Task, cell *ledger.Cell) bool {
	platform, spec := m.platforms.find(cell.Record.Platform), task.Spec
	isAllowed := func(other *Platform) bool {
		return !other.IsGround() && (len(spec.Platforms) == 0 || slices.Contains(spec.Platforms, other.Name))
	}
	// A job with state goes where that can go. Only the inputs decide where another begins.
	if len(spec.Inputs) > 0 && !ledger.IsStarted(task) && !ledger.HasData(ledger.GetResumePoint(task).GetContent()) {
		returnsTooLate := func(other *Platform) bool {
			return ledger.FindNextContact(other.Cells[0].GetLinkPlan().GetCrosslink(), now) > max(now, spec.Deadline-spec.Duration)
		}
		if m.lacksInput(task, platform, returnsTooLate) {
			return slices.ContainsFunc(m.platforms, func(other *Platform) bool { return isAllowed(other) && !m.lacksInput(task, other, returnsTooLate) })
		}
		isIsolated := func(other *Platform) bool { return other.IsIsolated(now) }
		isBetterOff := func(other *Platform) bool {
			return !isIsolated(other) && isAllowed(other) && !m.lacksInput(task, other, isIsolated)
		}
		if isIsolated(platform) && !m.lacksInput(task, platform, isIsolated) && !slices.ContainsFunc(m.platforms, isBetterOff) {
			return false
		}
	}
	if !platform.IsIsolated(now) || ledger.IsStarted(task) && m.FindPlatformOf(task.Cell) == platform {
		return false
	}
	fetchesData := len(spec.Inputs) > 0 || ledger.HasData(ledger.GetResumePoint(task).GetContent())
	if contact := ledger.FindNextContact(cell.GetLinkPlan().GetCrosslink(), now); !fetchesData && now < contact && contact < task.Spec.Deadline {
		return false // Its result waits for the planned contact.
	}
	isInReach := func(name string) bool {
		holder := m.FindPlatformOf(name)
		return holder == platform || holder != nil && holder.IsGround()
	}
	resumePoint := ledger.GetResumePoint(task)
	holdsPoint := slices.ContainsFunc(resumePoint.GetHolders(), isInReach)
	if holdsPoint && len(ledger.GetPoints(task)) > 0 || (holdsPoint || !ledger.HasData(resumePoint.GetContent())) && m.hasUsableGroundCell(now) {
		return false
	}
	return slices.ContainsFunc(m.platforms, func(other *Platform) bool { return !other.IsIsolated(now) && isAllowed(other) })
}

// designateNeighbor gives object, a mutable record, a replica beside the instance of task, unless it has one. That
// copy needs no crosslink, and its outcome tells a fault of the cell from one of the link.
func (m *Manager) designateNeighbor(now int64, object *ledgerpb.Object, task *ledgerpb.Task) {
	holders := listActiveReplicas(object, task.Cell)
	if slices.ContainsFunc(holders[1:], func(name string) bool { return !m.isRemote(task, name) }) {
		return
	}
	if neighbors := m.ListNeighborHolders(now, object, task); len(neighbors) > 0 {
		m.DesignateReplica(object, m.state.Cell(neighbors[0]).Record)
	}
}

// ListNeighborHolders returns the other cells on the task's platform that can receive a copy of object, its replicas first.
func (m *Manager) ListNeighborHolders(now int64, object *ledgerpb.Object, task *ledgerpb.Task) (names []string) {
	cells := m.FindPlatformOf(task.Cell).Cells
	for index := range uint64(len(cells)) {
		cell := cells[(HashID(task.Id)+index)%uint64(len(cells))]
		canStore, _ := checkReplicaStorage(now, cell, object, task)
		switch {
		case cell.Name == task.Cell || !canStore || !CanTakeCopy(now, cell) || m.IsPenalized(now, cell.Name):
		case ledger.FindReplica(object, cell.Name) != nil:
			names = slices.Insert(names, 0, cell.Name)
		default:
			names = append(names, cell.Name)
		}
	}
	return names
}

// CrossesCrosslink reports whether the move of the task sends its state to another platform.
func (m *Manager) CrossesCrosslink(task *ledgerpb.Task) bool {
	return slices.ContainsFunc(task.Move.GetChain(), func(name string) bool { return m.isRemote(task, name) })
}

// receivesOverBackplane reports whether the replica gets the state of task, which may be nil, from a failing cell and
// without a crosslink. The move would wait for a fetch of the checkpoint, whose holders may be out of reach.
func (m *Manager) receivesOverBackplane(task *ledgerpb.Task, replica *ledgerpb.Replica) bool {
	return slices.Contains(task.GetMove().GetChain(), replica.Cell) && m.state.Cell(task.Cell).Record.Telemetry.GetDegraded() && !m.CrossesCrosslink(task)
}
