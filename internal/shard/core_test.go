package shard

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/consensus"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

func TestNothingIsVisibleBeforeItsCommit(t *testing.T) {
	f, agent := newLeader(t, 1)
	agent.takeUpdates()
	appended := f.records.AppendedSequence()

	first, duplicate := f.submit(makeSubmit("a", "x")), f.submit(makeSubmit("a", "x"))
	var isSeen, isReadDone bool
	f.Read(func(state *ledger.State, _ int64) { isSeen = state.FindTask("a", "x") != nil }, func(err error) { isReadDone = err == nil })
	f.step()
	f.confirmReads()

	if first.isDone || duplicate.isDone || isReadDone || len(agent.takeUpdates()) > 0 || f.records.AppendedSequence() != appended {
		t.Fatal("a reply, a read, a schedule or the feed showed an uncommitted task")
	}
	f.commitProposal()
	if !first.isDone || !duplicate.isDone || !proto.Equal(duplicate.results[0].Task, first.results[0].Task) || !isSeen || !isReadDone {
		t.Errorf("first = %v, duplicate = %v, read saw the task = %t, read is done = %t", first, duplicate, isSeen, isReadDone)
	}
	if updates := agent.takeUpdates(); len(updates) != 1 || len(updates[0].Tasks) != 1 {
		t.Errorf("updates = %v, expected one task", updates)
	}
}

func TestReplyThatWroteNothingNeedsProofOfLeadership(t *testing.T) {
	f, _ := newLeader(t, 1)
	for name, prove := range map[string]func(){
		"read readID": f.confirmReads,
		"later entry": func() { f.submit(makeSubmit("a", "later")); f.commitProposal() },
	} {
		refusal := f.submit(makeCancel("a", "absent"))
		f.deliverEvent(consensus.Event{Kind: consensus.EventRead, ReadID: f.log.lastReadID - 1})
		if refusal.isDone {
			t.Fatalf("%s: the reply preceded its proof", name)
		}
		if prove(); !refusal.isDone || refusal.results[0].Refusal != ledgerpb.Refusal_REFUSAL_NOT_FOUND {
			t.Errorf("%s: reply = %v, expected not found", name, refusal)
		}
	}
}

func TestDeposedLeaderRevertsAndAppliesWhatCommitsAnyway(t *testing.T) {
	f, agent := newLeader(t, 1)
	term, sequence := f.log.term, f.state.Sequence()
	replies := []*reply{f.submit(makeSubmit("a", "x")), f.submit(makeCancel("a", "x")), f.enqueue(nil, makeSubmit("a", "y"), makeSubmit("b", "y"))}

	f.changeLeader(false)

	for index, reply := range replies {
		if !errors.Is(reply.err, ErrNotLeader) {
			t.Errorf("replies[%d] = %v, expected %v", index, reply, ErrNotLeader)
		}
	}
	if f.state.Sequence() != sequence || f.state.TaskCount() != 0 || !agent.isClosed {
		t.Fatalf("sequence = %d with %d tasks, session closed = %t, expected %d with none and true", f.state.Sequence(), f.state.TaskCount(), agent.isClosed, sequence)
	}
	f.deliverEvent(f.makeEntry(term, f.log.proposals[0]))
	f.log.proposals = nil
	f.changeLeader(true)
	retry := f.submit(makeSubmit("a", "x"))
	if f.settle(); retry.results[0].Task.GetId() != sequence+1 || ledger.IsFinished(retry.results[0].Task) {
		t.Errorf("retry = %v, expected the live task %d", retry.results, sequence+1)
	}
}

