package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/base/raftlog"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

const (
	pending   = ledgerpb.Status_STATUS_PENDING
	succeeded = ledgerpb.Status_STATUS_SUCCEEDED
)

// fixture commits hand-made transactions, one an entry, to a store.
type fixture struct {
	*Store
	t     testing.TB
	state *ledger.State
	now   int64
}

func openFixture(t testing.TB, config Config) *fixture {
	t.Helper()
	if config.FS == nil {
		config.FS = vfs.NewMem()
	}
	if config.Directory == "" {
		config.Directory = "store"
	}
	config.Logger = slog.New(slog.DiscardHandler)
	f := &fixture{Store: require.Value(Open(config)), t: t, now: 1_000_000}
	t.Cleanup(f.close)
	f.loadState()
	return f
}

func (f *fixture) close() {
	if !errors.Is(f.Err(), ErrClosed) && f.db != nil {
		_ = f.Close() // Some tests damage the store.
	}
	f.db = nil
}

func (f *fixture) loadState() raftlog.Position {
	f.state = ledger.NewState()
	return require.Value(f.Load(func(records ledger.StoredRecords) {
		f.state.LoadStored(records, func(parts ...func()) {
			for _, part := range parts {
				part()
			}
		})
	}))
}

func (f *fixture) commit(transaction *ledgerpb.Transaction) {
	transaction.Sequence, transaction.Time = f.state.Sequence()+1, f.now
	f.Append(Commit{
		Position: raftlog.Position{Index: transaction.Sequence + 1, Term: 1},
		Data:     require.Value(proto.Marshal(&storepb.Batch{Term: 1, Transactions: []*ledgerpb.Transaction{transaction}})),
		Changes:  []*ledger.Change{f.state.Load(transaction)},
	})
}

// putTask commits the next decision of a live task, or a new task.
func (f *fixture) putTask(tenant, requestID string, status ledgerpb.Status) *ledgerpb.Task {
	task := &ledgerpb.Task{Id: f.state.Sequence() + 1, Tenant: tenant, RequestId: requestID, Spec: &ledgerpb.Spec{}, Status: status, WorkDone: 2e6}
	old := f.state.FindTask(tenant, requestID)
	if old != nil {
		task.Id = old.Id
	}
	task.Decision = &ledgerpb.Decision{Version: old.GetDecision().GetVersion() + 1, DecidedAt: f.now}
	f.commit(&ledgerpb.Transaction{Tasks: []*ledgerpb.Task{task}})
	return task
}

func (f *fixture) waitUntilWritten() {
	if err := f.WaitUntilWritten(f.t.Context(), f.state.Sequence()); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) findTask(tenant, requestID string) *ledgerpb.Task {
	f.waitUntilWritten()
	return require.Value(f.FindTask(RequestKey{tenant, requestID}))
}

func (f *fixture) countRows(table byte) (count int) {
	f.waitUntilWritten()
	if err := f.scanRows([]byte{table}, nil, func(_, _ []byte) (bool, error) { count++; return true, nil }); err != nil {
		f.t.Fatal(err)
	}
	return count
}

