package agentpb

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestStreamCarriesLargeSpecOnceForEachCell(t *testing.T) {
	task := &ledgerpb.Task{Id: 1, Spec: &ledgerpb.Spec{Platforms: []string{strings.Repeat("p", ledger.MaxInlineSpecBytes)}}}
	var sender, receiver SpecCache
	for index, step := range []struct {
		update       *ScheduleUpdate
		isRemoval    bool
		expectedSpec bool
	}{
		{update: &ScheduleUpdate{Cell: "a"}, expectedSpec: true},
		{update: &ScheduleUpdate{Cell: "a"}},
		{update: &ScheduleUpdate{Cell: "b"}, expectedSpec: true},
		{update: &ScheduleUpdate{Cell: "a", RemovedTaskIds: []uint64{1}}, isRemoval: true},
		{update: &ScheduleUpdate{Cell: "b"}},
		{update: &ScheduleUpdate{Cell: "a"}, expectedSpec: true},
		{update: &ScheduleUpdate{Cell: "a", Full: true}, expectedSpec: true},
	} {
		if !step.isRemoval {
			step.update.Tasks = []*ledgerpb.Task{task}
		}
		expected := proto.CloneOf(step.update)
		sender.Omit(step.update)
		received := proto.CloneOf(step.update)
		if hasSpec := received.SizeVT() > ledger.MaxInlineSpecBytes; hasSpec != step.expectedSpec {
			t.Errorf("update %d: hasSpec = %t, expected %t", index, hasSpec, step.expectedSpec)
		}
		if err := receiver.Restore(received); err != nil || !proto.Equal(received, expected) {
			t.Errorf("update %d differs after Restore, whose error is %v", index, err)
		}
	}
	if err := receiver.Restore(&ScheduleUpdate{Cell: "c", Tasks: []*ledgerpb.Task{{Id: 1}}}); err == nil {
		t.Error("Restore accepted a task whose spec it has never seen")
	}
}
