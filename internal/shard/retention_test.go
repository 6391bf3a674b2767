package shard

import (
	"errors"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// Another replica may delete the task as soon as the first policy commits.
func TestTaskThatExpiredUnderAnEarlierPolicyIsNotRequeued(t *testing.T) {
	f, _ := newLeader(t, 1)
	submit := makeSubmit("a", "task")
	submit.GetSubmit().Spec.Deadline = startTime
	f.submit(submit)
	f.settle()
	f.log.now += 5000
	for _, retention := range []int64{2000, 60_000} {
		f.submit(&ledgerpb.Command{Kind: &ledgerpb.Command_SetPolicy{SetPolicy: &ledgerpb.Policy{TaskRetention: retention}}})
	}

	requeue := f.submit(&ledgerpb.Command{Kind: &ledgerpb.Command_Requeue{Requeue: &ledgerpb.AmendCommand{
		Key: &ledgerpb.TaskKey{Tenant: "a", RequestId: "task"}, Changes: &ledgerpb.Amendment{Deadline: startTime + 1e7},
	}}})

	if f.settle(); requeue.results[0].Refusal != ledgerpb.Refusal_REFUSAL_NOT_FOUND {
		t.Errorf("result = %v, expected REFUSAL_NOT_FOUND", requeue.results[0])
	}
}

// The servers restart into the wrong time, so no replica sees a step.
func TestClockErrorRejectsNoWaitingTask(t *testing.T) {
	f, _ := newLeader(t, 1)
	submit := makeSubmit("a", "task")
	submit.GetSubmit().Spec.EarliestStart = startTime + 1e6
	f.submit(submit)
	f.settle()
	if f.state.FindTask("a", "task") == nil {
		t.Fatal("the task does not wait")
	}
	for _, now := range []int64{startTime + 2e7, startTime + 1000} {
		f.log.now = now
		f.settle()
	}

	var err error
	if f.state.FindTask("a", "task") == nil {
		err = errors.New("the task has ended for a deadline that has not passed")
	}
	require.ExpectedFailure(t, "majority-clock-error", err)
}