func TestCrashKeepsTheStateOfTheDurableIndex(t *testing.T) {
	fs := vfs.NewCrashableMem()
	f := openFixture(t, Config{FS: fs})
	live := f.putTask("a", "live", pending)
	f.putTask("a", "finished", pending)
	f.putTask("a", "finished", succeeded)
	f.commit(&ledgerpb.Transaction{
		Cells: []*ledgerpb.Cell{{Name: "c"}}, Quotas: []*ledgerpb.Quota{{Tenant: "a", Weight: 2}},
		Settings: []*ledgerpb.Setting{{Key: "k", Value: []byte("v")}}, Policy: &ledgerpb.Policy{AdmissionPaused: true},
	})
	if err := f.Flush(); err != nil {
		t.Fatal(err)
	}
	f.putTask("a", "live", succeeded)
	f.waitUntilWritten()

	restarted := openFixture(t, Config{FS: fs.CrashClone(vfs.CrashCloneCfg{})})

	if index := restarted.loadState().Index; index != 5 || f.DurableIndex() != 5 {
		t.Errorf("index after the crash = %d, DurableIndex before it = %d, expected 5", index, f.DurableIndex())
	}
	state := restarted.state
	if state.Sequence() != 4 || state.TaskCount() != 1 || !proto.Equal(state.Task(live.Id), live) {
		t.Errorf("sequence = %d, tasks = %v, expected 4 and only %v", state.Sequence(), state.Tasks(), live)
	}
	if state.Cell("c") == nil || state.Quota("a").GetWeight() != 2 || state.Setting("k") == nil || !state.Policy().AdmissionPaused {
		t.Error("the cell, the quota, the setting or the policy was lost")
	}
	if usage, _, _ := restarted.ListUsage("a", Page{Size: 1}); len(usage) != 1 || usage[0].SucceededTasks != 1 || usage[0].EnergyJoules != 2 {
		t.Errorf("usage = %v, expected one task of 2 J", usage)
	}
}

