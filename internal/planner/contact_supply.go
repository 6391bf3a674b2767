package planner

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/estimates"
	"github.com/kobalt-orbital/umbra/internal/planner/fluid"
)

// contactSupply caches the free power of a pool's cells in planned gaps. A fluid.Supply omits the
// power that is free at present, because a waiter would have taken it, but none can take this before the contact.
type contactSupply struct {
	// contacts is in ascending order of time.
	contacts  []contactPower
	expiresAt int64
	rises     []fluid.Rise
}

// contactPower is the free power of the cells whose next contact is at time.
type contactPower struct {
	time int64
	// freeWatts is in ascending order. sums[index] is the sum of freeWatts[:index].
	freeWatts, sums []int64
}

// listContactRises returns the power that the query's task can use from each contact on. The result is valid until the next call.
func (p *pool) listContactRises(query *planQuery) []fluid.Rise {
	if !query.mayHaveGaps {
		return nil
	}
	supply := &p.plan.contacts
	if query.now >= supply.expiresAt {
		supply.contacts, supply.expiresAt = measureContactPowers(query.now, p.members), query.now+commit.ScanInterval
	}
	supply.rises = supply.rises[:0]
	for _, contact := range supply.contacts {
		index, _ := slices.BinarySearch(contact.freeWatts, estimates.ToWatts(query.spec.MinPower))
		if query.now < contact.time && contact.time <= query.latest {
			supply.rises = append(supply.rises, fluid.Rise{Time: contact.time, Power: contact.sums[len(contact.freeWatts)] - contact.sums[index]})
		}
	}
	return supply.rises
}

func measureContactPowers(now int64, cells []*cellEntry) (contacts []contactPower) {
	var rises []fluid.Rise
	for _, cell := range cells {
		if !cell.isSchedulable && !cell.isCordoned && cell.Record.NextContactAt > now && ledger.IsSchedulableAtContact(cell.Record) {
			rises = append(rises, fluid.Rise{Time: cell.Record.NextContactAt, Power: estimates.ToWatts(max(0, cell.Timeline.At(now).Free().Power))})
		}
	}
	slices.SortFunc(rises, func(a, b fluid.Rise) int { return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Power, b.Power)) })
	for index, rise := range rises {
		if index == 0 || rise.Time != rises[index-1].Time {
			contacts = append(contacts, contactPower{time: rise.Time, sums: []int64{0}})
		}
		last := &contacts[len(contacts)-1]
		last.freeWatts, last.sums = append(last.freeWatts, rise.Power), append(last.sums, last.sums[len(last.sums)-1]+rise.Power)
	}
	return contacts
}
