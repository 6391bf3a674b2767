package core

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// GetHeldSchedule returns the records of the cell's last schedule.
func (c *Cell) GetHeldSchedule() (held agentpb.HeldSchedule) {
	if !c.hasSchedule {
		return held
	}
	for _, j := range c.jobs.all {
		if j.record != nil {
			held.Tasks = append(held.Tasks, j.record)
		}
	}
	for _, o := range c.store.objects {
		if o.record != nil {
			held.Objects = append(held.Objects, o.record)
		}
	}
	slices.SortFunc(held.Objects, func(a, b *ledgerpb.Object) int { return cmp.Compare(a.Id, b.Id) })
	return held
}
