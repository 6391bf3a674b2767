package ledger

// SlotFenceKey is the setting, on any shard, that holds State.SlotFence as a varint.
const SlotFenceKey = "slots/fence"

// SlotFence returns the oldest version of the slot table by which a new request may reach this shard.
func (s *State) SlotFence() uint64 { return s.slotFence }
