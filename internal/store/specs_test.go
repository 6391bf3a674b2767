package store

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/raftlog"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

// commitOmittingSpec commits task in a batch of FormatVersion, as a shard does.
// Without mayOmitAmended, the batch repeats an amended spec, as those of c299a07 do.
func (f *fixture) commitOmittingSpec(task *ledgerpb.Task, mayOmitAmended bool) {
	transaction := &ledgerpb.Transaction{Sequence: f.state.Sequence() + 1, Time: f.now, Tasks: []*ledgerpb.Task{task}}
	change := f.state.Load(transaction)
	reduced := change.OmitLargeSpecs()
	if !mayOmitAmended && len(reduced.SpecUpdates) > 0 {
		reduced.Tasks[0], reduced.SpecUpdates = task, nil
	}
	change.EncodeAs(reduced, make([]byte, reduced.SizeVT()))
	f.Append(Commit{
		Position: raftlog.Position{Index: transaction.Sequence + 1, Term: 1},
		Data:     require.Value(proto.Marshal(&storepb.Batch{FormatVersion: FormatVersion, Term: 1, Transactions: []*ledgerpb.Transaction{reduced}})),
		Changes:  []*ledger.Change{change},
	})
}

func TestFeedHasTheLargeSpecOfEachRevisionAsItWasAmended(t *testing.T) {
	t.Run("whole specs", func(t *testing.T) { testFeedOfAmendedSpec(t, false) })
	t.Run("spec updates", func(t *testing.T) { testFeedOfAmendedSpec(t, true) })
}

func testFeedOfAmendedSpec(t *testing.T, mayOmitAmended bool) {
	const retention = 100_000
	config := Config{FS: vfs.NewMem()}
	f := openFixture(t, config)
	task := &ledgerpb.Task{Id: 1, Tenant: "a", RequestId: "task", Status: pending, Decision: &ledgerpb.Decision{Version: 1}, Spec: &ledgerpb.Spec{
		Deadline: 1000, Priority: umbrav1.Priority_PRIORITY_BATCH, Exec: &umbrav1.ExecJob{Command: []string{strings.Repeat("x", ledger.MaxInlineSpecBytes)}},
	}}
	expectedDeadlines := []int64{1000, 1000, 2000, 2000, 1000, 1000, 3000, 3000}
	for index, deadline := range expectedDeadlines {
		task = ledger.CopyMessage(task)
		task.Revision++
		if deadline != task.Spec.Deadline {
			spec := ledger.ReviseSpec(task)
			spec.Deadline, spec.Original = deadline, &ledgerpb.Amendment{Deadline: 1000, Priority: spec.Priority}
		}
		if index == len(expectedDeadlines)-1 {
			task.Status = succeeded
		}
		f.commitOmittingSpec(task, mayOmitAmended)
	}
	// The recent commits in memory have their specs.
	require.NoError(t, f.Flush())
	f.close()
	f = openFixture(t, config)

	expectFeedDeadlines(f, expectedDeadlines)
	for range 3 {
		f.commit(&ledgerpb.Transaction{Policy: &ledgerpb.Policy{TaskRetention: retention}})
		f.waitUntilWritten()
		f.now += 2 * retention
	}
	require.NoError(t, f.Flush())
	f.close()
	config.FeedBytes = feedSegments
	f = openFixture(t, config)
	expectFeedDeadlines(f, expectedDeadlines)
	for range feedSegments + 1 {
		f.commit(&ledgerpb.Transaction{})
		f.waitUntilWritten()
	}
	if count := f.countRows(tableSpecs) + f.countRows(tableSpecExpiry); count != 0 {
		t.Errorf("the specs have %d rows after the retention of the task and of the feed", count)
	}
}

