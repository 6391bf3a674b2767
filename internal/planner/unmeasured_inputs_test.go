package planner_test

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

func TestJobWithACheckpointOfAnEarlierReleaseDoesNotWaitForUnpackedStorage(t *testing.T) {
	for _, isMeasured := range []bool{false, true} {
		d := newDataPlane(t, 2, 2)
		id := d.submit("p0-c0")
		reportSize := func(byteCount int64, expected pb.Refusal) {
			report := &pb.UnpackingReport{Instance: &pb.Instance{TaskId: id, Epoch: 1}, UnpackedBytes: byteCount}
			d.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_Unpacking{Unpacking: report}}, expected)
		}
		expected := pb.Refusal_REFUSAL_UNKNOWN_COMMAND
		if isMeasured {
			expected = pb.Refusal_REFUSAL_NONE
			reportSize(1, expected)
		}
		d.checkpoint(id)

		reportSize(d.state.Cell("p0-c0").GetVacancy().Get(timeline.Storage)+2, expected)

		if task := d.state.Task(id); ledger.IsStarted(task) == isMeasured {
			t.Errorf("with isMeasured=%t, task = %v", isMeasured, task)
		}
	}
}
