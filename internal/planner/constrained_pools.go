package planner

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// In the queues of the fleet, the waiters with requirements would hide the tasks that a cell can run behind any number that it cannot.
// They have pools of their own. A pool is identified by its cells, so the fleet bounds the number of pools, whatever the specs are.

// cellGroup is the cells of one platform that have equal labels and devices. A spec selects all of them or none.
type cellGroup struct {
	index     uint32
	cellCount int
	pools     []*constrainedPool
}

// constrainedPool queues the waiters that may use the same cell groups, and that all need devices or all need none.
type constrainedPool struct {
	pool
	// minDevices bounds the thousandths that its waiters need from below, until none is left.
	minDevices int64
}

type constrainedPoolKey struct {
	groupIndexes string
	needsDevices bool
}

// assignCellGroup sets cell.group from the cell's present record.
func (f *fleet) assignCellGroup(cell *cellEntry) {
	key, _ := describeCapabilities(cell.Record).MarshalVT() // The generated code has no check that could fail.
	group := f.cellGroups[string(key)]
	if group == nil {
		group = &cellGroup{index: uint32(len(f.cellGroups))}
		f.cellGroups[string(key)] = group
	}
	// The pools that were added while the group had no cell lack it.
	f.hasStalePools = f.hasStalePools || group.cellCount == 0 && len(f.constrainedPools) > 0
	cell.leaveGroup()
	cell.group = group
	group.cellCount++
}

func (c *cellEntry) leaveGroup() {
	if c.group != nil {
		c.group.cellCount--
	}
}

// listConstrainedPools returns the pools of a waiter with spec: one for each of its platforms, or one for the fleet.
// It returns nil if the waiter belongs in the pools of listPools.
func (f *fleet) listConstrainedPools(spec *ledgerpb.Spec) []*constrainedPool {
	if spec.Resources == nil && f.findSelection(spec) == nil {
		return nil
	}
	selected := f.getSelection(spec)
	if selected.queuePools != nil {
		return selected.queuePools
	}
	var groups []*cellGroup
	for index, cell := range selected.members {
		// The members of each named platform are adjacent.
		if index > 0 && len(spec.Platforms) > 0 && cell.platform != selected.members[index-1].platform {
			selected.queuePools, groups = append(selected.queuePools, f.getOrAddConstrainedPool(groups, spec.Resources != nil)), nil
		}
		groups = append(groups, cell.group)
	}
	selected.queuePools = append(selected.queuePools, f.getOrAddConstrainedPool(groups, spec.Resources != nil))
	return selected.queuePools
}

// getOrAddConstrainedPool modifies groups, which may have duplicates.
func (f *fleet) getOrAddConstrainedPool(groups []*cellGroup, needsDevices bool) *constrainedPool {
	slices.SortFunc(groups, func(a, b *cellGroup) int { return cmp.Compare(a.index, b.index) })
	groups = slices.Compact(groups)
	var indexes []byte
	for _, group := range groups {
		indexes = binary.AppendUvarint(indexes, uint64(group.index))
	}
	key := constrainedPoolKey{string(indexes), needsDevices}
	constrained := f.constrainedPools[key]
	if constrained == nil {
		constrained = &constrainedPool{}
		f.constrainedPools[key] = constrained
		for _, group := range groups {
			group.pools = append(group.pools, constrained)
		}
	}
	return constrained
}

// removeEmptyPools deletes the constrained pools without a waiter.
func (f *fleet) removeEmptyPools() {
	isEmpty := func(constrained *constrainedPool) bool { return !constrained.queues.hasWaiters() }
	maps.DeleteFunc(f.constrainedPools, func(_ constrainedPoolKey, constrained *constrainedPool) bool { return isEmpty(constrained) })
	for _, group := range f.cellGroups {
		group.pools = slices.DeleteFunc(group.pools, isEmpty)
	}
	f.resetSelections()
}

// noteDevices updates minDevices for w, before that enters the pool's queues.
func (p *constrainedPool) noteDevices(w *waiter) {
	if !p.queues.hasWaiters() || w.devices < p.minDevices {
		p.minDevices = w.devices
	}
}

// hasWaitersFor reports whether the pool, which is one of the cell's group, has waiters whose devices may be vacant there.
func (p *constrainedPool) hasWaitersFor(cell *cellEntry) bool {
	return p.queues.hasWaiters() && (p.minDevices == 0 || p.minDevices <= cell.GetAdmissibleFootprint().Get(timeline.Devices))
}

func (f *fleet) hasConstrainedWaiters(cell *cellEntry) bool {
	return len(f.constrainedPools) > 0 && slices.ContainsFunc(cell.group.pools, func(p *constrainedPool) bool { return p.hasWaitersFor(cell) })
}
