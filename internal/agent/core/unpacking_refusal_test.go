package core_test

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestInstanceUnpacksWithoutAReservationOnlyUnderAnEarlierRelease(t *testing.T) {
	for refusal, expected := range map[pb.Refusal]bool{
		pb.Refusal_REFUSAL_UNKNOWN_COMMAND: true, pb.Refusal_REFUSAL_WRONG_STATE: false,
		pb.Refusal_REFUSAL_STALE_EPOCH: false, pb.Refusal_REFUSAL_EXHAUSTED: false, pb.Refusal_REFUSAL_INTERNAL: false,
	} {
		task := newTask(1, 100*watt, hour)
		task.Spec.StateBytes = 1
		h := newHarness(t, task, newObject(1, nil))
		h.cell.RequestUnpackedBytes(task.Id, task.Epoch, 500)
		h.cell.Advance(h.now)
		takeReport(h, (*pb.Report).GetUnpacking)

		h.cell.ApplyRefusal(h.now, h.lastNumber, refusal)

		if actual := h.cell.MayUnpack(task.Id, task.Epoch); actual != expected {
			t.Errorf("after %v, MayUnpack = %t", refusal, actual)
		}
		h.elapse(10 * second)
		if reports := takeReports(h, (*pb.Report).GetUnpacking); (len(reports) == 0) != expected {
			t.Errorf("after %v, repeated reports = %v", refusal, reports)
		}
	}
}
