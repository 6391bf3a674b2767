package store

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/raftlog"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

const (
	started  = ledgerpb.Status_STATUS_STARTED
	rejected = ledgerpb.Status_STATUS_REJECTED
)

var listedStatuses = []ledgerpb.Status{pending, started, succeeded, ledgerpb.Status_STATUS_FAILED, ledgerpb.Status_STATUS_CANCELLED, rejected}

func drawName(random *rand.Rand, names ...string) string { return names[random.IntN(len(names))] }

func drawLabels(random *rand.Rand) map[string]string {
	labels := map[string]string{}
	for range random.IntN(3) {
		labels[drawName(random, "a", "ab", "c")] = drawName(random, "", "b", "x")
	}
	return labels
}

// commitRandomTasks creates, changes, finishes and requeues tasks, and returns them with those of tasks.
func (f *fixture) commitRandomTasks(random *rand.Rand, tasks []*ledgerpb.Task, changeCount int) []*ledgerpb.Task {
	for range changeCount {
		f.now += 100
		transaction, index := &ledgerpb.Transaction{}, random.IntN(2*len(tasks)+1)
		if index >= len(tasks) {
			index, tasks = len(tasks), append(tasks, &ledgerpb.Task{
				Id: f.state.Sequence() + 1, Tenant: drawName(random, "a", "ab"), RequestId: strconv.FormatUint(random.Uint64(), 3),
				Spec: &ledgerpb.Spec{Labels: drawLabels(random), Pipeline: &ledgerpb.Pipeline{Group: drawName(random, "", "a", "g")}},
			})
		} else if ledger.IsFinished(tasks[index]) {
			transaction.RequeuedTask = ledger.ReplaceSpec(tasks[index], nil)
		}
		task := ledger.CopyMessage(tasks[index])
		task.Status, task.Move, task.FinishedAt = listedStatuses[random.IntN(len(listedStatuses))], nil, f.now
		task.Decision = &ledgerpb.Decision{Version: task.Decision.GetVersion() + 1, Outcome: umbrav1.Outcome(1 + random.IntN(5))}
		if transaction.RequeuedTask != nil {
			task.Status, task.RequeueCount = pending, task.RequeueCount+1
		}
		if task.Status == started && random.IntN(2) == 0 {
			task.Move = &ledgerpb.Move{}
		}
		tasks[index], transaction.Tasks = task, []*ledgerpb.Task{task}
		f.commit(transaction)
		if random.IntN(20) == 0 {
			f.waitUntilWritten()
		}
	}
	f.waitUntilWritten()
	return tasks
}

func (f *fixture) listIDs(filter *storepb.TaskFilter, pageSize int) (ids []uint64, pageCount int) {
	for page := (Page{Size: pageSize}); pageCount == 0 || page.Token != nil; pageCount++ {
		tasks, token, err := f.ListTasks(filter, page)
		require.NoError(f.t, err)
		for _, task := range tasks {
			ids = append(ids, task.Id)
		}
		page.Token = token
	}
	return ids, pageCount
}

// checkRandomLists compares lists with MatchTask on each of tasks.
func (f *fixture) checkRandomLists(random *rand.Rand, tasks []*ledgerpb.Task) {
	matchCount := 0
	for range 400 {
		filter := &storepb.TaskFilter{
			Tenant: drawName(random, "", "a"), Labels: drawLabels(random), Group: drawName(random, "", "", "a"),
			HasMove: random.IntN(8) == 0, RequestIdPrefix: drawName(random, "", "", "1"),
		}
		for range random.IntN(3) {
			filter.Statuses = append(filter.Statuses, listedStatuses[random.IntN(len(listedStatuses))])
		}
		if random.IntN(6) == 0 {
			filter.Outcomes = []umbrav1.Outcome{umbrav1.Outcome_OUTCOME_NEEDS_APPROVAL}
		}
		matches := slices.DeleteFunc(slices.Clone(tasks), func(task *ledgerpb.Task) bool { return !MatchTask(filter, task) })
		if filter.Tenant != "" {
			slices.SortFunc(matches, func(a, b *ledgerpb.Task) int { return cmp.Compare(a.RequestId, b.RequestId) })
		}
		matchCount += len(matches)
		if ids, _ := f.listIDs(filter, 7); !slices.EqualFunc(ids, matches, func(id uint64, task *ledgerpb.Task) bool { return id == task.Id }) {
			f.t.Fatalf("filter %v lists %v, expected %d tasks", filter, ids, len(matches))
		}
	}
	if matchCount < 1000 {
		f.t.Errorf("the filters match %d tasks, expected at least 1000", matchCount)
	}
}

