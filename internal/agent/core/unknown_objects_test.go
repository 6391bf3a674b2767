package core_test

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// newHarnessWithUnknownObject returns a cell that keeps object 15 for an hour, and has deleted the objects on both sides of the lost ids.
func newHarnessWithUnknownObject(t *testing.T) *harness {
	h := newDisconnectedHarness(t, core.Config{StoredObjects: []uint64{9, 15, 21}})
	h.apply(&agentpb.ScheduleUpdate{Full: true, Record: &pb.Cell{}, LostIds: []*agentpb.LostIDs{{First: 10, Last: 20, KeptUntil: hour}}})
	h.expectDeletion(9)
	h.expectDeletion(21)
	h.expectNoOperation(core.OperationDelete)
	return h
}

func (h *harness) expectDeletion(expectedID uint64) {
	h.Helper()
	if id := h.complete(core.OperationDelete, core.Result{}).ID; id != expectedID {
		h.Fatalf("deleted object = %d, expected %d", id, expectedID)
	}
}

func TestObjectOfALostHistoryIsKeptForTheRetention(t *testing.T) {
	h := newHarnessWithUnknownObject(t)

	h.elapse(hour - 1)
	h.expectNoOperation(core.OperationDelete)
	h.elapse(1)

	h.expectDeletion(15)
}

func TestObjectIsDeletedOnceALedgerWithItsHistoryOmitsIt(t *testing.T) {
	h := newHarnessWithUnknownObject(t)

	h.connect()

	h.expectDeletion(15)
}

func TestObjectOfALostHistoryYieldsItsSpaceToTheSchedule(t *testing.T) {
	h := newHarnessWithUnknownObject(t)
	object := newObject(30, nil)
	object.ReservedBytes = 5e9

	h.put(object)

	if first, second := h.cell.TakeSpaceRequirement(), h.cell.TakeSpaceRequirement(); first != object.ReservedBytes || second != 0 {
		t.Fatalf("requirements = %d and %d, expected %d and 0", first, second, object.ReservedBytes)
	}
	h.cell.ReleaseUnknownObjects()
	h.cell.Advance(h.now)
	h.expectDeletion(15)
}
