package planner

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// loadDriver submits log-normal tasks of 20 W and 2 s on average, a tenth of
// them pinned, at a rate that fills 55% of the fleet, and reports their exits.
type loadDriver struct {
	*testShard
	random                      *rand.Rand
	tenants, platforms          []string
	submitCount, submitsPerTick int
	exits                       map[int64][]*pb.Task
}

func newLoadDriver(b *testing.B, cellCount int) *loadDriver {
	d := &loadDriver{testShard: newTestShard(b, cellCount/16, 16), random: rand.New(rand.NewPCG(1, 0)), submitsPerTick: cellCount / 40, exits: map[int64][]*pb.Task{}}
	d.changes = nil
	for index := range 3000 {
		d.tenants = append(d.tenants, fmt.Sprint("tenant-", index))
	}
	for index := range cellCount / 16 {
		d.platforms = append(d.platforms, fmt.Sprint("p", index))
	}
	return d
}

func (d *loadDriver) submitTask(options ...specOption) {
	duration := 1 + int64(1765*math.Exp(d.random.NormFloat64()/2))
	spec := d.newSpec(min(900, 1+int64(12*math.Exp(d.random.NormFloat64()))), duration, 10*second+5*duration, options...)
	if spec.Heat = spec.Power; d.submitCount%10 == 0 {
		spec.Platforms = d.platforms[d.random.IntN(len(d.platforms)):][:1]
	}
	d.submitCount++
	d.planner.Execute(d.now, &pb.Command{Kind: &pb.Command_Submit{Submit: &pb.SubmitCommand{
		Tenant: d.tenants[int(math.Pow(3000, d.random.Float64()))-1], RequestId: strconv.Itoa(d.submitCount), Spec: spec,
	}}})
}

// runTask submits one task, and after each millisecond's worth runs that millisecond's exits and ticks.
func (d *loadDriver) runTask() {
	if d.submitTask(); d.submitCount%d.submitsPerTick != 0 {
		return
	}
	if d.now++; d.now%second == 0 {
		for cell := range d.state.Cells("") {
			d.planner.RecordHeartbeat(d.now, cell.Record.Name)
		}
	}
	for _, task := range d.exits[d.now] {
		d.planner.Execute(d.now, newExitCommand(task, &pb.ExitReport{}))
	}
	delete(d.exits, d.now)
	for d.planner.NextWakeTime() <= d.now {
		d.planner.Tick(d.now)
	}
	for _, change := range d.planner.TakeChanges() {
		for _, task := range change.Tasks {
			if ledger.IsStarted(task.New) && !ledger.IsStarted(task.Old) {
				exitAt := max(d.now+1, lifecycle.GetReservationEnd(task.New)-lifecycle.ProfilePadding)
				d.exits[exitAt] = append(d.exits[exitAt], task.New)
			}
		}
	}
}

// BenchmarkTaskLifecycle measures a decision and its exit, with the ledger's
// apply and the building of the commands, in the steady state.
func BenchmarkTaskLifecycle(b *testing.B) {
	for _, size := range []struct{ cellCount, waitingCount int }{{640, 0}, {4000, 0}, {16_000, 0}, {4000, 300_000}} {
		b.Run(fmt.Sprintf("cells=%d/waiting=%d", size.cellCount, size.waitingCount), func(b *testing.B) {
			d := newLoadDriver(b, size.cellCount)
			emptyBytes := measureHeap()
			for range size.waitingCount {
				delay := hour + d.random.Int64N(hour)
				d.submitTask(func(spec *pb.Spec) { spec.EarliestStart, spec.Deadline = d.now+delay, spec.Deadline+delay })
				d.planner.TakeChanges()
			}
			for range 4 * second * d.submitsPerTick {
				d.runTask()
			}
			bytesPerTask := float64(measureHeap()-emptyBytes) / float64(d.state.TaskCount())
			b.ReportAllocs()
			for b.Loop() {
				d.runTask()
			}
			b.ReportMetric(bytesPerTask, "live-B/task")
		})
	}
}

func measureHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// BenchmarkRejectExpired measures the rejection of each of 500,000 waiters that have expired during an outage.
func BenchmarkRejectExpired(b *testing.B) {
	const taskCount = 500_000
	for b.Loop() {
		b.StopTimer()
		s := newTestShard(b, 4, 16)
		s.submitMany("filler", 64, 1750, hour, hour+2*second)
		for index := range int64(taskCount) {
			s.planner.Execute(s.now, newSubmitCommand(fmt.Sprint("task", index), s.newSpec(100+index*7919%700, second, minute+index*104729%2000, asBatch)))
			s.planner.TakeChanges()
		}
		s.now += 2 * minute
		s.planner.BecomeLeader(s.now)
		b.StartTimer()
		for s.state.TaskCount() > 64 {
			s.planner.Tick(s.now)
			s.planner.TakeChanges()
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*taskCount), "ns/task")
}
