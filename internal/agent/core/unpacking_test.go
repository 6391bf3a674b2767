package core_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestInstanceUnpacksOnlyAfterThePlannerHasAnswered(t *testing.T) {
	for _, isSupported := range []bool{true, false} {
		task, object := newTask(1, 100*watt, hour), newObject(1, nil)
		task.Spec.StateBytes = 1
		h := newHarness(t, task, object)
		h.cell.RequestUnpackedBytes(task.Id, task.Epoch, 500)
		h.cell.Advance(h.now)
		takeReport(h, (*pb.Report).GetUnpacking)
		h.disconnect()
		h.connect(task, object)
		if report := takeReport(h, (*pb.Report).GetUnpacking); report.UnpackedBytes != 500 || h.cell.MayUnpack(task.Id, task.Epoch) {
			t.Fatalf("report = %v, expected a new session to repeat the request, and the instance to wait", report)
		}

		if isSupported {
			task = proto.CloneOf(task)
			task.Spec.UnpackedBytes = 500
			h.put(task)
		} else {
			h.cell.ApplyRefusal(h.now, h.lastNumber, pb.Refusal_REFUSAL_UNKNOWN_COMMAND)
		}

		if !h.cell.MayUnpack(task.Id, task.Epoch) || h.cell.SumReservedBytes() != task.Spec.UnpackedBytes {
			t.Errorf("with isSupported=%t, the instance waits, or the cell counts %d reserved bytes", isSupported, h.cell.SumReservedBytes())
		}
	}
}
