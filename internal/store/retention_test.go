package store

import (
	"fmt"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

// commitAfter advances the time by delay, and commits transaction as the planner does.
func (f *fixture) commitAfter(delay int64, transaction *ledgerpb.Transaction) {
	f.now += delay
	transaction.Sequence, transaction.Time = f.state.Sequence()+1, f.now
	f.state.RecordRetention(transaction)
	f.commit(transaction)
}

func (f *fixture) finishTask(requestID string, spec *ledgerpb.Spec) {
	f.commitAfter(0, &ledgerpb.Transaction{Tasks: []*ledgerpb.Task{{
		Id: f.state.Sequence() + 1, Tenant: "a", RequestId: requestID, Spec: spec, Status: succeeded, Epoch: 1, SubmittedAt: f.now, FinishedAt: f.now,
	}}})
}

func (f *fixture) expectTaskCount(stage string, expected int) {
	f.t.Helper()
	f.waitUntilWritten()
	if count := len(f.listAllTasks(&storepb.TaskFilter{})); count != expected {
		f.t.Errorf("%s: %d tasks are listed, expected %d", stage, count, expected)
	}
}

func TestExpiryDoesNotDependOnTheWritesOfAReplica(t *testing.T) {
	for _, isLagging := range []bool{false, true} {
		f := openFixture(t, Config{})
		// One write cannot delete that many tasks.
		for index := range minimumExpiredKeys {
			f.now++
			f.finishTask(fmt.Sprint(index), &ledgerpb.Spec{})
		}
		f.waitUntilWritten()
		f.commitAfter(5000, &ledgerpb.Transaction{Policy: &ledgerpb.Policy{TaskRetention: 2000}})
		if !isLagging {
			f.expectTaskCount("under the short retention", 0)
		}
		f.finishTask("retained", &ledgerpb.Spec{})
		f.commitAfter(1000, &ledgerpb.Transaction{Policy: &ledgerpb.Policy{}})
		f.commitAfter(60_000, &ledgerpb.Transaction{})
		f.expectTaskCount(fmt.Sprint("after the raise, with isLagging=", isLagging), 1)
	}
}

func TestClockErrorExpiresNoTask(t *testing.T) {
	const step = 2 * ledger.DefaultTaskRetention
	f := openFixture(t, Config{})
	f.finishTask("task", &ledgerpb.Spec{})
	for _, delay := range []int64{step, 1000, 3_600_000} {
		f.commitAfter(delay, &ledgerpb.Transaction{})
		f.expectTaskCount("during the error", 1)
	}
	f.commitAfter(-step, &ledgerpb.Transaction{RewindsTime: true})
	f.expectTaskCount("after the correction", 1)

	// Rare transactions do not pause expiry for ever.
	for range 2 {
		f.commitAfter(step, &ledgerpb.Transaction{})
	}
	f.expectTaskCount("after the retention", 0)
}

func TestProgramIsKeptForTheObjectRetention(t *testing.T) {
	f := openFixture(t, Config{})
	f.commitAfter(0, &ledgerpb.Transaction{Policy: &ledgerpb.Policy{TaskRetention: 5000, ObjectRetention: 60_000}})
	f.finishTask("program", &ledgerpb.Spec{Exec: &umbrav1.ExecJob{}})
	f.finishTask("without outputs", &ledgerpb.Spec{})
	f.expectTaskCount("at first", 2)
	for range 2 {
		f.commitAfter(30_000, &ledgerpb.Transaction{})
		f.expectTaskCount("within the object retention", 1)
	}
	f.commitAfter(2000, &ledgerpb.Transaction{})
	if count := f.countRows(tableRequests); count != 0 {
		t.Errorf("%d request keys remain after both retentions", count)
	}
}

func TestRetentionCountsFromTheCommitOfALateExit(t *testing.T) {
	f := openFixture(t, Config{})
	f.commitAfter(0, &ledgerpb.Transaction{Policy: &ledgerpb.Policy{TaskRetention: 5000}})
	f.commitAfter(60_000, &ledgerpb.Transaction{Tasks: []*ledgerpb.Task{{Id: 2, Tenant: "a", RequestId: "task", Spec: &ledgerpb.Spec{}, Status: succeeded, FinishedAt: f.now}}})
	f.expectTaskCount("at the commit", 1)
}