func TestFollowerChecksEachBatch(t *testing.T) {
	makeBatch := func(version uint32, term uint64, transaction *ledgerpb.Transaction) []byte {
		return require.Value(proto.Marshal(&storepb.Batch{FormatVersion: version, Term: term, Transactions: []*ledgerpb.Transaction{transaction}}))
	}
	for name, test := range map[string]struct {
		data             []byte
		expectedSequence uint64
		expectedErr      error
	}{
		"valid":             {data: makeBatch(BatchFormatVersion, 1, &ledgerpb.Transaction{Sequence: 1}), expectedSequence: 1},
		"another term":      {data: makeBatch(BatchFormatVersion, 7, &ledgerpb.Transaction{Sequence: 1})},
		"wrong predecessor": {data: makeBatch(BatchFormatVersion, 1, &ledgerpb.Transaction{Sequence: 2}), expectedErr: ledger.ErrOutOfOrder},
		"newer format":      {data: makeBatch(BatchFormatVersion+1, 1, &ledgerpb.Transaction{Sequence: 1}), expectedErr: store.ErrUnsupportedFormat},
		"broken invariant":  {data: makeBatch(BatchFormatVersion, 1, &ledgerpb.Transaction{Sequence: 1, Cells: []*ledgerpb.Cell{{}}}), expectedErr: ledger.ErrMalformed},
	} {
		f := newFollower(t)
		f.log.events = append(f.log.events, f.makeEntry(1, test.data))
		if err := f.Step(); !errors.Is(err, test.expectedErr) || f.state.Sequence() != test.expectedSequence {
			t.Errorf("%s: error = %v, sequence = %d, expected %v and %d", name, err, f.state.Sequence(), test.expectedErr, test.expectedSequence)
		}
	}
}

// The lookup predates the task, which then finishes and leaves memory.
func TestOutdatedLookupNeverRepeatsAFinishedTask(t *testing.T) {
	for trimCount := range 4 {
		f, _ := newLeader(t, 1)
		commands := []*ledgerpb.Command{makeSubmit("a", "x"), makeSubmit("a", "x")}
		commands[1].GetSubmit().Spec.Power++
		lookup := require.Value(f.records.FindFinishedTasks(ListRequestKeys(commands)))
		f.submit(commands[0], makeCancel("a", "x"))
		f.settle()
		if err := f.records.WaitUntilWritten(t.Context(), f.state.Sequence()); err != nil {
			t.Fatal(err)
		}
		for range trimCount {
			f.log.now += maintenanceInterval
			f.step()
		}
		if trimCount == 3 && f.finished.byRequest.Count() > 0 {
			t.Error("the finished task was never trimmed")
		}

		retry := f.enqueue(lookup, commands...)
		f.settle()

		if retry.results[0].Task.GetStatus() != ledgerpb.Status_STATUS_CANCELLED || retry.results[1].Refusal != ledgerpb.Refusal_REFUSAL_ALREADY_EXISTS {
			t.Errorf("after %d trims: results = %v, expected the cancelled task and a refusal", trimCount, retry.results)
		}
	}
}

func TestFloodDelaysNeitherACutNorAnotherTenant(t *testing.T) {
	f, _ := newLeader(t, 64)
	limits := limitsByClass[classTenant]
	flood := make([]*ledgerpb.Command, limits.capacity)
	for index := range flood {
		flood[index] = makeSubmit("flood", fmt.Sprint(index))
	}
	flooded := f.enqueue(nil, flood...)
	for f.NextWakeTime() == 0 {
		f.step()
	}
	if stats := f.Stats(); stats.UncommittedTransactions != minWindowCommands || stats.OverloadRefusals != uint64(limits.capacity/2) {
		t.Fatalf("stats = %+v, expected %d uncommitted and half of the flood refused", stats, minWindowCommands)
	}

	sequence := f.state.Sequence()
	other := f.submit(makeSubmit("other", "x"))
	f.submit(&ledgerpb.Command{Kind: &ledgerpb.Command_Publish{Publish: &ledgerpb.PublishCommand{Publications: []*ledgerpb.Publication{makePublication(0, 2, 0)}}}})

	if limit := f.state.Cell("p0-c0").Record.Telemetry.PowerLimit; limit != 0 {
		t.Errorf("power limit = %d, expected the cut to pass the full pipeline", limit)
	}
	f.settle()
	if lag := other.results[0].Task.Id - sequence; lag != 1 || !flooded.isDone {
		t.Errorf("the other tenant waited for %d transactions; flood answered = %t", lag, flooded.isDone)
	}
}

