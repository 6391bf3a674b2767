package core

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// claimRetryDelay separates two reports of a claim.
const claimRetryDelay = 500

// claim continues a dispatched job under a granted epoch; see ledger.GetGrantedEpoch. The job follows the record that the ledger
// will have if it adopts the claim, and reports nothing else until then. The claim is durable before its instance starts, so a
// grant is used once. A rolled-back disk may use it again, but a registration fences every epoch that another process has claimed.
type claim struct {
	*ledgerpb.Claim
	// mayRun is unset for a release, and for the claim of an earlier process.
	mayRun bool
	// offered is the source's record in a handoff, on both of its cells. The source clears it once the partner has answered.
	offered *ledgerpb.Task
	// needsInquiry is set for a claim after a reset, until the partner has answered whether it has the job, or has failed to.
	needsInquiry bool

	isSaved, isDecided bool
	retry              backoff
	reportNumber       uint64
	reportAt           int64
}

// getRecord returns the durable part of the claim, which may be nil.
func (cl *claim) getRecord() *ledgerpb.Claim {
	if cl == nil {
		return nil
	}
	return cl.Claim
}

// HasClaim reports whether the cell continues the task's job, or has released it, and the ledger does not show that yet.
func (c *Cell) HasClaim(taskID uint64) bool {
	j := c.findJob(taskID)
	return j != nil && j.claim != nil
}

func (c *Cell) setRecord(j *job, record *ledgerpb.Task) {
	j.record = record
	c.deriveTask(j)
}

// deriveTask sets the record that the job follows: that of the schedule, with what the cell has decided by itself.
func (c *Cell) deriveTask(j *job) {
	j.task = j.record
	switch cl := j.claim; {
	case cl != nil && cl.mayRun && cmp.Or(cl.offered, j.record) != nil:
		j.task = c.deriveClaimedTask(cmp.Or(cl.offered, j.record), cl.Claim)
	case j.handoff != nil && j.record != nil:
		j.task = ledger.CopyMessage(j.record)
		j.task.Move = j.handoff
	}
}

// deriveClaimedTask returns the record that follows dispatched if the ledger adopts claimed.
func (c *Cell) deriveClaimedTask(dispatched *ledgerpb.Task, claimed *ledgerpb.Claim) *ledgerpb.Task {
	task := ledger.CopyMessage(dispatched)
	if task.Cell != c.config.Name {
		task.Cell, task.Reservation, task.Lease = c.config.Name, nil, nil
	}
	task.Epoch, task.Move = claimed.Epoch, nil
	task.Dispatch = &ledgerpb.Dispatch{Epoch: claimed.Epoch, Start: dispatched.Dispatch.GetStart()}
	if point := claimed.ResumePoint.GetCheckpoint(); ledger.CompareVersions(point.GetContent(), ledger.GetLastVersion(dispatched)) > 0 {
		task.Recovery = ledger.CopyMessage(task.Recovery)
		task.Recovery.Points, task.Recovery.LastVersion = append(slices.Clip(task.Recovery.Points), point), point.Content
	}
	return task
}

// chooseBaseSequence returns the sequence after which a new instance, which restores content, numbers its versions.
// Holders never replace a version, and a rolled-back disk may have used a granted epoch before. So an instance under
// a claim begins at its task's age in milliseconds, which exceeds every sequence of that earlier use.
func (c *Cell) chooseBaseSequence(j *job, content *ledgerpb.Content) uint64 {
	if j.claim == nil {
		return content.GetSequence()
	}
	return max(content.GetSequence(), uint64(max(0, c.getLedgerTime()-j.task.SubmittedAt)))
}

// releaseLostInstance answers Dispatch.AwaitsPartner with a release, unless the job has a claim or an exit of that epoch. It reports
// whether it has. An earlier process may have started the epoch, so this one must not. The ledger's record makes the release durable.
func (c *Cell) releaseLostInstance(j *job) bool {
	if j.claim != nil || !c.isOwner(j) || !ledger.GetDispatch(j.task).GetAwaitsPartner() || j.phase == phaseExited && c.isCurrent(j) {
		return false
	}
	j.claim = newLostRelease(&ledgerpb.Instance{TaskId: j.id, Epoch: j.task.Epoch})
	c.advanceClaim(j)
	return true
}

