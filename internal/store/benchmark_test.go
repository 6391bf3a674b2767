package store

import (
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/raftlog"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

func readCPUTime(clock int32) time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(clock, &now) // The clock exists.
	return time.Duration(now.Nano())
}

// makeTask returns a record with the size and the entropy of a real one.
func makeTask(random *rand.Rand, id uint64, key RequestKey, now int64) *ledgerpb.Task {
	power, duration, cell := 1000+random.Int64N(40_000), 1000+random.Int64N(2000), "p"+strconv.Itoa(random.IntN(250))+"-c"+strconv.Itoa(random.IntN(16))
	return &ledgerpb.Task{
		Id: id, Tenant: key.Tenant, RequestId: key.RequestID, Revision: 1, Status: pending, Cell: cell, Epoch: 1, WorkTime: now, SubmittedAt: now, StartedAt: now,
		Spec:        &ledgerpb.Spec{Power: power, MinPower: power, Heat: power, Duration: duration, MaxDuration: duration, Deadline: now + random.Int64N(30_000), MaxAttempts: 1},
		Decision:    &ledgerpb.Decision{Version: 1, Outcome: 1, Reason: 1, DecidedAt: now, Requested: power, Available: random.Int64N(2e6), WindowStart: now, WindowEnd: now + duration, Cell: cell},
		Reservation: []*ledgerpb.Segment{{Start: now, End: now + duration, Power: power, Heat: power}},
	}
}

// BenchmarkStore measures the CPU time of a task's lookup, creation and finish
// about 2 s later, flushes and compactions included. One iteration is 100 tasks
// and at least 1 ms; -benchtime 40000x reaches a steady state.
func BenchmarkStore(b *testing.B) {
	const tasksPerEntry = 100
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	f := openFixture(b, Config{FS: vfs.Default, Directory: b.TempDir()})
	random := rand.New(rand.NewPCG(1, 1))
	tenants := rand.NewZipf(random, 1.01, 1, 2999)
	exits, startTime := map[int][]*ledgerpb.Task{}, time.Now()
	var sequence uint64
	var lookupTime time.Duration
	processStart, threadStart := readCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID), readCPUTime(unix.CLOCK_THREAD_CPUTIME_ID)
	for entryIndex := 0; b.Loop(); entryIndex++ {
		time.Sleep(time.Until(startTime.Add(time.Duration(entryIndex) * time.Millisecond)))
		now := 1_800_000_000_000 + int64(entryIndex)
		commit, batch := Commit{Position: raftlog.Position{Index: uint64(entryIndex + 2), Term: 1}}, &storepb.Batch{}
		addTask := func(old, task *ledgerpb.Task) {
			sequence++
			transaction := &ledgerpb.Transaction{Sequence: sequence, Time: now, Tasks: []*ledgerpb.Task{task}}
			batch.Transactions = append(batch.Transactions, transaction)
			commit.Changes = append(commit.Changes, &ledger.Change{Transaction: transaction, Encoded: require.Value(transaction.MarshalVT()), Tasks: []ledger.Replacement[ledgerpb.Task]{{Old: old}}})
		}
		keys := make([]RequestKey, tasksPerEntry)
		for index := range keys {
			keys[index] = RequestKey{"tenant-" + strconv.FormatUint(tenants.Uint64(), 10), strconv.FormatUint(random.Uint64(), 36)}
			task := makeTask(random, sequence+1, keys[index], now)
			addTask(nil, task)
			exitIndex := entryIndex + 1 + int(1765*math.Exp(random.NormFloat64()/2))
			exits[exitIndex] = append(exits[exitIndex], task)
		}
		for _, old := range exits[entryIndex] {
			finished := makeTask(random, old.Id, RequestKey{old.Tenant, old.RequestId}, old.SubmittedAt)
			finished.Status, finished.Revision, finished.Reservation, finished.FinishedAt = succeeded, 2, nil, now
			addTask(old, finished)
		}
		delete(exits, entryIndex)
		lookupTime -= readCPUTime(unix.CLOCK_THREAD_CPUTIME_ID)
		require.Value(f.FindFinishedTasks(keys))
		lookupTime += readCPUTime(unix.CLOCK_THREAD_CPUTIME_ID)
		commit.Data = require.Value(batch.MarshalVT())
		f.Append(commit)
		if sequence > 8*writeTransactions {
			if err := f.waitForWatermark(b.Context(), &f.written, sequence-8*writeTransactions); err != nil {
				b.Fatal(err)
			}
		}
	}
	taskCount, metrics := float64(b.N*tasksPerEntry), f.db.Metrics()
	backgroundTime := readCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID) - processStart - (readCPUTime(unix.CLOCK_THREAD_CPUTIME_ID) - threadStart)
	total := metrics.Total()
	b.ReportMetric(float64(backgroundTime)/taskCount, "write-ns/task")
	b.ReportMetric(float64(lookupTime)/taskCount, "lookup-ns/task")
	b.ReportMetric(float64(total.TableBytesFlushed+total.TableBytesCompacted+total.BlobBytesFlushed+total.BlobBytesCompacted)/taskCount, "written-B/task")
	b.ReportMetric(float64(metrics.DiskSpaceUsage())/taskCount, "stored-B/task")
}
