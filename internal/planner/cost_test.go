package planner

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/estimates"
	"github.com/kobalt-orbital/umbra/internal/planner/migration"
)

// countWork returns how many records call reads from the ledger and writes to it.
func (d *fleetDriver) countWork(call func()) int64 {
	readCount := d.state.ReadCount()
	call()
	work := d.state.ReadCount() - readCount
	for _, change := range d.planner.committer.ListChanges() {
		work += int64(len(change.Tasks) + len(change.Cells) + len(change.Objects))
	}
	return work
}

func (d *fleetDriver) countTasks(isCounted func(*pb.Task) bool) int {
	return d.state.TaskCount() - len(slices.DeleteFunc(d.state.Tasks(), isCounted))
}

func (d *fleetDriver) drainFaultyCells() {
	for _, name := range d.cellNames {
		if d.getBehavior(name) != agentsRun {
			d.executeCommand("drain", &pb.Command{Kind: &pb.Command_Drain{Drain: &pb.DrainCommand{Cell: name, Draining: true}}})
		}
	}
}

// Each event concerns 4,000 to 16,000 tasks, and must neither do their work in one call nor repeat it.
func TestMassEventsTakeBoundedWorkInEachCall(t *testing.T) {
	if testing.Short() {
		t.Skip("takes several seconds")
	}
	t.Parallel()
	const taskCount, maxCallWork = 16_000, 3_000
	isMoving := func(task *pb.Task) bool { return task.Move != nil }
	isRestarted := func(task *pb.Task) bool { return task.Epoch > 1 }
	for name, event := range map[string]struct {
		fault      agentBehavior
		stateBytes int64
		begin      func(*fleetDriver)
		// At least minAffected tasks must end up with isAffected, for at most maxTaskWork for each task of the shard.
		isAffected  func(*pb.Task) bool
		minAffected int
		maxTaskWork int64
	}{
		"link outage": {fault: agentsDisconnect, maxTaskWork: 1},
		"fencing": {
			fault: agentsDisconnect, begin: func(d *fleetDriver) { d.setPolicy(&pb.Policy{PlatformTimeout: 9 * second}) },
			isAffected: isRestarted, minAffected: taskCount / 5, maxTaskWork: 5,
		},
		"evacuation that never ends": {
			fault: agentsIgnore, begin: (*fleetDriver).drainFaultyCells, isAffected: isMoving, minAffected: taskCount / 5, maxTaskWork: 5,
		},
		"evacuation of data": {
			fault: agentsIgnore, stateBytes: 1000, begin: (*fleetDriver).drainFaultyCells, isAffected: isMoving, minAffected: 8 * migration.MaxConcurrentMoves, maxTaskWork: 60,
		},
		"cut to nothing": {
			fault: agentsIgnore, begin: func(d *fleetDriver) { d.publishLimits(d.cellNames[:len(d.cellNames)/4], 200) },
			isAffected: isMoving, minAffected: taskCount / 5, maxTaskWork: 20,
		},
		"jobs that do no work": {
			fault: agentsStall, begin: func(d *fleetDriver) { d.publishLimits(d.cellNames, 700) },
			isAffected: func(task *pb.Task) bool { return task.Revision > 1 && task.WorkDone == 0 }, minAffected: taskCount / 5, maxTaskWork: 50,
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newFleetDriver(t, fleetLoad{platformCount: 32, meanDuration: 95 * second, stateBytes: event.stateBytes, fault: event.fault, faultyPercent: 25})
			for range taskCount {
				d.submitTask()
			}
			var totalWork int64
			d.observeCall = func(kind string, call func()) {
				work := d.countWork(call)
				if totalWork += work; work > maxCallWork {
					t.Fatalf("one %s read and wrote %d records, expected at most %d", kind, work, maxCallWork)
				}
			}
			if event.begin != nil {
				event.begin(d)
			}
			d.runFor(12 * second)

			if totalWork > event.maxTaskWork*taskCount {
				t.Errorf("the planner read and wrote %d records, expected at most %d", totalWork, event.maxTaskWork*taskCount)
			}
			if event.isAffected != nil && d.countTasks(event.isAffected) < event.minAffected {
				t.Errorf("affected tasks = %d, expected at least %d", d.countTasks(event.isAffected), event.minAffected)
			}
		})
	}
}

func TestOneTickStartsPartOfACrowdedCell(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.publish("p0-c0", 200)
	s.submitMany("task", 500, 1, minute, hour)
	s.advance(estimates.RestoreDelay)
	s.tryCommand(newPublishCommand(s.newPublication("p0-c0", 2000)))

	s.planner.Tick(s.now)
	if count := len(s.planner.committer.ListChanges()); count > commit.TickCost/commit.RecordCost {
		t.Errorf("one Tick committed %d transactions, expected at most %d", count, commit.TickCost/commit.RecordCost)
	}
	s.collectChanges()
	s.settle()
	expectEqual(t, "started power", s.sumPower("task"), 500)
}