func expectFeedDeadlines(f *fixture, expected []int64) {
	f.t.Helper()
	for sequence := uint64(0); sequence < uint64(len(expected)); {
		for _, transaction := range require.Value(f.ReadFeed(f.t.Context(), sequence)) {
			if len(transaction.Tasks) == 0 {
				continue
			}
			require.Value(f.RestoreSpec(transaction.Tasks[0]))
			if task := transaction.Tasks[0]; task.Spec.Deadline != expected[sequence] {
				f.t.Errorf("revision %d of %d has deadline=%d, expected %d", task.Revision, len(expected), task.Spec.Deadline, expected[sequence])
			}
			sequence++
		}
	}
}

// An earlier release stored only the last spec of a task.
func TestAmendedSpecWithoutAmendmentRowsKeepsItsValues(t *testing.T) {
	config := Config{FS: vfs.NewMem()}
	f := openFixture(t, config)
	task := &ledgerpb.Task{Id: 1, Tenant: "a", RequestId: "task", Status: pending, Decision: &ledgerpb.Decision{Version: 1}, Spec: &ledgerpb.Spec{
		Deadline: 1000, Exec: &umbrav1.ExecJob{Command: []string{strings.Repeat("x", ledger.MaxInlineSpecBytes)}},
	}}
	for range 3 {
		task = ledger.CopyMessage(task)
		if task.Revision++; task.Revision == 2 {
			spec := ledger.ReviseSpec(task)
			spec.Deadline, spec.Original = 2000, &ledgerpb.Amendment{Deadline: 1000}
		}
		f.commitOmittingSpec(task, false)
	}
	f.waitUntilWritten()
	require.NoError(t, f.db.DeleteRange(makeNumberKey(tableSpecs, 1, 0), makeNumberKey(tableSpecs, 2), pebble.NoSync))
	f.close()

	if deadline := openFixture(t, config).state.Task(1).Spec.Deadline; deadline != 2000 {
		t.Errorf("deadline = %d, expected the amended 2000", deadline)
	}
}

func TestFeedHasTheFailedDependenciesOfEachRevision(t *testing.T) {
	config := Config{FS: vfs.NewMem()}
	f := openFixture(t, config)
	task := &ledgerpb.Task{Id: 1, Tenant: "a", RequestId: "stage", Status: pending, Decision: &ledgerpb.Decision{Version: 1}, Spec: &ledgerpb.Spec{
		Exec:     &umbrav1.ExecJob{Command: []string{strings.Repeat("x", ledger.MaxInlineSpecBytes)}},
		Inputs:   []*ledgerpb.Input{{Task: "tile0", TaskId: 8}},
		Pipeline: &ledgerpb.Pipeline{DependsOn: []string{"tile0", "tile1"}, BlockerIds: []uint64{8, 9}, Tolerance: &ledgerpb.FailureTolerance{MaxFailedCount: 1}},
	}}
	const revisionCount = 4
	for range revisionCount {
		task = ledger.CopyMessage(task)
		if task.Revision++; task.Revision == 3 {
			spec := ledger.ReviseSpec(task)
			spec.Pipeline = &ledgerpb.Pipeline{DependsOn: spec.Pipeline.DependsOn, Tolerance: spec.Pipeline.Tolerance}
			ledger.SetFailedDependencies(spec, []string{"tile0"})
		}
		f.commitOmittingSpec(task, true)
	}
	// The recent commits in memory have their specs.
	require.NoError(t, f.Flush())
	f.close()
	f = openFixture(t, config)

	var states []string
	for len(states) < revisionCount {
		for _, transaction := range require.Value(f.ReadFeed(t.Context(), uint64(len(states)))) {
			task := transaction.Tasks[0]
			require.Value(f.RestoreSpec(task))
			states = append(states, fmt.Sprint(task.Spec.Pipeline.BlockerIds, task.Spec.Pipeline.Tolerance.FailedRequestIds, len(task.Spec.Inputs)))
		}
	}

	if expected := []string{"[8 9] [] 1", "[8 9] [] 1", "[] [tile0] 0", "[] [tile0] 0"}; !slices.Equal(states, expected) {
		t.Errorf("blockers, failed dependencies and number of inputs by revision = %q, expected %q", states, expected)
	}
}
