package replication

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// Periodic checkpoints are admitted by their mean rate over the job's duration:
// a full copy once, and a delta at each later checkpoint. A chain
// crosses one backplane for each replica, so the rate is charged once to the
// platform of each. A job whose share cannot carry even the first copy gets an
// interval beyond its end, which leaves the link to jobs that save more work per byte.
//
// A new job may take shareFactor/(n + shareDamping) of what is free in the shared pool,
// where n counts the charges already there. A lone job thus gets what it asks
// for, and a full platform converges on near-equal shares without replanning.
// A second pool, divided in proportion to power, guarantees every job a rate.
const (
	sharedPoolPercent     = 80
	guaranteedPoolPercent = 10
	// Jobs that take recovery points may be charged more. They omit their last copy, and can slow down again.
	// The rest is for results, and for copies that exceed their estimates.
	revocablePoolPercent = 95
	// The others slow down enough for the link to carry an overdue first copy within backlogIntervalCount of its job's intervals.
	backlogIntervalCount = 3
	// n equal charges fill shareFactor/(shareFactor + 1) of the pool.
	shareFactor  = 8
	shareDamping = 4 * shareFactor
	// The first copy may cost firstCopyFactor shares, since deltas are worth nothing without it.
	firstCopyFactor = 3
)

// periodicTraffic sums the charges on one or more backplanes.
type periodicTraffic struct {
	bytesPerSecond int64
	chargeCount    int64
	// dirtyBytes sums the deltas of the charged jobs.
	dirtyBytes int64
}

func (t *periodicTraffic) add(bytesPerSecond, dirtyBytes, sign int64) {
	t.dirtyBytes += sign * dirtyBytes
	t.bytesPerSecond += sign * bytesPerSecond
	t.chargeCount += sign
}

// computeShare returns the rate that one more charge may take from backplanes of the given total rate.
func (t periodicTraffic) computeShare(backplaneRate, backplaneCount, poolPercent int64) int64 {
	free := backplaneRate/100*poolPercent - t.bytesPerSecond
	return shareFactor * free / (t.chargeCount + shareDamping*backplaneCount)
}

// bandwidthCharge is what one object adds to the platforms' periodic traffic.
type bandwidthCharge struct {
	dirtyBytes int64
	savings    copySavings
	crossings  []crossing
}

// crossing is one passage of a job's periodic versions over a backplane.
type crossing struct {
	platform       *Platform
	bytesPerSecond int64
}

// updateBandwidthCharge recomputes the charge of the task and object with the given id.
func (m *Manager) updateBandwidthCharge(id uint64) {
	m.countCharge(m.bandwidthCharges[id], -1)
	task, object := m.state.Task(id), m.state.Object(id)
	if !ledger.IsStarted(task) || object == nil || lifecycle.ComputePeriodicRate(task, ledger.GetReplicationInterval(task)) == 0 {
		delete(m.bandwidthCharges, id)
		return
	}
	charge := bandwidthCharge{dirtyBytes: ledger.EstimateDeltaBytes(task), savings: measureCopySavings(task)}
	for _, replica := range object.Replicas {
		if rate := m.computeReplicaRate(task, replica); rate > 0 {
			charge.crossings = append(charge.crossings, crossing{m.FindPlatformOf(replica.Cell), rate})
		}
	}
	m.bandwidthCharges[id] = charge
	m.countCharge(charge, 1)
}

// computeReplicaRate returns the bytes per second that are charged to the replica's platform.
func (m *Manager) computeReplicaRate(task *ledgerpb.Task, replica *ledgerpb.Replica) int64 {
	spec, isOwn := task.Spec, replica.Cell == task.Cell
	switch {
	case replica.Retiring:
		return 0
	case task.Recovery.GetPartnerInterval() == 0, isOwn, replica.IsPartner && m.isRemote(task, replica.Cell):
		return lifecycle.ComputePeriodicRate(task, ledger.GetReplicationInterval(task)) + computeBacklogRate(task)
	case task.CheckpointInterval < spec.Duration:
		// Acknowledgements are rarer than the partner's copies, and send the whole state.
		return ledger.EstimateFullCopyBytes(task) * 1000 / task.CheckpointInterval
	case !replica.IsPartner && (replica.Verified || replica.Point != nil):
		// An earlier plan has sent a first copy, which stays charged so that changes of plan cannot overload the link.
		return ledger.EstimateFullCopyBytes(task) * 1000 / spec.Duration
	}
	return 0
}

// computeBacklogRate returns the further charge of a job whose first copy is overdue, as after the loss of a cell.
func computeBacklogRate(task *ledgerpb.Task) int64 {
	interval := task.Recovery.GetPartnerInterval()
	if interval == 0 || ledger.FindOffCellCheckpoint(task) != nil || ledger.GetResumePoint(task).GetWorkDone()/task.Spec.Power < interval {
		return 0
	}
	return ledger.EstimateFullCopyBytes(task) * 1000 / (backlogIntervalCount * interval)
}

func (m *Manager) countCharge(charge bandwidthCharge, sign int64) {
	m.copySavings.add(charge.savings, sign)
	for _, crossing := range charge.crossings {
		crossing.platform.traffic.add(crossing.bytesPerSecond, charge.dirtyBytes, sign)
		m.totalTraffic.add(crossing.bytesPerSecond, charge.dirtyBytes, sign)
	}
}

// computeShares returns the rates that one more job on cell may take from its own
// backplane, from another one, and from the guaranteed pool.
func (m *Manager) computeShares(spec *ledgerpb.Spec, cell *ledger.Cell, poolPercent int64) (localRate, remoteRate, guaranteedRate int64) {
	platform := m.platforms.find(cell.Record.Platform)
	backplaneRate := platform.GetBackplaneRate()
	localRate = platform.traffic.computeShare(backplaneRate, 1, poolPercent)
	remoteRate = localRate
	if otherCount := int64(len(m.platforms) - 1); otherCount > 0 {
		others := periodicTraffic{
			bytesPerSecond: m.totalTraffic.bytesPerSecond - platform.traffic.bytesPerSecond,
			chargeCount:    m.totalTraffic.chargeCount - platform.traffic.chargeCount,
		}
		remoteRate = others.computeShare(backplaneRate*otherCount, otherCount, poolPercent)
	}
	platformPower := max(spec.Power, cell.Record.Telemetry.GetRatedPower()*int64(len(platform.Cells)))
	return localRate, remoteRate, backplaneRate / 100 * guaranteedPoolPercent / ledger.RequiredCopies * spec.Power / platformPower
}

// chooseCheckpointInterval returns the shortest interval, not below the
// requested one, that the backplanes can afford for a job on cell.
func (m *Manager) chooseCheckpointInterval(task *ledgerpb.Task, cell *ledger.Cell) int64 {
	spec := task.Spec
	interval := lifecycle.GetDesiredInterval(spec)
	if spec.StateBytes == 0 {
		return interval
	}
	localRate, remoteRate, guaranteedRate := m.computeShares(spec, cell, sharedPoolPercent)
	rate := min(localRate, remoteRate)
	if ledger.EstimateFullCopyBytes(task)*1000/spec.Duration > max(firstCopyFactor*rate, guaranteedRate) {
		return max(interval, 2*spec.Duration)
	}
	// A single checkpoint is best taken half way.
	return max(interval, min(spec.Duration/2, ledger.EstimateDeltaBytes(task)*1000/max(rate, guaranteedRate, 1)))
}