// newLostRelease returns the release of a dispatched instance that this process does not have.
func newLostRelease(dispatched *ledgerpb.Instance) *claim {
	return &claim{Claim: &ledgerpb.Claim{Dispatched: dispatched}, isSaved: true}
}

// startInquiry asks the partner whether it has the job, unless an operation is in progress. A disk that was
// rolled back has lost the release of a handoff, and only one of two instances could keep its work.
func (c *Cell) startInquiry(j *job) {
	if j.operation == nil {
		c.startJobOperation(j, &Operation{Kind: OperationOffer, Task: j.record, Claim: j.claim.Claim, Offer: &ledgerpb.HandoffOffer{Inquiry: j.claim.Dispatched}})
	}
}

// completeInquiry replaces the job's claim with a release if its partner has the job. The planner decides a claim that was reported meanwhile.
func (c *Cell) completeInquiry(j *job, hasPartnerJob bool) {
	if j.claim.needsInquiry = false; hasPartnerJob && j.claim.reportNumber == 0 {
		j.claim = newLostRelease(j.claim.Dispatched)
		c.removeInstance(j)
		c.deriveTask(j)
	}
}

// advanceClaim takes the next step of the job's claim. It returns false if the job has nothing else to do until the claim is decided.
func (c *Cell) advanceClaim(j *job) bool {
	cl, record := j.claim, j.record
	hasClaimedEpoch := record != nil && record.Cell == c.config.Name && record.Epoch == cl.Epoch
	isObsolete := record.GetEpoch() > cl.Dispatched.Epoch || record == nil && cl.mayRun && cl.offered == nil
	switch {
	case c.isSynchronized && hasClaimedEpoch && !j.isClaimLost():
		c.completeAdoption(j)
		return true
	case c.isSynchronized && !hasClaimedEpoch && (cl.isDecided || isObsolete):
		if c.hasCollectableResult(j) {
			c.endClaim(j)
			c.saveJobRecord(j)
			return true
		}
		// The planner takes the points of a claim that has had to wait only now, and the job may have saved another since its last report.
		report := j.describeClaim()
		if cl.reportNumber != 0 && (!cl.isDecided && !c.contact.isPending || report.LastPoint != nil) {
			c.sendReport(&ledgerpb.Report{Kind: &ledgerpb.Report_Claim{Claim: report}})
		}
		if c.contact.isPending && report.LastPoint != nil { // The session may end before either report arrives.
			c.contact.points = append(c.contact.points, report.LastPoint)
		}
		c.discardClaim(j)
		return true
	case cl.HasResult && cl.reportNumber == 0 && (j.exit.GetInterrupted() || c.lacksObjectForResult(j)):
		// The source may still deliver the result that this cell could not store.
		// A reported claim may have been adopted, and so remains until it is decided.
		c.discardClaim(j)
		return true
	case cl.HasResult && j.phase == phaseExited && !j.commit.isCaptured:
		return true
	case !cl.isSaved && cl.offered != nil:
		c.saveClaim(j)
	case cl.Epoch == 0:
		if j.phase != phaseAbsent { // Only if the cell is back after another process has replaced it.
			c.removeInstance(j)
		}
		c.advanceRelease(j)
	}
	if c.isSynchronized && !c.contact.isPending && c.isDue(j, cl.reportAt) {
		delete(c.reporters, cl.reportNumber)
		cl.reportNumber, cl.reportAt = c.sendReport(&ledgerpb.Report{Kind: &ledgerpb.Report_Claim{Claim: j.describeClaim()}}), Never
		c.reporters[cl.reportNumber] = j
	}
	return cl.mayRun
}

// hasCollectableResult reports whether the job has exited by itself, and the ledger can verify what its result continues. That of release 0.4.0 has no ancestry.
func (c *Cell) hasCollectableResult(j *job) bool {
	return c.holdsResult(j) && (j.origin != nil || j.commit.ancestry != nil || !ledger.HasData(j.commit.content))
}