func TestCallsWithSeveralTenantsRunInOrderWhileCongested(t *testing.T) {
	f, _ := newLeader(t, 64)
	var getLastIDs []func() uint64
	for index := range maxOrderedCommands/2 + 1 {
		name := fmt.Sprint("t", index)
		answer := f.enqueue(nil, makeSubmit("busy", name), makeSubmit(name, "x"))
		getLastIDs = append(getLastIDs, func() uint64 { return max(answer.results[0].Task.Id, answer.results[1].Task.Id) })
	}
	sequence := f.state.Sequence()
	f.settle()
	if lag := getLastIDs[2]() - sequence; lag != 6 {
		t.Errorf("the third call ended after %d transactions, expected 6", lag)
	}
}

func TestSmallBatchWaitsOnlyBehindEntriesInFlight(t *testing.T) {
	for name, release := range map[string]func(*fixture){
		"a commit":  (*fixture).commitProposal,
		"a timeout": func(f *fixture) { f.log.now += maxHoldTime; f.step() },
	} {
		f, _ := newLeader(t, 1)
		entryCount := 0
		f.log.onPropose = func([]byte) { entryCount++ }
		var last *reply
		for index := range maxSmallEntries + 3 {
			last = f.submit(makeSubmit("a", fmt.Sprint(index)))
		}
		if entryCount != maxSmallEntries {
			t.Fatalf("%d entries were proposed, expected %d", entryCount, maxSmallEntries)
		}
		if release(f); entryCount != maxSmallEntries+1 || last.isDone {
			t.Errorf("after %s at %d ms: %d entries, answered = %t, expected one more entry and no answer", name, f.log.now-startTime, entryCount, last.isDone)
		}
		if f.settle(); !last.isDone {
			t.Errorf("after %s: the held command has no answer", name)
		}
	}
}

func TestCommandThatWaitedTooLongIsRefused(t *testing.T) {
	f, _ := newLeader(t, 1)
	late := f.enqueue(nil, makeSubmit("a", "x"))
	f.log.now += maxQueueTime + 1
	if f.settle(); late.results[0].Refusal != ledgerpb.Refusal_REFUSAL_EXHAUSTED || f.state.TaskCount() != 0 {
		t.Errorf("result = %v with %d tasks, expected an overload refusal and none", late.results, f.state.TaskCount())
	}
}

func TestReadWithoutQuorumTimesOut(t *testing.T) {
	f := newFollower(t)
	var readErr error
	f.Read(func(*ledger.State, int64) { t.Error("the read ran without a readID") }, func(err error) { readErr = err })
	f.step()
	f.log.now += readTimeout + maintenanceInterval
	if f.step(); !errors.Is(readErr, ErrNotLeader) {
		t.Errorf("error = %v, expected %v", readErr, ErrNotLeader)
	}
}

func TestLedgerTimeWaitsForSmallStepBackAndFollowsLargeOne(t *testing.T) {
	for step, expected := range map[int64]int64{maxLedgerLead: startTime, 3_600_000: startTime - 3_600_000} {
		f, _ := newLeader(t, 1)
		f.log.now = startTime - step
		answer := f.submit(makeSubmit("a", "x"))
		if f.settle(); answer.results[0].Task.GetSubmittedAt() != expected {
			t.Errorf("result after a step of %d ms = %v, expected a submission at %d", -step, answer.results, expected)
		}
	}
}

func TestFIFOAgreesWithASlice(t *testing.T) {
	var queue fifo[int]
	var expected []int
	for value := range 1000 {
		switch {
		case value%7 < 4:
			queue.push(value)
			expected = append(expected, value)
		case value%7 == 4 && queue.popLast() == expected[len(expected)-1]:
			expected = expected[:len(expected)-1]
		case queue.pop() == expected[0]:
			expected = expected[1:]
		}
		if !slices.Equal(queue.list(), expected) {
			t.Fatalf("after step %d: items = %v, expected %v", value, queue.list(), expected)
		}
	}
}

func TestTimeoutsExpireAfterClockStepsBackWithoutTransaction(t *testing.T) {
	f, _ := newLeader(t, 1)
	f.log.now += 3_600_000
	f.changeLeader(true)
	f.log.now -= 3_600_000
	for range 100 {
		f.settle()
		f.log.now += 100
	}
	for cell := range f.State().Cells("") {
		if cell.Record.Liveness == ledgerpb.Liveness_LIVENESS_CONNECTED {
			t.Errorf("cell %s is connected after 10 s of idleTime, expected it unreachable", cell.Name)
		}
	}
}
