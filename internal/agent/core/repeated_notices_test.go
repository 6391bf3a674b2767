package core_test

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestRepeatedNoticesEvictNoEarlierOne(t *testing.T) {
	h := newHarness(t)
	var notices []*pb.TaskNotice
	for id := range uint64(ledger.MaxNoticesPerCell) {
		notices = append(notices, &pb.TaskNotice{TaskId: id % 256, Sequence: id / 256})
	}
	h.apply(&agentpb.ScheduleUpdate{Notices: notices[:len(notices)-1]})

	h.apply(&agentpb.ScheduleUpdate{Full: true, Record: &pb.Cell{}, Notices: notices[1:]})

	if kept := h.cell.ExportHistory().Notices; len(kept) != len(notices) || kept[0] != notices[0] || kept[len(kept)-1] != notices[len(notices)-1] {
		t.Errorf("%d notices from %v to %v, expected each of the %d once", len(kept), kept[0], kept[len(kept)-1], len(notices))
	}
}