func TestKeysThatShareBytesAreDistinct(t *testing.T) {
	f := openFixture(t, Config{})
	keys := []RequestKey{{"a", "bc"}, {"ab", "c"}, {"a", "b"}, {"a", "b\x00"}, {"a\x00", "b"}, {"a", "b\x00\x00\x00\x00\x00\x00\x00\x00"}, {"é", "\U0010ffff"}}
	for _, key := range keys {
		f.putTask(key.Tenant, key.RequestID, succeeded)
	}
	f.putTask("a", "live", pending)
	for _, stage := range []string{"memtable", "table"} {
		f.waitUntilWritten()
		lookup := require.Value(f.FindFinishedTasks(append(slices.Clone(keys), RequestKey{"a", "live"}, RequestKey{"a", ""}, RequestKey{})))
		for index, task := range lookup.Tasks {
			expectedID := uint64(index + 1)
			if index >= len(keys) {
				expectedID = 0
			}
			if task.GetId() != expectedID {
				t.Errorf("%s: key %d has task id %d, expected %d", stage, index, task.GetId(), expectedID)
			}
		}
		if err := f.Flush(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestDecisionsAreListedOldestFirst(t *testing.T) {
	f := openFixture(t, Config{})
	for _, status := range []ledgerpb.Status{pending, pending, pending, succeeded} {
		f.now++
		f.putTask("a", "x", status)
	}
	decisions := require.Value(f.ListDecisions(f.findTask("a", "x")))
	for index, decision := range decisions {
		if decision.Version != uint64(index+1) || decision.DecidedAt != int64(1_000_001+index) {
			t.Errorf("decisions[%d] = %v", index, decision)
		}
	}
	if len(decisions) != 4 {
		t.Errorf("got %d decisions, expected 4", len(decisions))
	}
}

// A restore from a backup makes the version jump by millions.
func TestGapInVersionsCostsNothingAndHidesNothing(t *testing.T) {
	f := openFixture(t, Config{})
	for range 0xff - 1 {
		f.commit(&ledgerpb.Transaction{})
	}
	restored := proto.CloneOf(f.putTask("a", "x", pending))
	f.putTask("a", "neighbor", pending)
	f.putTask("a", "neighbor", pending)
	restored.Decision.Version += 1 << 40
	f.commit(&ledgerpb.Transaction{Tasks: []*ledgerpb.Task{restored}})
	f.putTask("a", "x", succeeded)

	var versions []uint64
	for _, decision := range require.Value(f.ListDecisions(f.findTask("a", "x"))) {
		versions = append(versions, decision.Version)
	}
	if expected := []uint64{1, 1<<40 + 1, 1<<40 + 2}; !slices.Equal(versions, expected) {
		t.Errorf("versions = %v, expected %v", versions, expected)
	}
	f.now += 2 * DefaultTaskRetention.Milliseconds()
	if f.commit(&ledgerpb.Transaction{}); f.countRows(tableDecisions) != 1 {
		t.Errorf("%d decisions remain after the expiry, expected only the neighbor's", f.countRows(tableDecisions))
	}
}

func TestExpiryRowsAreBounded(t *testing.T) {
	var table expiryTable
	var rows rowBuffer
	for id := range uint64(4 * expiryRowBytes / 20) {
		table.addTask(&ledgerpb.Task{Id: id, Tenant: "a", RequestId: "x"}, tableFinishedTasks, false, 0)
	}
	table.addRows(&rows, 1)
	if len(rows.rows) < 4 || slices.ContainsFunc(rows.rows, func(r row) bool { return len(r.value) > expiryRowBytes+100 }) {
		t.Errorf("got %d rows, expected at least 4 of at most %d bytes", len(rows.rows), expiryRowBytes)
	}
}

func TestExpiryDeletesEveryRowOfATaskAndNoOther(t *testing.T) {
	const retention = 60_000
	f := openFixture(t, Config{})
	f.commit(&ledgerpb.Transaction{Policy: &ledgerpb.Policy{TaskRetention: retention, ObjectRetention: retention}})
	f.putTask("a", "reused", pending)
	f.putTask("a", "reused", succeeded)
	f.commit(&ledgerpb.Transaction{Tasks: []*ledgerpb.Task{{
		Id: f.state.Sequence() + 1, Tenant: "a", RequestId: "pointer", Status: ledgerpb.Status_STATUS_FORWARDED, Spec: &ledgerpb.Spec{Deadline: f.now + retention},
	}}})
	f.now += retention
	f.putTask("a", "live", pending)
	if f.findTask("a", "reused") == nil {
		t.Fatal("the task expired before the end of its retention")
	}
	// Another replica may expire the ID first, and accept it again.
	reused := f.putTask("a", "reused", succeeded)
	f.now += 3000
	f.putTask("a", "live", pending)

	if id := f.findTask("a", "reused").GetId(); id != reused.Id || f.findTask("a", "pointer") == nil {
		t.Errorf("task id = %d, pointer = %v, expected id %d and a pointer", id, f.findTask("a", "pointer"), reused.Id)
	}
	f.now += pointerMargin.Milliseconds()
	if f.commit(&ledgerpb.Transaction{}); f.findTask("a", "pointer") == nil {
		t.Error("the pointer expired within its margin")
	}
	f.now += retention
	f.commit(&ledgerpb.Transaction{})
	for table, expected := range map[byte]int{tableRequests: 1, tableTerms: 0, tableTenantTerms: 1, tableLiveTasks: 1, tableDecisions: 1, tableShortTasks: 0, tableFinishedTasks: 0, tableExpiry: 0, tableTaskExpiry: 0} {
		if count := f.countRows(table); count != expected {
			t.Errorf("table %c has %d rows, expected %d", table, count, expected)
		}
	}
}

func TestListTasksPagesThroughEachMatchOnce(t *testing.T) {
	f := openFixture(t, Config{})
	for index := range 10 {
		f.putTask("a", fmt.Sprint(index), []ledgerpb.Status{pending, succeeded}[index%2])
		f.putTask("ab", fmt.Sprint(index), succeeded)
	}
	f.waitUntilWritten()
	for expected, filter := range map[string]*storepb.TaskFilter{
		"0123456789":           {Tenant: "a"},
		"02468":                {Statuses: []ledgerpb.Status{pending}},
		"13579":                {Tenant: "a", Statuses: []ledgerpb.Status{succeeded}},
		"1278":                 {Tenant: "a", RequestIds: []string{"8", "7", "absent", "2", "1", "1"}},
		"00112233445566778899": {},
		"":                     {Labels: map[string]string{"absent": ""}},
	} {
		var actual string
		for page, isFirst := (Page{Size: 3}), true; isFirst || page.Token != nil; isFirst = false {
			tasks, token, err := f.ListTasks(filter, page)
			if page.Token = token; err != nil || len(tasks) > page.Size {
				t.Fatalf("filter %v: %d tasks, error %v", filter, len(tasks), err)
			}
			for _, task := range tasks {
				actual += task.RequestId
			}
		}
		if actual != expected {
			t.Errorf("filter %v lists %q, expected %q", filter, actual, expected)
		}
	}
	_, token, _ := f.ListTasks(&storepb.TaskFilter{Tenant: "ab"}, Page{Size: 1})
	if _, _, err := f.ListTasks(&storepb.TaskFilter{Tenant: "a"}, Page{Size: 1, Token: token}); !errors.Is(err, ErrInvalidPageToken) {
		t.Errorf("another tenant's token: error = %v, expected %v", err, ErrInvalidPageToken)
	}
}

func TestArtifactsAndAuditAreListed(t *testing.T) {
	f := openFixture(t, Config{})
	for index, name := range []string{"z", "y", "x"} {
		f.now++
		f.commit(&ledgerpb.Transaction{
			Objects: []*ledgerpb.Object{{Id: uint64(index + 1), Tenant: "a", Name: name, ReservedBytes: 10}}, Audit: &ledgerpb.AuditRecord{Target: name},
		})
	}
	f.commit(&ledgerpb.Transaction{Objects: []*ledgerpb.Object{{Id: 2, Tenant: "a", Name: "y", Deleted: true}}})
	f.waitUntilWritten()

	if artifacts, _, err := f.ListArtifacts("a", Page{Size: 9}); len(artifacts) != 2 || artifacts[0].Name != "x" || artifacts[1].Name != "z" {
		t.Errorf("artifacts = %v, error %v, expected x and z", artifacts, err)
	}
	if usage, _, err := f.ListUsage("", Page{Size: 9}); len(usage) != 1 || usage[0].StorageBytes != 20 {
		t.Errorf("usage = %v, error %v, expected 20 bytes", usage, err)
	}
	if entries, _, err := f.ListAudit(f.now-1, Page{Size: 9}); len(entries) != 2 || entries[0].Record.Target != "y" {
		t.Errorf("audit = %v, error %v, expected y and x", entries, err)
	}
}

func TestFeedHasNoGapUntilItsCursorExpires(t *testing.T) {
	const count = 4 * recentCapacity
	f := openFixture(t, Config{FeedBytes: count * 30})
	for index := range count {
		if f.putTask("a", fmt.Sprint(index), succeeded); index%500 == 0 {
			f.waitUntilWritten()
		}
	}
	f.waitUntilWritten()
	floor := require.Value(f.readProgress()).FeedFloor
	if floor == 0 || floor >= count-recentCapacity {
		t.Fatalf("feed floor = %d, expected one between 0 and the ring's", floor)
	}
	if _, err := f.ReadFeed(t.Context(), floor-1); !errors.Is(err, ErrCursorExpired) {
		t.Errorf("error before the floor = %v, expected %v", err, ErrCursorExpired)
	}
	for _, after := range []uint64{floor, count - recentCapacity - 1, count - recentCapacity, count - 1} {
		for after < count {
			for _, transaction := range require.Value(f.ReadFeed(t.Context(), after)) {
				if after++; transaction.Sequence != after {
					t.Fatalf("sequence = %d, expected %d", transaction.Sequence, after)
				}
			}
		}
	}
}

func TestSnapshotReplacesEveryRowDurably(t *testing.T) {
	t.Run("rows", func(t *testing.T) { checkSnapshot(t, (*Store).OpenSnapshot) })
	t.Run("files", func(t *testing.T) { checkSnapshot(t, (*Store).OpenFileSnapshot) })
}

func checkSnapshot(t *testing.T, openSnapshot func(*Store) (raftlog.Snapshot, error)) {
	source := openFixture(t, Config{})
	source.putTask("a", "finished", succeeded)
	source.putTask("a", "live", pending)
	view := require.Value(openSnapshot(source.Store))
	source.putTask("a", "later", pending)
	source.waitUntilWritten()
	var stream bytes.Buffer
	require.Value(view.WriteTo(&stream))
	view.Close()
	fs := vfs.NewCrashableMem()
	target := openFixture(t, Config{FS: fs})
	for index := range 5 {
		target.putTask("b", fmt.Sprint(index), pending)
	}
	target.waitUntilWritten()
	target.waitForFilter(nil)

	for _, damaged := range []io.Reader{
		bytes.NewReader(stream.Bytes()[:stream.Len()-1]),
		io.MultiReader(bytes.NewReader(stream.Bytes()), iotest.ErrReader(errors.New("checksum"))),
	} {
		if target.StageSnapshot(view.Position(), damaged) == nil || target.InstallSnapshot(view.Position()) == nil {
			t.Fatal("an incomplete snapshot was staged or installed")
		}
	}
	if err := errors.Join(target.StageSnapshot(view.Position(), &stream), target.InstallSnapshot(view.Position())); err != nil {
		t.Fatal(err)
	}

	for _, f := range []*fixture{target, openFixture(t, Config{FS: fs.CrashClone(vfs.CrashCloneCfg{})})} {
		if position := f.loadState(); position != view.Position() || f.state.TaskCount() != 1 || f.WrittenSequence() != 2 {
			t.Errorf("position = %v with %d live tasks, expected %v with 1", position, f.state.TaskCount(), view.Position())
		}
		if f.findTask("a", "finished") == nil || f.findTask("a", "later") != nil || f.findTask("b", "0") != nil {
			t.Error("the history is not the snapshot's")
		}
		if transactions := require.Value(f.ReadFeed(t.Context(), 0)); len(transactions) != 2 {
			t.Errorf("the feed has %d transactions, expected 2", len(transactions))
		}
	}
}

func TestDamagedStoreIsSetAside(t *testing.T) {
	for _, pattern := range []string{"*.sst", "MANIFEST-*", "OPTIONS-*"} {
		t.Run(pattern, func(t *testing.T) {
			config := Config{FS: vfs.Default, Directory: filepath.Join(t.TempDir(), "store"), Logger: slog.New(slog.DiscardHandler)}
			f := openFixture(t, config)
			f.putTask("a", "x", pending)
			f.close()
			for _, path := range require.Value(filepath.Glob(filepath.Join(config.Directory, pattern))) {
				if err := os.WriteFile(path, bytes.Repeat([]byte{'x'}, len(require.Value(os.ReadFile(path)))), 0o600); err != nil {
					t.Fatal(err)
				}
			}

			if position := openFixture(t, config).loadState(); position != (raftlog.Position{}) {
				t.Errorf("position = %v, expected zero", position)
			}
			require.Value(os.Stat(config.Directory + ".damaged"))
		})
	}
}

func TestStoreInUseIsNotSetAside(t *testing.T) {
	config := Config{FS: vfs.Default, Directory: filepath.Join(t.TempDir(), "store"), Logger: slog.New(slog.DiscardHandler)}
	f := openFixture(t, config)
	f.putTask("a", "x", pending)
	if _, err := Open(config); !errors.Is(err, errLocked) || f.findTask("a", "x") == nil {
		t.Errorf("Open error = %v, expected %v and an intact store", err, errLocked)
	}
}

func TestStoreOfALaterPebbleIsRefusedAndKept(t *testing.T) {
	config := Config{FS: vfs.Default, Directory: filepath.Join(t.TempDir(), "store"), Logger: slog.New(slog.DiscardHandler)}
	f := openFixture(t, config)
	f.putTask("a", "x", pending)
	f.close()
	laterMarker := filepath.Join(config.Directory, "marker.format-version.000900.900")
	if err := os.WriteFile(laterMarker, nil, 0o600); err != nil {
		t.Fatal(err)
	}

	if _, err := Open(config); !errors.Is(err, ErrUnsupportedFormat) {
		t.Fatalf("Open error = %v, expected %v", err, ErrUnsupportedFormat)
	}
	if err := os.Remove(laterMarker); err != nil {
		t.Fatal(err)
	}
	if openFixture(t, config).findTask("a", "x") == nil {
		t.Error("the task is gone after the refusal")
	}
}
