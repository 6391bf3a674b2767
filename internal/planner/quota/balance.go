package quota

import (
	"slices"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// RoundInterval is the time, in milliseconds, between two divisions of the quota of a tenant with waiters.
const RoundInterval = 1_000

// division is a plan for the shares of the available shards.
type division struct {
	shards []*allotment
	// isLimited holds for each dimension that every shard limits. Every amount of the plan is 0 in the others.
	isLimited [ledger.QuotaDimensionCount]bool
	// spare is what the needs leave. It is negative where the tenant holds more than a lowered total.
	spare ledger.QuotaAmount
	// lacksShard is set if a shard is unavailable.
	lacksShard bool
}

// allotment is one shard's part of a division.
type allotment struct {
	index  uint32
	report *ledgerpb.QuotaReport
	// share follows the planned gifts. need starts at the held amount, and ends as the intended share.
	share, need ledger.QuotaAmount
	// claimed is the part of need that waiters get only once other tasks have yielded.
	claimed ledger.QuotaAmount
	// victims are those of the report's holders that yield.
	victims []*ledgerpb.QuotaUse
	// hasGrant is set if need includes a waiter that fits in the free quota.
	hasGrant bool
	command  *ledgerpb.GiveQuotaCommand
}

// balanceShares returns the steps that move quota to where it is needed: to what shards hold beyond their shares, then to waiting
// and refused requests, and the rest evenly. The records in reports agree. Stale reports cost only time.
func balanceShares(reports []*ledgerpb.QuotaReport) (steps []Step) {
	d, creditor := newDivision(reports)
	// Debts come first, also those of a shard whose tasks will yield: it holds that quota until they have.
	for _, debtor := range d.shards {
		d.planGifts(debtor)
	}
	d.limitOverdraft()
	d.serveRefusals()
	hasClaim := d.serveWaiters()
	if !hasClaim {
		d.spreadSpare()
	}
	for _, receiver := range append(slices.Clone(d.shards), creditor) {
		d.planGifts(receiver)
	}
	for _, shard := range d.shards {
		record := shard.report.Record
		if !proto.Equal(shard.command, &ledgerpb.GiveQuotaCommand{Tenant: record.Tenant, Ceilings: record.Ceilings, HasClaim: record.HasClaim}) {
			kind := &ledgerpb.Command_GiveQuota{GiveQuota: shard.command}
			steps = append(steps, Step{shard.index, &ledgerpb.Command{ReadSequence: new(record.Revision), Kind: kind}})
		}
	}
	return steps
}

// newDivision returns a division in which each shard needs what it holds. creditor stands for the unavailable shards. It needs
// what the shares of the others exceed the total by, since a lowered total has made its own share negative by that much.
func newDivision(reports []*ledgerpb.QuotaReport) (d *division, creditor *allotment) {
	d, creditor = &division{lacksShard: lacksShard(reports)}, &allotment{}
	var total, shareSum ledger.QuotaAmount
	for _, report := range reports {
		// The totals differ while a new default quota spreads.
		total = total.Plus(ledger.ComputeQuotaTotal(report.Record, report).ExcessOver(total))
	}
	for dimension, limit := range total {
		d.isLimited[dimension] = limit != ledger.UnlimitedQuota
	}
	for _, report := range reports {
		shard := &allotment{
			index: report.GetShardIndex(), report: report, command: &ledgerpb.GiveQuotaCommand{Tenant: report.Record.Tenant},
			share: d.selectLimited(ledger.ComputeQuotaShare(report.Record, report)), need: d.decodeAmount(report.Held),
		}
		d.shards, d.spare, shareSum = append(d.shards, shard), d.spare.Plus(shard.share).Minus(shard.need), shareSum.Plus(shard.share)
		if shard.index == creditor.index {
			creditor.index++
		}
	}
	if d.lacksShard {
		creditor.need = shareSum.ExcessOver(total)
		d.spare = d.spare.Minus(creditor.need)
	}
	return d, creditor
}

func (d *division) selectLimited(amount ledger.QuotaAmount) (limited ledger.QuotaAmount) {
	for dimension, isLimited := range d.isLimited {
		if isLimited {
			limited[dimension] = amount[dimension]
		}
	}
	return limited
}

func (d *division) decodeAmount(vector *ledgerpb.QuotaVector) ledger.QuotaAmount {
	return d.selectLimited(ledger.DecodeQuotaAmount(vector))
}

// allotSpare moves amount from the spare quota to the need of shard.
func (d *division) allotSpare(shard *allotment, amount ledger.QuotaAmount) {
	shard.need, d.spare = shard.need.Plus(amount), d.spare.Minus(amount)
}

// serveRefusals allots each refused amount that fits whole.
func (d *division) serveRefusals() {
	for _, shard := range d.shards {
		refused := d.decodeAmount(shard.report.Refused)
		for dimension, spare := range d.spare {
			if refused[dimension] > spare {
				refused[dimension] = 0
			}
		}
		d.allotSpare(shard, refused)
	}
}

// limitOverdraft keeps every shard from reusing freed quota until the tenant is within its total again.
func (d *division) limitOverdraft() {
	overdraft := ledger.QuotaAmount{}.ExcessOver(d.spare)
	// Tasks beyond this limit run as standard ones.
	overdraft[ledger.QuotaCriticalPower] = 0
	for _, shard := range d.shards {
		shard.withholdFreedQuota(overdraft, umbrav1.Priority_PRIORITY_CRITICAL)
	}
}

// withholdFreedQuota keeps the first amount that the shard's tasks free from those of at most maxPriority.
func (a *allotment) withholdFreedQuota(amount ledger.QuotaAmount, maxPriority umbrav1.Priority) {
	a.addCeiling(a.need.ExcessOver(amount), amount, maxPriority)
}

// addCeiling restricts the tasks of at most maxPriority to limit, in the dimensions in which contended is positive.
func (a *allotment) addCeiling(limit, contended ledger.QuotaAmount, maxPriority umbrav1.Priority) {
	if !contended.IsZero() {
		a.command.Ceilings = append(a.command.Ceilings, &ledgerpb.QuotaCeiling{MaxPriority: maxPriority, Limit: encodeLimit(limit, contended)})
	}
}

// encodeLimit returns limit in the dimensions in which contended is positive, and no limit in the others.
func encodeLimit(limit, contended ledger.QuotaAmount) *ledgerpb.QuotaVector {
	for dimension, amount := range contended {
		if amount <= 0 {
			limit[dimension] = ledger.UnlimitedQuota
		}
	}
	return limit.Encode()
}

// spreadSpare divides the spare quota evenly, so that a new task of any shard need not wait.
// To save commits, it leaves a dimension alone while every shard has at least half of its part.
func (d *division) spreadSpare() {
	for dimension, spare := range d.spare.ExcessOver(ledger.QuotaAmount{}) {
		isUneven := false
		for index, shard := range d.shards {
			isUneven = isUneven || shard.share[dimension]-shard.need[dimension] < ledger.DivideEvenly(spare, len(d.shards), index)/2
		}
		for index := 0; isUneven && index < len(d.shards); index++ {
			d.shards[index].need[dimension] += ledger.DivideEvenly(spare, len(d.shards), index)
		}
	}
}

// planGifts raises the share of receiver to its need, as far as the other shares exceed theirs.
func (d *division) planGifts(receiver *allotment) {
	for _, donor := range d.shards {
		gift := receiver.need.ExcessOver(receiver.share).Min(donor.share.ExcessOver(donor.need))
		if gift.IsZero() {
			continue
		}
		donor.share = donor.share.Minus(gift)
		receiver.share = receiver.share.Plus(gift)
		donor.command.Gifts = append(donor.command.Gifts, &ledgerpb.PeerQuota{Peer: receiver.index, Amount: gift.Encode()})
	}
}
