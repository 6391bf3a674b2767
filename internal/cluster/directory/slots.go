package directory

import (
	"fmt"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/cluster/slot"
)

// Homes names the shard that deduplicates a request ID.
type Homes struct {
	Current uint32
	// Previous differs from Current while it may hold request IDs that Current lacks.
	Previous uint32
}

// IsMoving reports whether the previous home must be consulted too.
func (h Homes) IsMoving() bool { return h.Previous != h.Current }

// FindHomes returns the homes of the tenant's requestID.
func (d Directory) FindHomes(tenant, requestID string) Homes {
	if len(d.Shards) == 1 {
		return Homes{}
	}
	return d.GetSlotHomes(slot.Compute(tenant, requestID))
}

// GetSlotHomes returns the homes of the slot with the given index.
func (d Directory) GetSlotHomes(index int) Homes {
	if len(d.PreviousSlots) == 0 {
		return Homes{d.Slots[index], d.Slots[index]}
	}
	return Homes{d.Slots[index], d.PreviousSlots[index]}
}

// CountMovingSlots returns the number of slots that are changing their home.
func (d Directory) CountMovingSlots() (count uint32) {
	for index := range d.Slots {
		if d.GetSlotHomes(index).IsMoving() {
			count++
		}
	}
	return count
}

// RebalanceSlots starts the move of as few slots as gives each shard a share in
// proportion to its platforms, in a directory that is being edited. It does
// nothing during an earlier move, so a slot never has more than two homes.
func (d Directory) RebalanceSlots() {
	if len(d.PreviousSlots) > 0 || len(d.Platforms) == 0 {
		return
	}
	// Rounding the running totals makes the shares sum to slot.Count.
	surpluses, platformTotal := make([]int, d.CountReadyShards()), 0
	for shard, platformCount := range d.CountPlatforms() {
		surpluses[shard] = platformTotal*slot.Count/len(d.Platforms) - (platformTotal+platformCount)*slot.Count/len(d.Platforms)
		platformTotal += platformCount
	}
	for _, home := range d.Slots {
		surpluses[home]++
	}
	slots := slices.Clone(d.Slots)
	for index, home := range slots {
		if surpluses[home] > 0 {
			target := slices.Index(surpluses, slices.Min(surpluses))
			slots[index] = uint32(target)
			surpluses[home]--
			surpluses[target]++
		}
	}
	d.BeginSlotMove(slots)
}

// BeginSlotMove makes slots the table of a directory that is being edited and has no move in progress. It reports whether that differs.
func (d Directory) BeginSlotMove(slots []uint32) bool {
	if slices.Equal(slots, d.Slots) {
		return false
	}
	d.PreviousSlots, d.Slots = d.Slots, slots
	d.SlotTableVersion++
	return true
}

// RestoreSlots takes the slot table of a backup's directory, in a directory that
// is being edited, and reports whether it differs. The version does not go back.
func (d Directory) RestoreSlots(backup Directory) bool {
	// A forced recovery raises the version, and the shards' fences, without a change of the slots.
	d.SlotTableVersion = max(d.SlotTableVersion, backup.SlotTableVersion)
	if slices.Equal(d.Slots, backup.Slots) && slices.Equal(d.PreviousSlots, backup.PreviousSlots) {
		return false
	}
	d.Slots, d.PreviousSlots = backup.Slots, backup.PreviousSlots
	return true
}

func (d Directory) validateSlots() error {
	if len(d.Slots) != slot.Count || len(d.PreviousSlots) != 0 && len(d.PreviousSlots) != slot.Count {
		return fmt.Errorf("slots has %d entries and previous_slots %d, expected %d", len(d.Slots), len(d.PreviousSlots), slot.Count)
	}
	if shard := slices.Max(slices.Concat(d.Slots, d.PreviousSlots)); int(shard) >= len(d.Shards) {
		return fmt.Errorf("slots or previous_slots names shard %d, and there are %d shards", shard, len(d.Shards))
	}
	return nil
}
