package shard

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/schedule"
)

// The agent stalls and registers again at random, while commits lag behind the planner.
func TestUpdatesReproduceTheCommittedSchedule(t *testing.T) {
	const cellCount = 3
	random := rand.New(rand.NewPCG(1, 1))
	f, agent := newLeader(t, cellCount)
	schedules := map[string]map[uint64]*ledgerpb.Task{}
	for step := range 3000 {
		switch choice := random.IntN(100); {
		case choice < 30:
			f.submit(makeSubmit("a", fmt.Sprint(step)))
		case choice < 60:
			f.submit(makeCancel("a", fmt.Sprint(step-random.IntN(20))))
		case choice < 90 && len(f.log.proposals) > 0:
			f.commitProposal()
		case choice < 93:
			f.HandleSessionRequest(agent.session, &agentpb.SessionRequest{Registrations: []*ledgerpb.Registration{makeRegistration(random.IntN(cellCount))}})
		case choice < 97:
			agent.isStalled = !agent.isStalled
		}
		isSettled := step%100 == 99
		if isSettled {
			agent.isStalled = false
			f.settle()
		}
		for _, update := range agent.takeUpdates() {
			if update.Sequence > f.committedSequence {
				t.Fatalf("update has sequence %d, but only %d has committed", update.Sequence, f.committedSequence)
			}
			if update.Full {
				schedules[update.Cell] = map[uint64]*ledgerpb.Task{}
			}
			for _, task := range update.Tasks {
				schedules[update.Cell][task.Id] = task
			}
			for _, id := range update.RemovedTaskIds {
				delete(schedules[update.Cell], id)
			}
		}
		for cell := range f.state.Cells("") {
			actual := schedules[cell.Record.Name]
			expected := schedule.MakeFullUpdate(cell, 0).Tasks
			if isSettled && (len(actual) != len(expected) || slices.ContainsFunc(expected, func(task *ledgerpb.Task) bool { return !proto.Equal(actual[task.Id], task) })) {
				t.Fatalf("step %d: %s has tasks %v, expected %v", step, cell.Record.Name, slices.Sorted(maps.Keys(actual)), expected)
			}
		}
	}
	if f.state.TaskCount() == 0 || agent.isClosed {
		t.Errorf("%d tasks, session closed = %t, expected some tasks and an open session", f.state.TaskCount(), agent.isClosed)
	}
}

func TestMoveAndReplicaChangesReachEachAffectedCell(t *testing.T) {
	const started = ledgerpb.Status_STATUS_STARTED
	change := &ledger.Change{
		Transaction: &ledgerpb.Transaction{},
		Tasks: []ledger.Replacement[ledgerpb.Task]{
			{Old: &ledgerpb.Task{Id: 1, Status: started, Cell: "source", Move: &ledgerpb.Move{Target: "target"}}, New: &ledgerpb.Task{Id: 1, Status: started, Cell: "target"}},
			{New: &ledgerpb.Task{Id: 2, Status: ledgerpb.Status_STATUS_PENDING, Cell: "reserved"}},
		},
		Objects: []ledger.Replacement[ledgerpb.Object]{{
			Old: &ledgerpb.Object{Id: 1, Replicas: []*ledgerpb.Replica{{Cell: "source"}, {Cell: "holder"}}},
			New: &ledgerpb.Object{Id: 1, Replicas: []*ledgerpb.Replica{{Cell: "target"}, {Cell: "holder"}}},
		}},
	}
	updates := map[string]*agentpb.ScheduleUpdate{"source": {}, "target": {}, "holder": {}, "reserved": {}}

	schedule.AddChange(change, func(cellName string) *agentpb.ScheduleUpdate { return updates[cellName] })

	// The counts are tasks, removed tasks, objects and removed objects.
	for cellName, expected := range map[string][4]int{"source": {0, 1, 0, 1}, "target": {1, 0, 1, 0}, "holder": {0, 0, 1, 0}, "reserved": {}} {
		update := updates[cellName]
		if actual := [4]int{len(update.Tasks), len(update.RemovedTaskIds), len(update.Objects), len(update.RemovedObjectIds)}; actual != expected {
			t.Errorf("%s: counts = %v, expected %v", cellName, actual, expected)
		}
	}
}

func TestSessionEnds(t *testing.T) {
	for name, provoke := range map[string]func(*fixture, *testAgent){
		"another stream registers its cell": func(f *fixture, _ *testAgent) {
			f.HandleSessionRequest(f.OpenSession(&testAgent{}), &agentpb.SessionRequest{Registrations: []*ledgerpb.Registration{makeRegistration(0)}})
		},
		"another stream ends while its registration commits": func(f *fixture, _ *testAgent) {
			session, registration := f.OpenSession(&testAgent{}), makeRegistration(0)
			registration.Agent.BootId++
			f.HandleSessionRequest(session, &agentpb.SessionRequest{Registrations: []*ledgerpb.Registration{registration}})
			f.step()
			f.CloseSession(session)
		},
		"it reports for another cell": func(f *fixture, agent *testAgent) {
			f.HandleSessionRequest(agent.session, &agentpb.SessionRequest{Reports: []*agentpb.NumberedReport{{Report: &ledgerpb.Report{Cell: "p9-c9"}}}})
		},
		"it accepts nothing": func(f *fixture, agent *testAgent) {
			agent.isStalled = true
			f.log.now += sendTimeout
		},
	} {
		f, agent := newLeader(t, 1)
		provoke(f, agent)
		if f.settle(); !agent.isClosed {
			t.Errorf("the session stays open when %s", name)
		}
	}
}

func TestReconnectingFleetDoesNotDelayASubmission(t *testing.T) {
	const cellCount = 4 * maxTurnCommands
	f, _ := newLeader(t, cellCount)
	f.changeLeader(true)
	agent, request := &testAgent{}, &agentpb.SessionRequest{}
	for index := range cellCount {
		request.Registrations = append(request.Registrations, makeRegistration(index))
	}
	f.HandleSessionRequest(f.OpenSession(agent), request)

	answer := f.submit(makeSubmit("a", "x"))
	f.commitProposal()

	if !answer.isDone || f.Stats().QueuedCommands == 0 {
		t.Errorf("answered = %t with %d registrations queued, expected an answer before the last", answer.isDone, f.Stats().QueuedCommands)
	}
	f.settle()
	if count := len(slices.DeleteFunc(agent.takeUpdates(), func(update *agentpb.ScheduleUpdate) bool { return !update.Full })); count != cellCount {
		t.Errorf("got %d full schedules, expected %d", count, cellCount)
	}
}

// The publisher lags, so it has not closed the session when the replica leads again.
func TestSessionOfAnEarlierTermIsIgnored(t *testing.T) {
	f, agent := newLeader(t, 1)
	var runPublisher func()
	f.addPublisherJob(maxInlineChanges+1, func(*publisher) {})
	f.publishingWorker.flushJobs(func(run func()) { runPublisher = run })
	f.changeLeader(true)

	f.HandleSessionRequest(agent.session, &agentpb.SessionRequest{Registrations: []*ledgerpb.Registration{makeRegistration(1)}})
	f.settle()

	if f.state.CellCount() != 1 || agent.isClosed {
		t.Errorf("%d cells, session closed = %t, expected 1 cell and a session that is not yet closed", f.state.CellCount(), agent.isClosed)
	}
	if runPublisher(); !agent.isClosed {
		t.Error("the session stays open after the publisher has caught up")
	}
}
