package shard

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store"
)

// countingStore counts the keys that the core looks up.
type countingStore struct {
	*store.Store
	keyCount int
}

func (s *countingStore) FindFinishedTasks(keys []store.RequestKey) (*store.Lookup, error) {
	s.keyCount += len(keys)
	return s.Store.FindFinishedTasks(keys)
}

func (s *countingStore) FindDependencies(keys []store.RequestKey) ([]*ledgerpb.Task, error) {
	s.keyCount += len(keys)
	return s.Store.FindDependencies(keys)
}

func makeDependentSubmit(requestID string, dependencies ...string) *ledgerpb.Command {
	command := makeSubmit("a", requestID)
	command.GetSubmit().Spec.Pipeline = &ledgerpb.Pipeline{Group: "group", DependsOn: dependencies}
	return command
}

// trimFinishedTasks commits a transaction, and lets the floor advance as far as it may.
func (f *fixture) trimFinishedTasks() {
	f.submit(makeSubmit("other", fmt.Sprint(f.state.Sequence())))
	f.settle()
	require.NoError(f.t, f.records.WaitUntilWritten(f.t.Context(), f.state.Sequence()))
	for range 3 {
		f.log.now += maintenanceInterval
		f.settle()
	}
}

func TestLoopReadsNoDependencyAfterASlowLookup(t *testing.T) {
	amendment := &ledgerpb.AmendCommand{Key: &ledgerpb.TaskKey{Tenant: "a", RequestId: "last"}}
	for name, test := range map[string]struct {
		command         *ledgerpb.Command
		expectedRefusal ledgerpb.Refusal
	}{
		"submit":  {command: makeDependentSubmit("new", "inline", "omitted")},
		"requeue": {&ledgerpb.Command{Kind: &ledgerpb.Command_Requeue{Requeue: amendment}}, ledgerpb.Refusal_REFUSAL_WRONG_STATE},
		"update":  {&ledgerpb.Command{Kind: &ledgerpb.Command_Update{Update: amendment}}, ledgerpb.Refusal_REFUSAL_WRONG_STATE},
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := newLeader(t, 1)
			roots := slices.Repeat([]string{"root"}, 1000)
			f.submit(makeDependentSubmit("root"), makeDependentSubmit("omitted", roots...), makeCancel("a", "root"))
			f.trimFinishedTasks()
			rejected := []*ledgerpb.Command{makeDependentSubmit("inline", roots...), makeDependentSubmit("last", "inline", "omitted")}
			f.enqueue(require.Value(LookUpCommands(f.records, rejected)), rejected...)
			f.trimFinishedTasks()
			counter := &countingStore{Store: f.records}
			replica, commands := &Replica{core: f.Core, store: f.records, inbox: make(chan func(), 1)}, []*ledgerpb.Command{test.command}
			hold := &floorHold{}

			lookup := require.Value(replica.lookUpCommands(t.Context(), commands, hold))
			for range len(replica.inbox) {
				(<-replica.inbox)()
			}
			f.trimFinishedTasks()
			f.store = counter
			answer := f.enqueue(lookup, commands...)
			f.settle()

			if answer.results[0].Refusal != test.expectedRefusal || counter.keyCount > 1 {
				t.Errorf("result = %v after %d reads in Step, expected %v after at most that of the named task", answer.results[0], counter.keyCount, test.expectedRefusal)
			}
			for key, task := range lookup.Dependencies {
				if task.GetSpec().GetPipeline().GetGroup() != "group" || len(task.Spec.Pipeline.DependsOn) > 0 {
					t.Errorf("dependency %s has a spec of %d bytes, expected only its group", key.RequestID, task.GetSpec().SizeVT())
				}
			}
			hold.isReleased.Store(true)
			if f.trimFinishedTasks(); f.finished.canUseLookup(lookup) {
				t.Error("the released hold still keeps the floor")
			}
		})
	}
}
