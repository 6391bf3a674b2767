package replication

import (
	"cmp"
	"math"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// A job that the backplanes cannot acknowledge as often as it desires takes recovery points, and
// copies some of its versions to a partner on its platform, to one on another, or to all replicas.
// Those levels cross one, two and three backplanes.
//
// Bandwidth has a price, in milliseconds of expected loss for each byte per millisecond, which rises
// as a backplane fills. Each job minimizes its expected loss plus the price of its traffic, so the
// marginal loss is equal among the jobs, and their total is least. For a level that gives Young's
// interval, sqrt(2 x price x dirty bytes). A job chooses again whenever it saves a version.
// journal/recovery-points.md has the measurements.

// The default mean times between failures of one cell or platform, in milliseconds.
const (
	DefaultCellResetMTBF    = 12 * 3_600_000
	DefaultCellLossMTBF     = 365 * 24 * 3_600_000
	DefaultPlatformLossMTBF = 15 * DefaultCellLossMTBF
)

const (
	// A local point is taken at most maxLocalSpeedup times as often as the job desires a checkpoint.
	maxLocalSpeedup = 2
	// Acknowledgements are preferred while their interval is at most maxAcknowledgedSlowdown times the desired one.
	maxAcknowledgedSlowdown = 2
	// A running job keeps an interval that is within 1/replanDivisor of the best one.
	replanDivisor = 8
)

// savePlan holds a job's intervals, in milliseconds. Those of the points are 0 if it takes none.
type savePlan struct {
	checkpointInterval, partnerInterval, localInterval int64
	isPartnerRemote                                    bool
}

// lossModel holds what a job's choice of level depends on. Times are milliseconds of run time.
type lossModel struct {
	stateBytes, dirtyBytes              float64
	desiredInterval, maxInterval        float64
	remainingTime, verificationInterval float64
	offCellAge, offPlatformAge          float64
	localPrice, remotePrice             float64
	hasLocalCopy, hasRemoteCopy         bool
	hasLocalPartner, hasOtherPlatform   bool
	// platformShare is the share of a cell's losses in which its whole platform is lost.
	platformShare float64
}

// PlanSaves sets the checkpoint interval and the intervals of the recovery points of task, a new record on cell.
func (m *Manager) PlanSaves(task *ledgerpb.Task, cell *ledger.Cell) {
	m.predictCopyRatio(task)
	applySavePlan(task, m.chooseSavePlan(task, cell))
}

// ReplanSaves is PlanSaves for task, the new record of an instance that has just saved a version.
// It issues a decision if the task loses an interval that its last one granted.
func (m *Manager) ReplanSaves(now int64, task *ledgerpb.Task) {
	if !m.mayTakePoints(task) {
		return
	}
	charge := m.bandwidthCharges[task.Id]
	m.countCharge(charge, -1)
	m.predictCopyRatio(task)
	plan := m.chooseSavePlan(task, m.state.Cell(task.Cell))
	m.countCharge(charge, 1)
	isClose := func(a, b int64) bool { return max(a-b, b-a) <= min(a, b)/replanDivisor }
	if isClose(plan.checkpointInterval, task.CheckpointInterval) && isClose(plan.partnerInterval, task.Recovery.GetPartnerInterval()) &&
		isClose(plan.localInterval, task.Recovery.GetLocalInterval()) && plan.isPartnerRemote == task.Recovery.GetIsPartnerRemote() {
		return
	}
	applySavePlan(task, plan)
	lifecycle.AnnounceLongerInterval(now, task)
}

func applySavePlan(task *ledgerpb.Task, plan savePlan) {
	task.CheckpointInterval = plan.checkpointInterval
	if plan.localInterval > 0 || task.Recovery != nil {
		recovery := lifecycle.EditRecovery(task)
		recovery.LocalInterval = plan.localInterval
		recovery.PartnerInterval, recovery.IsPartnerRemote = plan.partnerInterval, plan.isPartnerRemote
	}
}

// mayTakePoints reports whether the task's job has a state that its agent can save at any time.
func (m *Manager) mayTakePoints(task *ledgerpb.Task) bool {
	return task.Spec.StateBytes > 0 && ledger.CanSaveAtAnyTime(task)
}

func (m *Manager) chooseSavePlan(task *ledgerpb.Task, cell *ledger.Cell) savePlan {
	spec := task.Spec
	plan := savePlan{checkpointInterval: max(m.chooseCheckpointInterval(task, cell), m.computeVerificationInterval(task, cell))}
	if plan.checkpointInterval == lifecycle.GetDesiredInterval(spec) || !m.mayTakePoints(task) || !m.HasStorageForPoints(task, cell.Name) {
		return plan
	}
	plan = m.newLossModel(task, cell).chooseLevel()
	if plan.checkpointInterval > lifecycle.GetDesiredInterval(spec) {
		plan.localInterval = min(m.chooseLocalInterval(task, cell), cmp.Or(plan.partnerInterval, plan.checkpointInterval))
	}
	return plan
}

// chooseLocalInterval returns Young's interval for resets, or the requested interval if that is shorter.
// Until it is measured, a capture is assumed to pause the job for as long as a delta takes on the backplane.
func (m *Manager) chooseLocalInterval(task *ledgerpb.Task, cell *ledger.Cell) int64 {
	spec := task.Spec
	desired := lifecycle.GetDesiredInterval(spec)
	captureTime := cmp.Or(task.Recovery.GetPausedTime(), m.EstimateTransferTime(cell.Name, ledger.EstimateDeltaBytes(task)))
	optimum := math.Sqrt(2 * float64(captureTime) * float64(cmp.Or(m.state.Policy().CellResetMtbf, DefaultCellResetMTBF)))
	return max(int64(min(optimum, float64(cmp.Or(spec.CheckpointInterval, 2*spec.Duration)))), desired/maxLocalSpeedup)
}

func (m *Manager) newLossModel(task *ledgerpb.Task, cell *ledger.Cell) *lossModel {
	spec, policy, platform := task.Spec, m.state.Policy(), m.platforms.find(cell.Record.Platform)
	workDone := ledger.GetResumePoint(task).GetWorkDone()
	cellMTBF, platformMTBF := float64(cmp.Or(policy.CellLossMtbf, DefaultCellLossMTBF)), float64(cmp.Or(policy.PlatformLossMtbf, DefaultPlatformLossMTBF))
	model := &lossModel{
		stateBytes: float64(ledger.EstimateFullCopyBytes(task)), dirtyBytes: float64(ledger.EstimateDeltaBytes(task)),
		desiredInterval: float64(lifecycle.GetDesiredInterval(spec)), maxInterval: float64(max(2*spec.Duration, lifecycle.GetDesiredInterval(spec))),
		remainingTime:   float64(spec.Duration - workDone/spec.Power),
		offCellAge:      float64((workDone - ledger.FindOffCellCheckpoint(task).GetWorkDone()) / spec.Power),
		offPlatformAge:  float64((workDone - ledger.FindOffPlatformCheckpoint(task).GetWorkDone()) / spec.Power),
		hasLocalPartner: len(platform.Cells) > 1, hasOtherPlatform: len(m.platforms) > 1,
		verificationInterval: float64(m.computeVerificationInterval(task, cell)),
		platformShare:        cellMTBF / (cellMTBF + platformMTBF),
	}
	if model.remainingTime <= 0 { // The job overruns.
		model.remainingTime = float64(spec.Duration)
	}
	localRate, remoteRate, guaranteedRate := m.computeShares(spec, cell, revocablePoolPercent)
	model.localPrice = platform.traffic.computePrice(task, max(localRate, guaranteedRate))
	model.remotePrice = m.totalTraffic.computePrice(task, max(remoteRate, guaranteedRate))
	for _, saved := range append(slices.Clip(ledger.GetPoints(task)), task.Checkpoint) {
		for _, holder := range saved.GetHolders() {
			model.hasRemoteCopy = model.hasRemoteCopy || m.isRemote(task, holder)
			model.hasLocalCopy = model.hasLocalCopy || holder != task.Cell && !m.isRemote(task, holder)
		}
	}
	return model
}

// computePrice returns the price at which a job with the mean dirty bytes, those of task included, sends bytesPerSecond.
func (t periodicTraffic) computePrice(task *ledgerpb.Task, bytesPerSecond int64) float64 {
	// A job that rewrites nothing still pays for its first copy.
	meanBytes := float64(t.dirtyBytes+max(ledger.EstimateDeltaBytes(task), ledger.EstimateFullCopyBytes(task)/100)) / float64(t.chargeCount+1)
	rate := float64(max(1, bytesPerSecond)) / 1000
	return meanBytes / (2 * rate * rate)
}

// computeLoss returns the integral of the job's unsaved run time until its end, if
// it has run for age since its last copy and makes copyCount more, evenly spaced.
func (l *lossModel) computeLoss(age, copyCount float64) float64 {
	span := age + l.remainingTime
	if age > span/(copyCount+1) { // The first is overdue.
		return l.remainingTime * l.remainingTime / (2 * copyCount)
	}
	return (span*span/(copyCount+1) - age*age) / 2
}

// evaluateLevel returns the best interval of a level whose bytes cost price and that covers the given share of the
// losses, and its expected loss plus its cost. The interval is near Young's, is at least minInterval, and divides the time from the last copy to the job's end.
func (l *lossModel) evaluateLevel(price, coveredShare, minInterval float64, hasCopy bool) (interval, cost float64) {
	youngInterval := max(minInterval, math.Sqrt(2*price*l.dirtyBytes/coveredShare))
	span := min(l.offCellAge, youngInterval) + l.remainingTime
	minCopyCount, firstCopyBytes := 0.0, 0.0
	if !hasCopy {
		minCopyCount, firstCopyBytes = 1, max(0, l.stateBytes-l.dirtyBytes)
	}
	cost = math.Inf(1)
	for _, copyCount := range [...]float64{math.Floor(span/youngInterval) - 1, math.Floor(span / youngInterval)} {
		copyCount = max(copyCount, minCopyCount)
		if candidate := coveredShare*l.computeLoss(l.offCellAge, copyCount) + price*(firstCopyBytes+copyCount*l.dirtyBytes); candidate < cost {
			interval, cost = span/(copyCount+1), candidate
		}
	}
	if youngInterval == minInterval {
		return youngInterval, cost
	}
	return min(max(interval, minInterval), l.maxInterval), cost
}

// chooseLevel returns the plan with the least expected loss plus cost, without its local interval.
func (l *lossModel) chooseLevel() savePlan {
	never := int64(l.maxInterval)
	best, bestCost := savePlan{checkpointInterval: never}, math.Inf(1)
	platformLoss := l.platformShare * l.computeLoss(l.offPlatformAge, 0)
	if !l.hasLocalCopy && !l.hasRemoteCopy {
		bestCost = (1-l.platformShare)*l.computeLoss(l.offCellAge, 0) + platformLoss
	}
	consider := func(plan savePlan, cost float64) {
		if cost < bestCost {
			best, bestCost = plan, cost
		}
	}
	if l.hasLocalPartner {
		interval, cost := l.evaluateLevel(l.localPrice, 1-l.platformShare, l.desiredInterval, l.hasLocalCopy)
		consider(savePlan{checkpointInterval: never, partnerInterval: int64(interval)}, cost+platformLoss)
		// An occasional acknowledgement, of the whole state, also covers the loss of the platform.
		price := l.localPrice + l.remotePrice
		rareInterval := max(interval, l.verificationInterval, math.Sqrt(2*price*l.stateBytes/l.platformShare))
		if l.hasOtherPlatform && rareInterval < (l.offPlatformAge+l.remainingTime)/2 {
			consider(savePlan{checkpointInterval: int64(rareInterval), partnerInterval: int64(interval)},
				cost+(l.platformShare*rareInterval/2+price*l.stateBytes/rareInterval)*l.remainingTime)
		}
	}
	if l.hasOtherPlatform {
		interval, cost := l.evaluateLevel(l.localPrice+l.remotePrice, 1, l.desiredInterval, l.hasRemoteCopy)
		consider(savePlan{checkpointInterval: never, partnerInterval: int64(interval), isPartnerRemote: true}, cost)
	}
	interval, cost := l.evaluateLevel(l.localPrice+2*l.remotePrice, 1, max(l.desiredInterval, l.verificationInterval), l.hasRemoteCopy && l.offPlatformAge <= l.offCellAge)
	if interval <= maxAcknowledgedSlowdown*l.desiredInterval {
		// An acknowledgement also commits outputs and survives a second loss, which is worth half a desired interval.
		cost -= l.remainingTime * l.desiredInterval / 2
	}
	consider(savePlan{checkpointInterval: int64(interval)}, cost)
	return best
}
