package core

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// level says where a periodic version is copied.
type level uint8

const (
	// levelAcknowledged: to all replicas, so that it commits the job's outputs.
	levelAcknowledged level = iota
	// levelPartner: to the partner replica, as a recovery point.
	levelPartner
	// levelLocal: nowhere. It is a recovery point on the job's own disk.
	levelLocal
)

// A cell sends one periodic version at a time of the jobs that take recovery points, and one more for each
// jobsPerTransfer jobs. The others take local points meanwhile, so no version ages in the link's queue.
const jobsPerTransfer = 40

// getPeriod returns the time between two periodic versions of the job, of any level.
func (j *job) getPeriod() int64 {
	if interval := j.task.Recovery.GetLocalInterval(); interval > 0 {
		return max(interval, ledger.MinCheckpointPeriod)
	}
	return ledger.GetCheckpointPeriod(j.task)
}

func (j *job) takesPoints() bool { return j.task.Recovery.GetLocalInterval() > 0 }

// chooseLevel returns the level of the job's next periodic version. It compares the job's
// work with what the ledger has saved, so a copy that fails or is lost is soon repeated.
func (c *Cell) chooseLevel(j *job) level {
	if !j.takesPoints() {
		return levelAcknowledged
	}
	chosen, record := levelLocal, c.findObject(j.id).getRecord()
	switch {
	case j.hasUncommittedRequest(), j.isCopyDue(j.task.Checkpoint, j.task.CheckpointInterval):
		chosen = levelAcknowledged
	case j.isCopyDue(ledger.FindOffCellCheckpoint(j.task), j.task.Recovery.PartnerInterval):
		chosen = levelPartner
	}
	if chosen == levelLocal || c.IsPlatformEvacuating() || c.countPeriodicTransfers() > len(c.jobs.all)/jobsPerTransfer || isAnyFetching(record, c.listReplicas(record, chosen)) {
		return levelLocal
	}
	return chosen
}

// isCopyDue reports whether the job has run for about interval since saved, which may
// be nil. A copy in the job's last half interval would save less than it costs.
func (j *job) isCopyDue(saved *ledgerpb.Checkpoint, interval int64) bool {
	power := j.task.Spec.Power
	unsavedTime, remainingTime := (j.workDone-saved.GetWorkDone())/power, (getRequestedWork(j.task)-j.workDone)/power
	isNearEnd := remainingTime > 0 && remainingTime < interval/2
	return interval > 0 && interval < 2*j.task.Spec.Duration && unsavedTime+j.getPeriod()/2 >= interval && !isNearEnd
}

// hasUncommittedRequest reports whether the instance has resumed from a point with outputs that its program asked to commit.
func (j *job) hasUncommittedRequest() bool {
	return j.task.Spec.Exec != nil && ledger.GetResumePoint(j.origin).GetOutputCount() > j.task.Checkpoint.GetOutputCount()
}

func (c *Cell) countPeriodicTransfers() (count int) {
	for _, j := range c.jobs.all {
		if pending := j.commit; pending != nil && pending.purpose == PurposePeriodic && pending.level != levelLocal {
			count++
		}
	}
	return count
}

// listReplicas returns the other cells to which a version of the given level is copied, in order.
func (c *Cell) listReplicas(record *ledgerpb.Object, chosen level) (cells []string) {
	for _, replica := range record.GetReplicas() {
		if !replica.Retiring && replica.Cell != c.config.Name && (chosen == levelAcknowledged || chosen == levelPartner && replica.IsPartner) {
			cells = append(cells, replica.Cell)
		}
	}
	return cells
}

// advancePoint takes the next step for the recovery point that the replica holds or fetches. It reports whether there was one.
func (c *Cell) advancePoint(o *object) bool {
	held, requested := o.replica.Point, o.replica.FetchingPoint
	switch {
	case requested != nil && !isSameContent(o.fetchedPoint, requested):
		o.markStored()
		c.startObjectOperation(o, &Operation{
			Kind: OperationFetch, Content: requested, IsPoint: true, Purpose: PurposeFetch,
			Cells: c.listHolders(o, func(replica *ledgerpb.Replica) bool { return isSameContent(replica.Point, requested) }),
		})
	case requested != nil:
		c.reportCopy(o, requested, true)
	case held == nil:
		return false
	case !isSameContent(o.point.content, held):
		c.startObjectOperation(o, &Operation{
			Kind: OperationCheck, Content: held, IsPoint: true, Retained: o.record.Content, Scrub: o.isSuspect, IsCounted: true,
		})
	case !o.point.isPresent:
		c.reportCopy(o, held, false)
	default:
		return false
	}
	return true
}

// isAnyFetching reports whether one of cells is already receiving the object from elsewhere.
func isAnyFetching(record *ledgerpb.Object, cells []string) bool {
	return slices.ContainsFunc(cells, func(name string) bool {
		replica := ledger.FindReplica(record, name)
		return replica.GetFetching() || replica.GetFetchingPoint() != nil
	})
}
