package core

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// contactReport is the first report of a session. It lists at once what the cell has done without one, so
// the planner also learns what the cell has not done. It follows the schedule, which keeps a registration small.
type contactReport struct {
	// isAnnounced tells whether the last registration has announced the report, and isPending whether that still lacks its answer.
	isAnnounced, isPending bool
	number                 uint64
	sendAt                 int64
	// points holds ContactReport.Points, whose instances end meanwhile.
	points []*ledgerpb.CheckpointReport
}

// AnnounceContactReport returns the value of Registration.AnnouncesContactReport. A registration may arrive a whole gap
// after this call, so only a cell that can start and take over no job until then announces none.
func (c *Cell) AnnounceContactReport() bool {
	c.contact.isAnnounced = c.hasSchedule || len(c.jobs.all) > 0
	return c.contact.isAnnounced
}

// beginContactReport follows a full schedule.
func (c *Cell) beginContactReport() {
	c.contact.isPending, c.contact.number, c.contact.sendAt = c.contact.isAnnounced, 0, 0
}

// sendContactReport sends the report if that is due, and returns when it must be called again. It precedes the advance of any job.
func (c *Cell) sendContactReport() (wakeAt int64) {
	contact := &c.contact
	if !contact.isPending || !c.isSynchronized {
		return Never
	}
	if c.now < contact.sendAt {
		return contact.sendAt
	}
	report := &ledgerpb.ContactReport{}
	var claims []*claim
	for _, j := range c.jobs.all {
		c.visitJob(j)
		isCurrent := j.claim == nil && c.isCurrent(j)
		switch {
		case isCurrent && j.hasEnded && !ledger.HasJobExited(j.task), !isCurrent && c.holdsResult(j) && (j.claim == nil || c.hasCollectableResult(j)) && !j.isResultSettled:
			report.Ended = append(report.Ended, j.getInstance())
			j.endReportAt = c.now + progressInterval
		case isCurrent && j.phase != phaseAbsent && ledger.AwaitsStart(j.task, c.getLedgerTime()):
			report.Started = append(report.Started, &ledgerpb.ProgressReport{Instance: j.getInstance(), WorkDone: j.workDone})
		}
		if !isCurrent && j.claim == nil && j.savedPoint != nil && (!j.holdsSuccess() || j.isResultSettled) && !slices.Contains(contact.points, j.savedPoint) {
			contact.points = append(contact.points, j.savedPoint)
		}
		if j.claim != nil && (!j.claim.HasResult || j.holdsSuccess() && j.commit.isCaptured) {
			report.Claims, claims = append(report.Claims, j.describeClaim()), append(claims, j.claim)
		}
	}
	report.Points = contact.points
	contact.number, contact.sendAt = c.sendReport(&ledgerpb.Report{Kind: &ledgerpb.Report_Contact{Contact: report}}), c.now+reportTimeout
	for _, cl := range claims {
		cl.reportNumber = contact.number
	}
	return contact.sendAt
}

// completeContactReport records the planner's answer. The claims that remain are then reported one by one.
func (c *Cell) completeContactReport(refusal ledgerpb.Refusal) {
	if refusal != ledgerpb.Refusal_REFUSAL_NONE {
		c.contact.sendAt = c.now + claimRetryDelay
		return
	}
	c.contact = contactReport{}
	c.requeueUnlistedObjects()
	c.wakeJobs()
}
