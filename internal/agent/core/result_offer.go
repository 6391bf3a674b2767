package core

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// A result needs a copy on another platform, which a failing cell may not outlast. So in contact too, a degraded
// cell whose result is late offers that to its partner first. The ledger takes it from whichever cell survives.

const (
	// lateResultDelay is the milliseconds from a job's exit after which its result is late.
	lateResultDelay = 500
	// maxContactOfferSteps bounds the copies and offers that may delay the ordinary commit of one result.
	maxContactOfferSteps = 4
)

// offerLateResult takes the next step of that offer. It reports whether the job's commit has to wait for it.
func (c *Cell) offerLateResult(j *job) bool {
	if !c.budget.reading.IsDegraded || !c.isSynchronized || !c.hasUnofferedResult(j) || !c.isDue(j, j.exit.ExitedAt-c.clockOffset+lateResultDelay) {
		return false
	}
	pending, record, partner := j.commit, c.findObject(j.id).getRecord(), ledger.GetPartner(j.task)
	switch operation := j.operation; {
	case ledger.FindReplica(record, partner) == nil || !ledger.HasData(pending.content):
		return false
	case operation != nil && (operation.Kind != OperationReplicate || slices.Equal(operation.Cells, []string{partner})):
		return operation.Kind == OperationOffer
	case j.contactOfferStepCount == maxContactOfferSteps:
		return false
	case operation != nil:
		c.cancelOperation(j)
	case j.hasReceiptOfPartner():
		j.contactOfferStepCount++
		c.startResultOffer(j)
	default:
		j.contactOfferStepCount++
		pending.replicas, pending.replicationStartedAt, pending.omitsGround = record.Replicas, c.now, true
		c.startJobOperation(j, &Operation{Kind: OperationReplicate, Content: pending.content, Purpose: PurposeResult, Cells: []string{partner}})
	}
	return true
}

// hasUnofferedResult reports whether the job has succeeded, and its partner has yet to learn of that.
func (c *Cell) hasUnofferedResult(j *job) bool {
	return j.phase == phaseExited && j.holdsSuccess() && j.commit.isCaptured && !j.isResultOffered && j.claim == nil && c.isCurrent(j) && hasPartner(j.task)
}

// offerResult offers the job's result out of contact, once its partner has verified that.
func (c *Cell) offerResult(j *job) {
	j.handoffRetry.recordFailure(c.now)
	if ledger.HasData(j.commit.content) && !j.hasReceiptOfPartner() {
		j.commit.replicas = nil
		return
	}
	c.startResultOffer(j)
}

func (j *job) hasReceiptOfPartner() bool {
	return slices.ContainsFunc(j.commit.receipts, func(receipt *ledgerpb.Receipt) bool { return receipt.Cell == ledger.GetPartner(j.task) })
}

// startResultOffer needs no release, since the job runs nowhere again: the ledger takes the result from whichever cell reports first.
func (c *Cell) startResultOffer(j *job) {
	c.startJobOperation(j, &Operation{Kind: OperationOffer, Offer: &ledgerpb.HandoffOffer{Task: j.record, Exit: j.exit}})
}