func TestIndexedListsEqualAScan(t *testing.T) {
	f, random := openFixture(t, Config{}), rand.New(rand.NewPCG(1, 1))
	tasks := f.commitRandomTasks(random, nil, 800)
	if f.writer.progress.FlushedTaskId == 0 || f.writer.progress.FlushedTaskId >= tasks[len(tasks)-1].Id {
		t.Fatal("expected flushed and unflushed tasks")
	}
	f.checkRandomLists(random, tasks)
}

func TestListAmongCandidatesHasThePagesOfAScan(t *testing.T) {
	f, random := openFixture(t, Config{}), rand.New(rand.NewPCG(3, 1))
	tasks := f.commitRandomTasks(random, nil, 800)
	for _, filter := range []*storepb.TaskFilter{{}, {Tenant: "a"}, {Tenant: "a", RequestIdPrefix: "1"}, {Tenant: "ab", HasMove: true}, {Group: "g"}} {
		filter.Statuses = []ledgerpb.Status{started}
		expectedIDs, _ := f.listIDs(filter, 5)
		var ids []uint64
		// The two methods take each other's tokens.
		for page, pageCount := (Page{Size: 5}), 0; pageCount == 0 || page.Token != nil; pageCount++ {
			listed, token, err := f.ListTasksAmong(tasks, filter, page)
			if pageCount%3 == 1 {
				listed, token, err = f.ListTasks(filter, page)
			}
			require.NoError(t, err)
			for _, task := range listed {
				ids = append(ids, task.Id)
			}
			page.Token = token
		}
		if len(ids) <= 5 || !slices.Equal(ids, expectedIDs) {
			t.Errorf("filter %v lists %v, expected %v, which must exceed one page", filter, ids, expectedIDs)
		}
	}
	if listed, _, err := f.ListTasksAmong(nil, &storepb.TaskFilter{Statuses: []ledgerpb.Status{started}}, Page{Size: 5}); len(listed) > 0 || err != nil {
		t.Errorf("without candidates, the list has %d tasks and the error %v", len(listed), err)
	}
}

func TestTermsExpireWithTheirTasks(t *testing.T) {
	const retention = 1_000_000
	f, random := openFixture(t, Config{}), rand.New(rand.NewPCG(2, 1))
	f.commit(&ledgerpb.Transaction{Policy: &ledgerpb.Policy{TaskRetention: retention, ObjectRetention: retention}})
	for _, old := range f.commitRandomTasks(random, nil, 300) {
		if task := ledger.CopyMessage(old); !ledger.IsFinished(old) {
			task.Status, task.Move = rejected, nil
			f.commit(&ledgerpb.Transaction{Tasks: []*ledgerpb.Task{task}})
		}
	}
	for range 3 {
		f.now += retention
		f.commit(&ledgerpb.Transaction{})
		f.waitUntilWritten()
	}
	if count := f.countRows(tableTerms) + f.countRows(tableTenantTerms); count != 0 {
		t.Errorf("%d rows of terms remain, expected 0", count)
	}
}

func TestTasksOfAnEarlierReleaseAreListedWithoutTerms(t *testing.T) {
	config, random := Config{FS: vfs.NewMem()}, rand.New(rand.NewPCG(3, 1))
	f := openFixture(t, config)
	tasks := f.commitRandomTasks(random, nil, 300)
	require.NoError(t, f.Flush())
	progress := ledger.CopyMessage(f.writer.progress)
	progress.TermSequence = 0
	require.NoError(t, f.db.Set(makeNumberKey(tableProgress), require.Value(encodeRecord(progress)), pebble.NoSync))
	require.NoError(t, f.db.DeleteRange([]byte{tableTerms}, []byte{tableTenantTerms + 1}, pebble.NoSync))
	for range 2 {
		f.close()
		now := f.now
		f = openFixture(t, config)
		f.now = now
		f.checkRandomLists(random, tasks)
		tasks = f.commitRandomTasks(random, tasks, 100)
	}
}

