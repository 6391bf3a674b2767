package replication

import (
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// Durations, in milliseconds.
const (
	// penaltyDuration is for how long a cell that failed a transfer is the last choice for a copy.
	penaltyDuration = 30_000
)

const (
	// maxSmallObjectBytes is the size up to which connecting to a holder costs about as much CPU time as sending to it.
	maxSmallObjectBytes = 2 << 20
	// An object that takes over maxSmallObjectLinkTime milliseconds of a backplane is not small at any size.
	maxSmallObjectLinkTime = 200
)

// editObject returns a mutable copy of the task's object, or a new one.
func (m *Manager) editObject(now int64, task *ledgerpb.Task) *ledgerpb.Object {
	if object := m.state.Object(task.Id); object != nil {
		return proto.CloneOf(object)
	}
	return &ledgerpb.Object{Id: task.Id, Tenant: task.Tenant, ReservedBytes: ledger.ComputeReservedBytes(task.Spec), CreatedAt: now}
}

// CanRestore reports whether cell can take the data of a new instance of the task now, if it has the storage.
func (m *Manager) CanRestore(now int64, task *ledgerpb.Task, cell *ledger.Cell) bool {
	if !ledger.NeedsObject(task.Spec) || task.Cell == cell.Name && ledger.IsStarted(task) {
		return true
	}
	if m.isBlockedByIsolation(now, task, cell) {
		return false
	}
	object := m.state.Object(task.Id)
	if points := ledger.GetPoints(task); len(points) > 0 && !ledger.IsStarted(task) {
		return !m.state.IsReconciling() && m.isPointAvailable(object, points[len(points)-1])
	}
	return !m.state.IsReconciling() && (!ledger.HasData(object.GetContent()) || m.hasConnectedHolder(object))
}

// hasSufficientHolders reports whether source and the durable cells that isUsable accepts could make a version durable.
func (m *Manager) hasSufficientHolders(source *ledger.Cell, isUsable func(*ledger.Cell) bool) bool {
	holders := []string{source.Name}
	for _, platform := range m.platforms {
		count := 0
		for _, other := range platform.Cells {
			if count < ledger.RequiredCopies-1 && other != source && ledger.IsDurable(other.Record) && isUsable(other) {
				holders, count = append(holders, other.Record.Name), count+1
			}
		}
		if m.state.AreSufficientHolders(holders, source.Name) {
			return true
		}
	}
	return false
}

func (m *Manager) hasConnectedHolder(object *ledgerpb.Object) bool {
	return slices.ContainsFunc(object.Replicas, func(replica *ledgerpb.Replica) bool {
		return m.state.HasCopy(replica) && lifecycle.IsConnected(m.state, replica.Cell)
	})
}

// cannotReceive reports whether a transfer to the cell would stall, or nearly so: it is quarantined, has no sensor, or lacks heat.
func cannotReceive(now int64, cell *ledger.Cell) bool {
	return ledger.IsQuarantined(cell.Record) || cell.Record.Agent.GetSensorLost() || lacksHeat(now, cell)
}

// CanTakeCopy reports whether the cell may be designated as a holder.
func CanTakeCopy(now int64, cell *ledger.Cell) bool {
	return ledger.IsSchedulable(cell.Record) && !cannotReceive(now, cell)
}

// DesignateReplica makes the cell an active replica of object, a mutable record, in the next transaction.
func (m *Manager) DesignateReplica(object *ledgerpb.Object, cell *ledgerpb.Cell) *ledgerpb.Replica {
	replica := ledger.FindReplica(object, cell.Name)
	if replica == nil {
		replica = &ledgerpb.Replica{Cell: cell.Name}
		object.Replicas = append(object.Replicas, replica)
	}
	if replica.Grant == 0 || replica.Incarnation != cell.Incarnation {
		replica.Grant, replica.Incarnation = m.state.Sequence()+1, cell.Incarnation
		replica.HadCopy = mayHoldCopy(replica)
		replica.Verified, replica.Fetching = false, false
		replica.Point, replica.FetchingPoint = nil, nil
	}
	replica.Retiring, replica.IsGround = false, ledger.IsGround(cell)
	return replica
}

// ChooseHolder returns the best cell to add to holders, or nil. task may be nil.
//
// The second holder goes on another platform than the first, and the third
// beside the second, so a chain crosses three backplanes, and the first
// holder's only once. A job that is pinned to the first holder's platform
// keeps a copy there instead, as a target for its evacuation. So does one with a partner there.
// That copy crosses the first holder's backplane again, so a pinned job gets it only while that is idle.
func (m *Manager) ChooseHolder(now int64, object *ledgerpb.Object, task *ledgerpb.Task, holders []string) *ledger.Cell {
	var best *ledger.Cell
	bestCost := 0
	platformCount := uint64(len(m.platforms))
	offset := m.hashPlacement(object, task, holders)
	firstIndex := m.chooseFirstPlatform(offset, holders)
	for index := range platformCount {
		platform := m.platforms[(firstIndex+index)%platformCount]
		cost := m.computePlatformCost(now, platform, task, holders) + m.computeGroundCost(now, platform, holders) + m.computeLoadCost(now, platform, task, holders, offset)
		if best != nil && cost >= bestCost || object.HomePlatform != "" && platform.Name != object.HomePlatform {
			continue
		}
		for cellIndex := range uint64(len(platform.Cells)) {
			cell := platform.Cells[(offset/platformCount+cellIndex)%uint64(len(platform.Cells))]
			name := cell.Record.Name
			if !CanTakeCopy(now, cell) || slices.Contains(holders, name) {
				continue
			}
			canStore, hasConflict := checkReplicaStorage(now, cell, object, task)
			if !canStore {
				continue
			}
			cellCost := cost + costPenalized*int(min(max(0, m.penalizedUntil[name]-now), penaltyDuration))
			if hasConflict {
				cellCost += costPenalized
			}
			if best == nil || cellCost < bestCost {
				best, bestCost = cell, cellCost
			}
			if cellCost == cost {
				break
			}
		}
		if best != nil && bestCost == 0 {
			break
		}
	}
	return best
}

// chooseFirstPlatform returns the index at which the search for a holder begins,
// which is usually where it ends. Second holders are uniform over the other platforms.
func (m *Manager) chooseFirstPlatform(hash uint64, holders []string) uint64 {
	if len(holders) == 0 || len(m.platforms) == 1 {
		return hash
	}
	index, _ := m.platforms.search(m.state.Cell(holders[len(holders)-1]).Record.Platform)
	if len(holders) > 1 && m.FindPlatformOf(holders[0]) != m.platforms[index] {
		return uint64(index)
	}
	// The high bits of a Fibonacci hash spread even a few consecutive ids evenly.
	return uint64(index) + 1 + hash*uint64(len(m.platforms)-1)>>32
}

// Costs of a holder, in ascending order of severity.
const (
	// costLinkLoad counts up to 2*maxLoadSteps+1 times.
	costLinkLoad           = 1
	costSuboptimalPlatform = 64 << iota
	costEvacuatingPlatform
	costGroundLink
	// costPenalized counts for each millisecond of penalty that is left. When every cell has
	// one, they are thus tried in turn, and a faulty cell cannot keep out one that was blamed with it.
	costPenalized
	costIsolatedPlatform = costPenalized * (penaltyDuration + 2)
	costNoDiversity      = 4 * costIsolatedPlatform
)

func (m *Manager) computePlatformCost(now int64, platform *Platform, task *ledgerpb.Task, holders []string) int {
	cost := 0
	if m.evacuatingCellCount > 0 && slices.ContainsFunc(platform.Cells, HasJobsToEvacuate) {
		cost += costEvacuatingPlatform
	}
	if len(holders) == 0 {
		return cost + computeCrosslinkCost(now, nil, platform)
	}
	if sender := m.FindPlatformOf(holders[0]); sender != platform {
		cost += computeCrosslinkCost(now, sender.Cells[0].GetLinkPlan().GetCrosslink(), platform)
	}
	first, last := m.state.Cell(holders[0]).Record.Platform, m.state.Cell(holders[len(holders)-1]).Record.Platform
	pinned := task.GetSpec().GetPlatforms()
	var isPreferred bool
	switch {
	case len(holders) == 1 && task.GetRecovery().GetPartnerInterval() > 0:
		isPreferred = (platform.Name != first) == task.Recovery.IsPartnerRemote
	case len(holders) == 1 && len(pinned) == 1 && findRoute(now, m.FindPlatformOf(holders[0]), nil).utilization < idleLoad:
		isPreferred = platform.Name == pinned[0]
	case len(holders) == 1:
		isPreferred = platform.Name != first && (len(pinned) <= 1 || slices.Contains(pinned, platform.Name))
	case first == last && platform.Name == first:
		return cost + costNoDiversity
	default:
		isPreferred = first == last || platform.Name == last
	}
	if !isPreferred {
		cost += costSuboptimalPlatform
	}
	return cost
}

// HasJobsToEvacuate reports whether jobs must leave the cell.
func HasJobsToEvacuate(cell *ledger.Cell) bool {
	return cell.JobCount > 0 && ledger.MustMoveJobs(cell.Record)
}

// hashPlacement returns the number that selects an object's holders. Large objects
// are spread over the fleet. The small ones of a cell all get the same holders, so
// that their transfers find an open connection. A job that needs recovery points is not small for its backplane,
// and its evacuation needs a partner with the capacity to run it. The other
// producers of one consumer all get the same holders, on which that then runs. task may be nil.
func (m *Manager) hashPlacement(object *ledgerpb.Object, task *ledgerpb.Task, holders []string) uint64 {
	if task.GetRecovery().GetLocalInterval() == 0 && task.GetSpec().GetPipeline() != nil {
		if consumerID := m.planner.FindConsumerID(task.Id); consumerID != 0 {
			return HashID(consumerID)
		}
	}
	if task.GetRecovery().GetLocalInterval() > 0 || object.ReservedBytes > maxSmallObjectBytes || len(holders) == 0 || m.EstimateTransferTime(holders[0], object.ReservedBytes) > maxSmallObjectLinkTime {
		return HashID(object.Id)
	}
	return HashID(xxhash.Sum64String(holders[0]))
}

// HashID spreads consecutive ids uniformly, by Fibonacci hashing.
func HashID(id uint64) uint64 { return (id * 0x9e3779b97f4a7c15) >> 32 }