func TestBusyPlannerRationsOptionalRetries(t *testing.T) {
	const waiterCount, duration = 2_000, 100
	countReads := func(costPerMillisecond int64) int64 {
		s := newTestShard(t, 1, 1)
		s.publish("p0-c0", 200)
		s.submitMany("task", waiterCount, 10, minute, hour)
		s.now += firstRetryDelay
		s.planner.committer.AddCost(firstRetryDelay * costPerMillisecond)
		readCount := s.state.ReadCount()
		s.advance(duration)
		return s.state.ReadCount() - readCount
	}
	if idleCount, busyCount := countReads(0), countReads(busyCostRate); idleCount < waiterCount || busyCount == 0 || busyCount > waiterCount*3/4 {
		t.Errorf("reads = %d when idle and %d when busy, expected all of %d waiters and a part", idleCount, busyCount, waiterCount)
	}
}

func TestOptionalRetriesPauseWhileRequestsWait(t *testing.T) {
	const waiterCount = 200
	s := newTestShard(t, 1, 1)
	s.publish("p0-c0", 200)
	s.submitMany("task", waiterCount, 10, minute, hour)
	s.now += minute
	countReads := func(duration int64) int64 {
		readCount := s.state.ReadCount()
		s.advance(duration)
		return s.state.ReadCount() - readCount
	}

	s.planner.PostponeOptionalWork(s.now)

	if pausedCount, laterCount := countReads(optionalWorkDelay-1), countReads(optionalWorkDelay); pausedCount >= waiterCount/2 || laterCount < waiterCount {
		t.Errorf("reads = %d during the pause and %d after it, expected few and all of %d waiters", pausedCount, laterCount, waiterCount)
	}
}

// BenchmarkFleet plays one shard of the large load tests in virtual time. It reports the share
// of a core that each kind of call takes, and the 99.99th percentile of the time of a Tick.
func BenchmarkFleet(b *testing.B) {
	wave := fleetLoad{platformCount: 267, tasksPerSecond: 2700, meanDuration: 95 * second, pinnedShare: 0.01, rampTime: 60 * second, waitingCount: 330_000}
	for name, play := range map[string]func(b *testing.B) (*fleetDriver, int64){
		"hot-platforms": func(b *testing.B) (*fleetDriver, int64) {
			d := newFleetDriver(b, fleetLoad{platformCount: 250, tasksPerSecond: 100_000, meanDuration: 2 * second, pinnedShare: 0.1})
			d.runFor(15 * second)
			return d, 15 * second
		},
		"wave": func(b *testing.B) (*fleetDriver, int64) {
			d := newFleetDriver(b, wave)
			d.runFor(4 * minute)
			return d, minute
		},
		"stalled-jobs": func(b *testing.B) (*fleetDriver, int64) {
			d := newFleetDriver(b, wave)
			d.fault, d.faultyPercent = agentsStall, 20
			d.runFor(4 * minute)
			return d, 20 * second
		},
		"link-outage": func(b *testing.B) (*fleetDriver, int64) {
			d := newFleetDriver(b, wave)
			d.fault, d.faultyPercent = agentsIgnore, 40
			d.runFor(4 * minute)
			d.fault = agentsDisconnect
			d.runFor(7 * second)
			return d, 10 * second
		},
	} {
		b.Run(name, func(b *testing.B) {
			d, duration := play(b)
			busyTimes := map[string]time.Duration{}
			var tickTimes []time.Duration
			d.observeCall = func(kind string, call func()) {
				start := time.Now()
				call()
				if busyTimes[kind] += time.Since(start); kind == "tick" {
					tickTimes = append(tickTimes, time.Since(start))
				}
			}
			for b.Loop() {
				d.runFor(duration)
			}
			for kind, busyTime := range busyTimes {
				b.ReportMetric(100*float64(busyTime.Milliseconds())/float64(int64(b.N)*duration), fmt.Sprint(kind, "-%"))
			}
			slices.Sort(tickTimes)
			b.ReportMetric(1000*tickTimes[len(tickTimes)*9999/10000].Seconds(), "tick-ms")
		})
	}
}

// Jobs that have outlasted their reservations each search for victims in a full fleet, on a leader that ticks only every 10 ms.
func TestPreemptionSearchBoundsTimerLatency(t *testing.T) {
	if testing.Short() {
		t.Skip("takes several seconds")
	}
	t.Parallel()
	const maxExpectedLateness = 2 * second
	d := newFleetDriver(t, fleetLoad{platformCount: 1, tasksPerSecond: 800, meanDuration: 2 * second, fault: agentsStall, faultyPercent: 100})
	lateness, caughtUpAt := int64(0), d.now
	d.observeCall = func(kind string, call func()) {
		if kind != "tick" || d.now%10 == 0 {
			call()
		}
		if d.planner.backlog.deadlineTimers.first.getKey() > d.now {
			caughtUpAt = d.now
		}
		lateness = max(lateness, d.now-caughtUpAt)
	}
	d.runFor(25 * second)

	if lateness > maxExpectedLateness {
		t.Errorf("alarms were due for %d ms without a break, expected at most %d", lateness, maxExpectedLateness)
	}
}
