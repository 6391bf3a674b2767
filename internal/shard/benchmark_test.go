package shard

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/consensus"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/gctune"
	"github.com/kobalt-orbital/umbra/internal/store"
)

// discardingStore has no history, and writes in no time.
type discardingStore struct {
	Store
	sequence uint64
}

func (s *discardingStore) Load(func(ledger.StoredRecords)) (consensus.Position, error) {
	return consensus.Position{}, nil
}

func (s *discardingStore) Append(commit store.Commit) { s.sequence += uint64(len(commit.Changes)) }
func (s *discardingStore) WrittenSequence() uint64    { return s.sequence }
func (s *discardingStore) DurableIndex() uint64       { return 0 }

func (s *discardingStore) ListFullTenants() map[string]bool { return nil }

func newBenchmarkCore(b *testing.B) *fixture {
	f := &fixture{Core: require.Value(NewCore(&discardingStore{}, slog.New(slog.DiscardHandler))), t: b, log: &scriptedLog{now: startTime, term: 1, lastIndex: 1}}
	f.SetLog(f.log)
	return f
}

func measureThreadTime(run func()) time.Duration {
	var start, end unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start) // The clock exists.
	run()
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end)
	return time.Duration(end.Nano() - start.Nano())
}

// runOnAnotherThread returns the CPU time that the calling thread spent waiting.
func runOnAnotherThread(run func()) time.Duration {
	return measureThreadTime(func() {
		var worker sync.WaitGroup
		worker.Go(run)
		worker.Wait()
	})
}

// BenchmarkCore measures the serial part of a shard, which bounds its rate. In
// virtual time, 4,000 cells get 100 tasks a millisecond, each of which runs for
// about 2 s and reports its exit. Pinned tasks overload the hottest platforms.
func BenchmarkCore(b *testing.B) {
	go gctune.Tune(b.Context())
	for _, pinnedPercent := range []int{0, 10} {
		b.Run(fmt.Sprintf("pinned=%d%%", pinnedPercent), func(b *testing.B) { benchmarkCore(b, pinnedPercent) })
	}
}

func benchmarkCore(b *testing.B, pinnedPercent int) {
	const cellCount, tasksPerStep, warmupSteps = 4000, 100, 4000
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	leader, follower := newBenchmarkCore(b), newBenchmarkCore(b)
	var leaderTime, followerTime time.Duration
	var byteCount int
	leader.log.onPropose = func(data []byte) {
		byteCount += len(data)
		follower.log.events = append(follower.log.events, follower.makeEntry(leader.log.term, data))
	}
	agent := leader.leadCells(cellCount)
	leader.runInBackground = func(run func()) { leaderTime -= runOnAnotherThread(run) }
	random := rand.New(rand.NewPCG(1, 1))
	tenants, platforms := rand.NewZipf(random, 1.01, 1, 2999), rand.NewZipf(random, 1.01, 1, cellCount/16-1)
	exits := map[int64][]*agentpb.NumberedReport{}
	runStep := func() {
		leader.log.now++
		now := leader.log.now
		follower.log.now = now
		commands := make([]*ledgerpb.Command, tasksPerStep)
		for index := range commands {
			commands[index] = makeSubmit(fmt.Sprint("tenant-", tenants.Uint64()), strconv.FormatUint(random.Uint64(), 36))
			spec, power, duration := commands[index].GetSubmit().Spec, 1000+random.Int64N(38_000), 1000+random.Int64N(2000)
			spec.Power, spec.MinPower, spec.Heat, spec.Duration, spec.MaxDuration, spec.Deadline = power, power, power, duration, duration, now+20_000
			if pinnedPercent > 0 && random.IntN(100) < pinnedPercent {
				spec.Platforms = []string{fmt.Sprint("p", platforms.Uint64())}
			}
		}
		lookup := &store.Lookup{Sequence: leader.committedSequence, Tasks: make([]*ledgerpb.Task, tasksPerStep)}
		// Other goroutines prepare the inputs, as in a server.
		handleExits := leader.prepareSessionRequest(agent.session, &agentpb.SessionRequest{Reports: exits[now]})
		submissions := newCall(commands, lookup, nil)
		leaderTime += measureThreadTime(func() {
			handleExits()
			leader.enqueueCall(submissions)
			leader.settle()
		})
		followerTime += measureThreadTime(follower.step)
		delete(exits, now)
		for _, update := range agent.takeUpdates() {
			for _, task := range update.Tasks {
				if end := max(now+1, task.StartedAt+task.Spec.Duration); task.WorkDone == 0 {
					exits[end] = append(exits[end], makeExit(task, end))
				}
			}
		}
	}
	for range warmupSteps {
		runStep()
	}
	leaderTime, followerTime, byteCount = 0, 0, 0
	for b.Loop() {
		runStep()
	}
	taskCount := float64(b.N * tasksPerStep)
	b.ReportMetric(float64(leaderTime)/taskCount, "leader-ns/task")
	b.ReportMetric(float64(followerTime)/taskCount, "follower-ns/task")
	b.ReportMetric(float64(byteCount)/taskCount, "logged-B/task")
	b.ReportMetric(float64(leader.state.TaskCount()), "live-tasks")
}

func makeExit(task *ledgerpb.Task, now int64) *agentpb.NumberedReport {
	exit := &ledgerpb.ExitReport{Instance: &ledgerpb.Instance{TaskId: task.Id, Epoch: task.Epoch}, WorkDone: ledger.ComputeTotalWork(task), ExitedAt: now}
	return &agentpb.NumberedReport{Report: &ledgerpb.Report{Cell: task.Cell, Kind: &ledgerpb.Report_Exit{Exit: exit}}}
}

// BenchmarkRestart measures the loading of a million live tasks on 4,000 cells, half of which
// wait, and the memory that they take.
func BenchmarkRestart(b *testing.B) {
	const taskCount, tasksPerCall = 1_000_000, 1000
	go gctune.Tune(b.Context())
	f := newFollower(b)
	f.CloseSession(f.leadCells(4000).session)
	for callIndex := range taskCount / tasksPerCall {
		commands := make([]*ledgerpb.Command, tasksPerCall)
		for index := range commands {
			commands[index] = makeSubmit(fmt.Sprint("tenant-", index), strconv.FormatUint(rand.Uint64(), 36))
			spec := commands[index].GetSubmit().Spec
			spec.Duration += int64(callIndex)
			if spec.MaxDuration = spec.Duration; index%2 == 0 {
				spec.EarliestStart = startTime + 5e6 + int64(callIndex)
			}
		}
		f.enqueue(nil, commands...)
		f.settle()
		if err := f.records.WaitUntilWritten(b.Context(), f.committedSequence); err != nil {
			b.Fatal(err)
		}
	}
	if err := f.records.Close(); err != nil {
		b.Fatal(err)
	}
	f.Core, f.records = nil, require.Value(store.Open(f.storeConfig))
	readLiveBytes := func() float64 {
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		return float64(memory.HeapAlloc)
	}
	emptyBytes := readLiveBytes()
	for b.Loop() {
		f.Core = require.Value(NewCore(f.records, slog.New(slog.DiscardHandler)))
	}
	if f.state.TaskCount() == 0 {
		b.Fatal("no task was loaded")
	}
	b.ReportMetric((readLiveBytes()-emptyBytes)/float64(f.state.TaskCount()), "heap-B/task")
	b.ReportMetric(float64(f.state.TaskCount()), "live-tasks")
	collectionStart := time.Now()
	runtime.GC()
	b.ReportMetric(float64(time.Since(collectionStart).Milliseconds()), "collection-ms")
	runtime.KeepAlive(f)
}
