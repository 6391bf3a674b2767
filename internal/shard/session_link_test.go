package shard

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/schedule"
)

// reconnect registers cell 0 in a new session, as an agent with held does.
func (f *fixture) reconnect(agent *testAgent, held agentpb.HeldSchedule) *testAgent {
	registration := makeRegistration(0)
	agent.session, registration.AwaitsSchedule = f.OpenSession(agent), true
	f.HandleSessionRequest(agent.session, &agentpb.SessionRequest{
		Registrations: []*ledgerpb.Registration{registration}, AwaitsSchedules: true,
		HeldRecords: []*agentpb.HeldRecords{{Cell: registration.Cell, Digests: held.ListDigests()}},
	})
	f.settle()
	return agent
}

func TestCellIsConnectedOnlyOnceItHasAcknowledgedItsSchedule(t *testing.T) {
	f, agent := newLeader(t, 1)
	expectLiveness := func(expected ledgerpb.Liveness) {
		t.Helper()
		if actual := f.state.Cell(makeRegistration(0).Cell).Record.Liveness; actual != expected {
			t.Fatalf("liveness = %v, expected %v", actual, expected)
		}
	}
	for range 20 {
		f.log.now += 1_000
		agent = f.reconnect(&testAgent{}, agentpb.HeldSchedule{})
	}
	expectLiveness(ledgerpb.Liveness_LIVENESS_UNREACHABLE)

	f.HandleSessionRequest(agent.session, &agentpb.SessionRequest{})
	f.log.now += heartbeatInterval
	f.settle()
	expectLiveness(ledgerpb.Liveness_LIVENESS_CONNECTED)
}

func TestNewSessionCarriesOnlyTheChangedRecords(t *testing.T) {
	f, _ := newLeader(t, 1)
	f.submit(makeSubmit("a", "kept"), makeSubmit("a", "removed"))
	f.settle()
	held := agentpb.HeldSchedule{Tasks: schedule.MakeFullUpdate(f.state.Cell(makeRegistration(0).Cell), 0).Tasks}
	f.submit(makeCancel("a", "removed"), makeSubmit("a", "added"))
	f.settle()

	update := f.reconnect(&testAgent{}, held).takeUpdates()[0]
	if len(held.Tasks) != 2 || len(update.Tasks) != 1 || update.Tasks[0].RequestId != "added" {
		t.Fatalf("sent tasks = %v to an agent with %d, expected only the added one", update.Tasks, len(held.Tasks))
	}
	if held.Restore(update); len(update.Tasks) != 2 || update.Tasks[1].RequestId != "kept" {
		t.Errorf("restored tasks = %v, expected the added and the kept one", update.Tasks)
	}
}

func TestChangesBeforeTheFirstResponseReplaceHeldRecords(t *testing.T) {
	f, _ := newLeader(t, 1)
	listTasks := func() []*ledgerpb.Task {
		return schedule.MakeFullUpdate(f.state.Cell(makeRegistration(0).Cell), 0).Tasks
	}
	f.submit(makeSubmit("a", "changed"), makeSubmit("a", "removed"))
	f.settle()
	held := agentpb.HeldSchedule{Tasks: listTasks()}
	agent := f.reconnect(&testAgent{isStalled: true}, held)
	jobEnd := &ledgerpb.JobEndReport{Instance: &ledgerpb.Instance{TaskId: held.Tasks[0].Id, Epoch: held.Tasks[0].Epoch}}
	f.HandleSessionRequest(agent.session, &agentpb.SessionRequest{Reports: []*agentpb.NumberedReport{
		{Number: 1, Report: &ledgerpb.Report{Cell: held.Tasks[0].Cell, Kind: &ledgerpb.Report_JobEnd{JobEnd: jobEnd}}},
	}})
	f.submit(makeCancel("a", "removed"))
	f.settle()
	agent.isStalled = false
	f.settle()

	update, expected := agent.takeUpdates()[0], listTasks()[0]
	if held.Restore(update); len(update.Tasks) != 1 || !proto.Equal(update.Tasks[0], expected) || expected.Revision == held.Tasks[0].Revision {
		t.Errorf("restored tasks = %v, expected only a new revision: %v", update.Tasks, expected)
	}
}

func TestRequestsFromBeforeAGapAcknowledgeNoSchedule(t *testing.T) {
	var link sessionLink
	for _, step := range []struct {
		now, echoedTime int64
		awaitsSchedule  bool
	}{{1_000, 990, false}, {25_000, 1_490, true}, {25_001, 1_990, true}, {25_600, 25_500, false}} {
		link.observeRequest(step.now, &agentpb.SessionRequest{EchoedTime: step.echoedTime})
		if actual := link.getStatus(step.now).AwaitsSchedule; actual != step.awaitsSchedule {
			t.Errorf("AwaitsSchedule at %d = %v, expected %v", step.now, actual, step.awaitsSchedule)
		}
	}
}

func TestAllowanceIgnoresAGapButFollowsRepeatedSilences(t *testing.T) {
	var link sessionLink
	for _, step := range []struct{ now, echoedTime, expectedAllowance int64 }{
		{1_000, 990, 40}, {25_000, 1_490, 40}, {25_001, 1_990, 40}, {25_600, 25_590, 40}, {30_000, 26_000, 40}, {34_000, 29_990, 8_040},
	} {
		link.observeRequest(step.now, &agentpb.SessionRequest{EchoedTime: step.echoedTime})
		if actual := link.getStatus(step.now).Allowance; actual != step.expectedAllowance {
			t.Errorf("Allowance at %d = %d, expected %d", step.now, actual, step.expectedAllowance)
		}
	}
}