// isClaimLost reports whether the job has a claim without an instance, and will not start one.
func (j *job) isClaimLost() bool { return !j.claim.mayRun && j.phase != phaseExited }

// describeClaim returns the report of the job's claim, which the caller sends.
func (j *job) describeClaim() *ledgerpb.ClaimReport {
	cl := j.claim
	report := &ledgerpb.ClaimReport{Claim: cl.Claim, HasJobEnded: j.phase == phaseExited && !j.isLive() || j.hasEnded, IsLost: j.isClaimLost(), HasSucceeded: j.holdsSuccess()}
	if report.HasLogs = j.phase >= phaseRunning && j.origin.GetSpec().GetExec() != nil && !cl.HasResult; j.exit.GetIsTimedOut() {
		report.Timeout = &ledgerpb.ExitReport{IsTimedOut: true, ExitedAt: j.exit.ExitedAt, WorkDone: j.exit.WorkDone}
	}
	if !report.HasSucceeded {
		report.LastPoint = j.findSavedPoint(cl.Epoch)
		if cl.Epoch == 0 && cl.ResumePoint == nil {
			report.LastPoint = j.findSavedPoint(cl.Dispatched.Epoch)
		}
		j.keepReportedPoint(report.LastPoint.GetCheckpoint().GetContent())
	}
	report.WorkDone = max(j.workDone, j.exit.GetWorkDone(), report.LastPoint.GetCheckpoint().GetWorkDone(), cl.ResumePoint.GetCheckpoint().GetWorkDone())
	return report
}

// lacksObjectForResult reports whether the job's result has yet to be stored, and the schedule no longer has its object.
func (c *Cell) lacksObjectForResult(j *job) bool {
	return j.phase == phaseExited && !j.commit.isCaptured && c.isSynchronized && c.findObject(j.id).getRecord() == nil
}

// completeClaimReport records the planner's answer to the job's claim. An unanswered report is repeated only in the next session.
func (c *Cell) completeClaimReport(j *job, refusal ledgerpb.Refusal) {
	j.claim.isDecided = refusal == ledgerpb.Refusal_REFUSAL_NONE || refusal == ledgerpb.Refusal_REFUSAL_STALE_EPOCH
	j.claim.reportAt = c.now + claimRetryDelay
	c.wakeJob(j.id)
}

// saveClaim begins to make the job's claim durable, unless that is in progress.
func (c *Cell) saveClaim(j *job) {
	cl := j.claim
	if j.operation != nil || !c.isDue(j, cl.retry.retryAt) {
		return
	}
	c.saveJobRecord(j)
	c.startJobOperation(j, &Operation{Kind: OperationSync, Task: cmp.Or(cl.offered, j.task), Claim: cl.Claim})
}

func (c *Cell) completeClaimOperation(j *job, operation *Operation, result Result) {
	switch cl := j.claim; {
	case cl.getRecord() != operation.Claim:
	case operation.Offer.GetInquiry() != nil:
		c.completeInquiry(j, result.Status == StatusOK)
	case result.Status != StatusOK:
		cl.retry.recordFailure(c.now)
	case operation.Kind == OperationSync:
		cl.isSaved, cl.retry = true, backoff{}
	default:
		cl.offered = nil
	}
}

// completeAdoption makes the job's instance an ordinary one, also on the disk.
func (c *Cell) completeAdoption(j *job) {
	if j.ancestry != nil {
		j.ancestry = ledger.CopyMessage(j.ancestry)
		j.ancestry.ClaimingCell = ""
	}
	c.endClaim(j)
	c.saveJobRecord(j)
}

// discardClaim ends the job's claim, if it has one, together with its instance.
func (c *Cell) discardClaim(j *job) {
	if j.claim == nil {
		return
	}
	if j.phase != phaseAbsent {
		c.removeInstance(j)
	}
	c.endClaim(j)
	c.dropJobRecord(j)
}

func (c *Cell) endClaim(j *job) {
	if j.operation != nil && j.operation.Kind == OperationOffer {
		c.cancelOperation(j)
	}
	delete(c.reporters, j.claim.reportNumber)
	j.claim = nil
	c.deriveTask(j)
	if o := c.findObject(j.id); o != nil {
		c.queueObject(o)
	}
}