// appendHistory commits taskCount finished tasks, of which the last liveCount stay pending. One in 10,000 is rejected, and each 1,000 share a label.
func (f *fixture) appendHistory(taskCount, liveCount int) {
	random := rand.New(rand.NewPCG(1, 1))
	tenants := rand.NewZipf(random, 1.1, 1, 2999)
	for sequence := uint64(0); sequence < uint64(taskCount); f.now += 1000 {
		commit, batch := Commit{Position: raftlog.Position{Index: sequence + 2, Term: 1}}, &storepb.Batch{}
		for labels := map[string]string{"campaign": fmt.Sprint(sequence / 1000)}; len(commit.Changes) < 1000; {
			sequence++
			task := makeTask(random, sequence, RequestKey{fmt.Sprint("tenant-", tenants.Uint64()), strconv.FormatUint(random.Uint64(), 36)}, f.now)
			if task.Spec.Labels = labels; sequence%10_000 == 0 {
				task.Status, task.FinishedAt = rejected, f.now
			} else if sequence <= uint64(taskCount-liveCount) {
				task.Status, task.FinishedAt = succeeded, f.now
			}
			transaction := &ledgerpb.Transaction{Sequence: sequence, Time: f.now, Tasks: []*ledgerpb.Task{task}}
			batch.Transactions = append(batch.Transactions, transaction)
			commit.Changes = append(commit.Changes, &ledger.Change{Transaction: transaction, Encoded: require.Value(transaction.MarshalVT()), Tasks: make([]ledger.Replacement[ledgerpb.Task], 1)})
		}
		commit.Data = require.Value(batch.MarshalVT())
		f.Append(commit)
		if sequence%20_000 == 0 || sequence >= uint64(taskCount) {
			require.NoError(f.t, f.WaitUntilWritten(f.t.Context(), sequence))
		}
	}
}

func listRareFilters(taskCount int) map[string]*storepb.TaskFilter {
	lastLabel, live := map[string]string{"campaign": fmt.Sprint(taskCount/1000 - 1)}, []ledgerpb.Status{pending}
	return map[string]*storepb.TaskFilter{
		"rejected":        {Statuses: []ledgerpb.Status{rejected}},
		"label":           {Labels: lastLabel},
		"pending-label":   {Labels: lastLabel, Statuses: live},
		"absent-group":    {Group: "absent"},
		"moving":          {HasMove: true, Statuses: []ledgerpb.Status{started}},
		"approvals":       {Outcomes: []umbrav1.Outcome{umbrav1.Outcome_OUTCOME_NEEDS_APPROVAL}, Statuses: live},
		"tenant-rejected": {Tenant: "tenant-0", Statuses: []ledgerpb.Status{rejected}},
		"tenant-label":    {Tenant: "tenant-0", Labels: lastLabel},
		"tenant-pending":  {Tenant: "tenant-0", Statuses: live},
	}
}

func TestRareMatchesTakeOnePage(t *testing.T) {
	const taskCount = 7 * pageRowLimit
	f := openFixture(t, Config{})
	f.appendHistory(taskCount, 1000)
	for name, filter := range listRareFilters(taskCount) {
		if _, pageCount := f.listIDs(filter, 2000); pageCount != 1 {
			t.Errorf("filter %s takes %d pages, expected 1", name, pageCount)
		}
	}
}

// BenchmarkFilteredPage measures the time until the first 100 matches among 6 million tasks, of which 884,000 are unfinished.
func BenchmarkFilteredPage(b *testing.B) {
	const taskCount, pageSize = 6_000_000, 100
	f := openFixture(b, Config{FS: vfs.Default, Directory: b.TempDir()})
	f.appendHistory(taskCount, 884_000)
	require.NoError(b, f.Flush())
	b.Logf("the store has %d MB", f.DiskBytes()/1e6)
	for name, filter := range listRareFilters(taskCount) {
		b.Run(name, func(b *testing.B) {
			var slowest time.Duration
			for b.Loop() {
				start := time.Now()
				for page, isFirst := (Page{Size: pageSize}), true; isFirst || page.Token != nil && page.Size > 0; isFirst = false {
					tasks, token, err := f.ListTasks(filter, page)
					require.NoError(b, err)
					page = Page{Size: page.Size - len(tasks), Token: token}
				}
				slowest = max(slowest, time.Since(start))
			}
			b.ReportMetric(slowest.Seconds()*1000, "slowest-ms")
		})
	}
}
