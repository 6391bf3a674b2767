package agentpb

import (
	"github.com/cespare/xxhash/v2"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// HeldSchedule is what a cell has of its schedule when it registers. The leader then sends only the other records.
//
// Records are compared by content. A sequence number would need a leader that
// remembers every change since then, and a restored ledger uses its numbers again.
type HeldSchedule struct {
	Tasks   []*ledgerpb.Task
	Objects []*ledgerpb.Object
}

// computeTaskDigest leaves out the spec, which changes only with Task.Revision, and whose env the agent holds decrypted.
func computeTaskDigest(task ledger.LiveTask) uint64 {
	before, after := task.SplitAroundSpec()
	var digest xxhash.Digest
	digest.Reset()
	_, _ = digest.Write(before) // A digest's Write never fails.
	_, _ = digest.Write(after)
	return digest.Sum64()
}

func computeObjectDigest(object *ledgerpb.Object) uint64 {
	encoded, _ := object.MarshalVT() // A committed record has an encoding.
	return xxhash.Sum64(encoded)
}

// ListDigests returns the value of HeldRecords.Digests.
func (h HeldSchedule) ListDigests() []uint64 {
	digests := make([]uint64, 0, len(h.Tasks)+len(h.Objects))
	for _, task := range h.Tasks {
		digests = append(digests, computeTaskDigest(ledger.WrapTask(task)))
	}
	for _, object := range h.Objects {
		digests = append(digests, computeObjectDigest(object))
	}
	return digests
}

// SetRecords gives update, a full one, the tasks and objects that digests does not list, and marks the others in update.Unchanged. It decodes only the former.
func SetRecords(update *ScheduleUpdate, tasks []ledger.LiveTask, objects []*ledgerpb.Object, digests []uint64) {
	if len(digests) > 0 {
		indexes := make(map[uint64]int, len(digests))
		for index, digest := range digests {
			indexes[digest] = index
		}
		update.Unchanged = make([]byte, (len(digests)+7)/8)
		tasks, objects = omitHeld(tasks, computeTaskDigest, indexes, update.Unchanged), omitHeld(objects, computeObjectDigest, indexes, update.Unchanged)
	}
	for _, task := range tasks {
		update.Tasks = append(update.Tasks, task.Decode())
	}
	update.Objects = objects
}

// omitHeld returns the records whose digests are not in heldIndexes, and sets the bits of the others in unchanged.
func omitHeld[R any](records []R, computeDigest func(R) uint64, heldIndexes map[uint64]int, unchanged []byte) (changed []R) {
	for _, record := range records {
		if index, isHeld := heldIndexes[computeDigest(record)]; isHeld {
			unchanged[index/8] |= 1 << (index % 8)
		} else {
			changed = append(changed, record)
		}
	}
	return changed
}

// Restore undoes the omissions of SetRecords for the digests of h. Later changes may have been merged into update, and take precedence.
func (h HeldSchedule) Restore(update *ScheduleUpdate) {
	update.Tasks = appendUnchanged(update.Tasks, update.RemovedTaskIds, h.Tasks, update.Unchanged, 0)
	update.Objects = appendUnchanged(update.Objects, update.RemovedObjectIds, h.Objects, update.Unchanged, len(h.Tasks))
	update.Unchanged = nil
}

// appendUnchanged adds to sent the held records that the bits of unchanged mark from firstBit on, except those that are sent or removed.
func appendUnchanged[R interface{ GetId() uint64 }](sent []R, removedIDs []uint64, held []R, unchanged []byte, firstBit int) []R {
	isSuperseded := make(map[uint64]bool, len(sent)+len(removedIDs))
	for _, record := range sent {
		isSuperseded[record.GetId()] = true
	}
	for _, id := range removedIDs {
		isSuperseded[id] = true
	}
	for index, record := range held {
		if bit := firstBit + index; bit/8 < len(unchanged) && unchanged[bit/8]&(1<<(bit%8)) != 0 && !isSuperseded[record.GetId()] {
			sent = append(sent, record)
		}
	}
	return sent
}
