package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

// ingestSmallTails makes the store ingest every tail of a few rows.
func (f *fixture) ingestSmallTails() {
	f.writerMutex.Lock()
	defer f.writerMutex.Unlock()
	for _, tail := range []*tableTail{&f.writer.feed, &f.writer.liveTasks, &f.writer.shortTasks} {
		tail.minIngestedBytes = 150
	}
}

func (f *fixture) listAllTasks(filter *storepb.TaskFilter) (all []*ledgerpb.Task) {
	for page := (Page{Size: 17}); ; {
		tasks, token, err := f.ListTasks(filter, page)
		if all, page.Token = append(all, require.Value(tasks, err)...), token; token == nil {
			return all
		}
	}
}

// checkTasks compares each kind of read with the last record of each task in records.
func (f *fixture) checkTasks(records []*ledgerpb.Task) {
	f.t.Helper()
	f.waitUntilWritten()
	expected := make([]*ledgerpb.Task, len(records)+1)
	for _, record := range records {
		expected[record.Id] = record
	}
	expected = slices.DeleteFunc(expected, func(task *ledgerpb.Task) bool { return task == nil })
	isEqual := func(a, b *ledgerpb.Task) bool { return proto.Equal(a, b) }
	for _, filter := range []*storepb.TaskFilter{{}, {Tenant: "a"}} {
		if actual := f.listAllTasks(filter); !slices.EqualFunc(actual, expected, isEqual) {
			f.t.Fatalf("filter %v lists %v, expected %v", filter, actual, expected)
		}
	}
	for _, task := range expected {
		finished := require.Value(f.FindFinishedTasks([]RequestKey{{"a", task.RequestId}})).Tasks[0]
		live, found := f.state.Task(task.Id), f.findTask("a", task.RequestId)
		if !isEqual(found, task) || isEqual(finished, task) != (task.Status == succeeded) || (live != nil) != (task.Status == pending) {
			f.t.Fatalf("found = %v, finished = %v, live = %v, expected %v", found, finished, live, task)
		}
	}
}

func TestTasksSurviveAgingAndCrashes(t *testing.T) {
	random, fs := rand.New(rand.NewPCG(5, 6)), vfs.NewCrashableMem()
	f := openFixture(t, Config{FS: fs, FeedBytes: 4000})
	// records has one element for each transaction.
	var records []*ledgerpb.Task
	var ingestionCount uint64
	for range 20 {
		f.ingestSmallTails()
		for range 60 {
			requestID := fmt.Sprintf("%05d", len(records))
			if live := f.state.Tasks(); len(live) > 0 && random.IntN(2) == 0 {
				requestID = live[max(0, len(live)-1-random.IntN(12))].RequestId
			}
			f.now += random.Int64N(maxUnflushedTaskAge / 10)
			records = append(records, f.putTask("a", requestID, []ledgerpb.Status{pending, succeeded}[random.IntN(2)]))
			if draw := random.IntN(100); draw == 0 {
				require.Value(0, f.Flush())
			} else if draw < 25 {
				f.waitUntilWritten()
			}
		}
		f.checkTasks(records)
		ingestionCount += f.db.Metrics().Ingest.Count
		durableIndex, now := f.DurableIndex(), f.now
		fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * random.IntN(2), RNG: random})
		f.close()

		f = openFixture(t, Config{FS: fs, FeedBytes: []int64{400, 4000}[random.IntN(2)]})
		if f.now, records = now, records[:f.state.Sequence()]; f.DurableIndex() < durableIndex {
			t.Fatalf("DurableIndex = %d after a crash, expected at least %d", f.DurableIndex(), durableIndex)
		}
		f.checkTasks(records)
	}
	if len(records) < 100 || ingestionCount < 100 {
		t.Errorf("%d transactions survived with %d ingestions, expected at least 100 of each", len(records), ingestionCount)
	}
}

func TestReadsMissNoTaskThatAgesMeanwhile(t *testing.T) {
	const taskCount = 200
	f := openFixture(t, Config{})
	f.ingestSmallTails()
	var writtenCount atomic.Int64
	var reader sync.WaitGroup
	defer reader.Wait()
	reader.Go(func() {
		for count := 0; count < taskCount && !t.Failed(); count = int(writtenCount.Load()) {
			for index := max(0, count-8); index < count; index++ {
				if task := require.Value(f.FindTask(RequestKey{"a", fmt.Sprint(index)})); task == nil || len(require.Value(f.ListDecisions(task))) != int(task.Decision.Version) {
					t.Errorf("task %d = %v, expected a record with all its decisions", index, task)
				}
			}
			for _, filter := range []*storepb.TaskFilter{{}, {Tenant: "a"}} {
				if actual := len(f.listAllTasks(filter)); actual < count || actual > int(writtenCount.Load())+1 {
					t.Errorf("filter %v lists %d tasks, expected %d to %d", filter, actual, count, writtenCount.Load()+1)
				}
			}
		}
	})
	for index := range taskCount {
		f.now += maxUnflushedTaskAge / 5
		if f.putTask("a", fmt.Sprint(index), pending); index > 0 {
			f.putTask("a", fmt.Sprint(index-1), succeeded)
		}
		f.waitUntilWritten()
		writtenCount.Add(1)
	}
}

func TestUnflushedTaskExpiresWithAShortRetention(t *testing.T) {
	f := openFixture(t, Config{})
	f.putTask("a", "x", succeeded)
	f.waitUntilWritten()
	for range 2 {
		f.now += 3000
		f.commit(&ledgerpb.Transaction{Policy: &ledgerpb.Policy{TaskRetention: 1000}})
		f.waitUntilWritten()
	}
	if tasks := f.listAllTasks(&storepb.TaskFilter{}); len(tasks) != 0 || f.countRows(tableRequests) != 0 {
		t.Errorf("tasks = %v with %d request keys, expected none", tasks, f.countRows(tableRequests))
	}
}
