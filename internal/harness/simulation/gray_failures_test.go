package simulation

import (
	"slices"
	"testing"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/harness/simulation/world"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// scriptedFleet runs the fleet workload without random faults or tasks.
type scriptedFleet struct {
	scriptedCluster
	fleet *fleetWorkload
	shard *ledgerChecker
	// victim is the cell that tasks prefer.
	victim *cell
}

func runFleetScript(t *testing.T, script func(f scriptedFleet)) {
	t.Parallel()
	for seed := range uint64(scriptedSeedCount) {
		c := scriptedCluster{newCluster(world.New(seed, nil), Counters{}, 3), t, seed}
		c.network.Latency, c.syncLatency = time.Millisecond, time.Millisecond
		w := newFleetWorkload(c.cluster, 1)
		c.workload, w.operationLatency = w, 5*time.Millisecond
		c.start()
		w.startCells()
		c.runFor(3 * time.Second)
		script(scriptedFleet{c, w, w.shards[0], w.cells[0]})
	}
}

// submitJobs submits count synthetic jobs with data, and prefers the victim for every third.
func (f scriptedFleet) submitJobs(count int, duration, timeout time.Duration) (requests []*request) {
	for index := range count {
		r := f.fleet.addRequest()
		r.spec = &ledgerpb.Spec{
			Power: 10_000, MinPower: 10_000, Heat: 10_000, Duration: duration.Milliseconds(), MaxDuration: duration.Milliseconds(),
			Deadline: f.getTrueTime().Add(timeout).UnixMilli(), Priority: umbrav1.Priority_PRIORITY_STANDARD, StateBytes: 1_000, MaxAttempts: 1,
		}
		if index%3 == 0 {
			r.spec.Cells = []string{f.victim.name}
		}
		f.fleet.leaderHints[0] = f.findLeader(0).server
		f.fleet.submit(r, f.fleet.getLatestView())
		requests = append(requests, r)
	}
	return requests
}

func (f scriptedFleet) waitForSuccess(timeout time.Duration, requests []*request) {
	f.t.Helper()
	f.waitUntil(timeout, "every task has succeeded", func() bool {
		return !slices.ContainsFunc(requests, func(r *request) bool {
			return f.shard.findTask(r.key.RequestId).GetStatus() != ledgerpb.Status_STATUS_SUCCEEDED
		})
	})
}

func (f scriptedFleet) getVictimRecord() *ledgerpb.Cell { return f.shard.cells[f.victim.name] }

func (f scriptedFleet) waitForVictimReturn(timeout time.Duration) {
	f.t.Helper()
	f.waitUntil(timeout, "the victim is schedulable", func() bool { return ledger.IsSchedulable(f.getVictimRecord()) })
}

func TestStalledDiskIsQuarantinedDrainsAndReturns(t *testing.T) {
	runFleetScript(t, func(f scriptedFleet) {
		repair := f.victim.injectDiskStall(time.Hour)
		f.waitForSuccess(15*time.Second, f.submitJobs(30, 2*time.Second, 15*time.Second))
		f.require(ledger.HasDiskFault(f.getVictimRecord()), "record = %v, expected a quarantine", f.getVictimRecord())

		f.victim.crash()
		f.victim.start()
		undrain := f.victim.injectDrain(0)
		f.runFor(15 * time.Second)
		cell := getMachine(f.findLeader(0).server, f.shard).core.State().Cell(f.victim.name)
		f.require(cell.TaskCount()+cell.ObjectCount() == 0 && ledger.HasDiskFault(cell.Record),
			"the drained cell has %d tasks, %d copies and the record %v, expected only a quarantine", cell.TaskCount(), cell.ObjectCount(), cell.Record)

		undrain()
		repair()
		f.waitForVictimReturn(10 * time.Second)
	})
}

func TestShortStallCostsLongJobNoWork(t *testing.T) {
	runFleetScript(t, func(f scriptedFleet) {
		long := f.submitJobs(1, 40*time.Second, time.Hour)
		f.runFor(20 * time.Second)
		f.victim.injectDiskStall(7 * time.Second)
		short := f.submitJobs(1, time.Second, time.Hour)
		f.waitUntil(7*time.Second, "the victim is quarantined", func() bool { return ledger.HasDiskFault(f.getVictimRecord()) })
		f.waitForSuccess(30*time.Second, append(short, long...))
		task := f.shard.findTask(long[0].key.RequestId)
		f.require(task.DiscardedWork == 0, "discarded_work = %d, expected 0", task.DiscardedWork)
	})
}

func TestStallOfAllDisksFencesNoJob(t *testing.T) {
	runFleetScript(t, func(f scriptedFleet) {
		for _, cell := range f.fleet.cells {
			cell.injectDiskStall(40 * time.Second)
		}
		requests := f.submitJobs(30, 2*time.Second, time.Hour)
		f.waitForSuccess(time.Minute, requests)
		for _, r := range requests {
			task := f.shard.findTask(r.key.RequestId)
			f.require(task.Epoch == 1, "epoch = %d, expected 1", task.Epoch)
		}
	})
}

func TestFailuresThatOthersSeeQuarantineCell(t *testing.T) {
	for name, inject := range map[string]func(*cell, time.Duration) func(){
		"pushes": (*cell).injectFailingPushes, "starts": (*cell).injectFailingStarts, "sends": (*cell).injectCorruptPushes,
	} {
		t.Run(name, func(t *testing.T) {
			runFleetScript(t, func(f scriptedFleet) {
				repair := inject(f.victim, 0)
				var requests []*request
				for range 30 {
					requests = append(requests, f.submitJobs(3, 500*time.Millisecond, time.Minute)...)
					f.runFor(500 * time.Millisecond)
				}
				f.waitForSuccess(20*time.Second, requests)
				for _, cell := range f.fleet.cells {
					isQuarantined := ledger.IsQuarantined(f.shard.cells[cell.name])
					// A cell that is the last choice for a copy may get too few to be judged.
					f.require(!isQuarantined || cell == f.victim, "the healthy cell %s is quarantined", cell.name)
					f.require(isQuarantined || cell != f.victim || name == "pushes", "the victim is not quarantined")
				}
				repair()
				f.waitForVictimReturn(time.Minute)
			})
		})
	}
}

func TestDuplicateAgentIsRefusedAndNamed(t *testing.T) {
	for name, expectedReplacementCount := range map[string]int{"empty disk": 0, "copied disk": 2} {
		t.Run(name, func(t *testing.T) {
			runFleetScript(t, func(f scriptedFleet) {
				diskID := f.victim.disk.id
				if expectedReplacementCount == 0 {
					diskID++
				}
				requests := f.submitJobs(1, 20*time.Second, time.Hour)
				stop := f.victim.startDuplicateAgent(diskID)
				f.runFor(5 * time.Second)
				f.fleet.transferLeadership(0)
				f.runFor(25 * time.Second)
				record := f.getVictimRecord()
				f.require(record.DuplicateAgent != nil && record.Incarnation == 1 && len(record.ReplacedBootIds) <= expectedReplacementCount,
					"record = %v, expected a duplicate agent, incarnation 1 and at most %d replaced agents", record, expectedReplacementCount)
				stop()
				f.waitForSuccess(time.Minute, requests)
				f.waitUntil(15*time.Second, "the alarm has ended", func() bool { return f.getVictimRecord().DuplicateAgent == nil })
			})
		})
	}
}

func TestReturningDiskRestoresLastCopy(t *testing.T) { testReturningDisk(t, func(scriptedFleet) {}) }

func TestReturningDiskOfDrainedCellRestoresLastCopy(t *testing.T) {
	testReturningDisk(t, func(f scriptedFleet) { f.victim.injectDrain(0) })
}

// testReturningDisk calls whileReplaced when a duplicate agent with an empty disk has the cell of the only copy.
func testReturningDisk(t *testing.T, whileReplaced func(scriptedFleet)) {
	runFleetScript(t, func(f scriptedFleet) {
		requests := f.submitJobs(1, time.Second, time.Hour)
		f.waitForSuccess(5*time.Second, requests)
		id := f.shard.findTask(requests[0].key.RequestId).Id
		for _, cell := range f.fleet.cells {
			if cell.crash(); cell != f.victim {
				cell.replaceDisk()
				cell.start()
			}
		}
		f.runFor(5 * time.Second) // until the ledger knows that the victim has the only copy
		stop := f.victim.startDuplicateAgent(f.victim.disk.id + 1)
		f.waitUntil(10*time.Second, "the duplicate has the cell", func() bool { return f.getVictimRecord().Incarnation == 2 })
		whileReplaced(f)
		f.runFor(3 * time.Second)
		stop()
		f.victim.start()
		f.waitUntil(20*time.Second, "the result has its copies again", func() bool {
			replicas := f.shard.objects[id].Replicas
			return len(replicas) == ledger.RequiredCopies && !slices.ContainsFunc(replicas, func(replica *ledgerpb.Replica) bool { return !replica.Verified })
		})
	})
}

func TestReplacedDiskRejoinsWithoutAlarm(t *testing.T) {
	runFleetScript(t, func(f scriptedFleet) {
		f.victim.injectWipe(0)()
		f.waitUntil(8*time.Second, "the cell has its new disk", func() bool {
			f.require(f.getVictimRecord().DuplicateAgent == nil, "record = %v, expected no alarm", f.getVictimRecord())
			return f.getVictimRecord().Incarnation == 2
		})
	})
}

func TestShortStepOfAllClocksNeverReachesLedger(t *testing.T) {
	runFleetScript(t, func(f scriptedFleet) {
		requests := f.submitJobs(6, 20*time.Second, 40*time.Second)
		repair := f.stepClocks(world.DrawOne(f.World, 2*time.Minute, time.Hour, -time.Hour), 0)
		f.wrongTimeUntil = 0 // keeps the checks of the leader's time, and of the order of transactions
		f.runFor(5 * time.Second)
		for _, member := range f.findLeader(0).Status().Members {
			f.require(member.ClockStep.Abs() > time.Minute, "status = %+v, expected a clock step", member)
		}
		repair()
		f.waitForSuccess(20*time.Second, requests)
	})
}

func TestLedgerTimeRecoversFromStepThatReachedIt(t *testing.T) {
	for name, test := range map[string]struct {
		duration                      time.Duration
		restartsDuring, restartsAfter bool
	}{"long step": {duration: 30 * time.Second}, "restart during": {5 * time.Second, true, false}, "restart after": {30 * time.Second, false, true}} {
		t.Run(name, func(t *testing.T) {
			runFleetScript(t, func(f scriptedFleet) {
				restartServers := func(isDue bool) {
					for _, server := range f.servers {
						if isDue {
							server.crash(false)
							server.start()
						}
					}
				}
				survivor := f.submitJobs(1, time.Minute, 3*time.Hour)
				f.runFor(time.Second)
				repair := f.stepClocks(time.Hour, test.duration)
				restartServers(test.restartsDuring)
				f.runFor(test.duration)
				f.require(time.UnixMilli(f.shard.time).After(f.getTrueTime().Add(time.Minute)), "the step has not reached the ledger")
				repair()
				restartServers(test.restartsAfter)
				f.runFor(clockRecoveryTimeout)

				dead := f.fleet.cells[len(f.fleet.cells)-1]
				dead.crash()
				f.runFor(10 * time.Second)
				liveness := f.shard.cells[dead.name].Liveness
				f.require(liveness == ledgerpb.Liveness_LIVENESS_LOST, "liveness of a dead cell = %v, expected it lost", liveness)
				f.waitForSuccess(10*time.Second, f.submitJobs(6, 2*time.Second, 10*time.Second))
				f.waitForSuccess(90*time.Second, survivor)
			})
		})
	}
}

// TestDelayOfClockStepSurvivesFaultsOfSingleServers corrects all clocks after trusted time has followed their error,
// and then interrupts each server in turn, so that none observes the correction for 15 s itself.
func TestDelayOfClockStepSurvivesFaultsOfSingleServers(t *testing.T) {
	for name, interrupt := range map[string]func(c scriptedCluster, victim *server){
		"restart": func(_ scriptedCluster, victim *server) {
			victim.crash(false)
			victim.start()
		},
		"clock jump": func(c scriptedCluster, victim *server) {
			victim.clockOffset = 2 * time.Hour
			c.runFor(200 * time.Millisecond)
			victim.clockOffset = 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, loopbackLatency, func(c scriptedCluster, _ *replica) {
				repair := c.stepClocks(-time.Hour, time.Minute)
				for _, server := range c.servers {
					server.crash(true)
				}
				for _, server := range c.servers {
					server.start()
				}
				c.runFor(2 * time.Second)
				repair()
				correctedAt := c.Now()
				for _, server := range c.servers {
					c.runFor(2 * time.Second)
					interrupt(c, server)
				}
				c.runFor(correctedAt + 14*time.Second - c.Now())
				c.requireClockError(-time.Hour)
				c.runFor(2 * time.Second)
				c.requireClockError(0)
			})
		})
	}
}

func TestDelayOfClockStepStartsOnceMajorityHasIt(t *testing.T) {
	runScript(t, loopbackLatency, func(c scriptedCluster, leader *replica) {
		leader.server.clockOffset = time.Hour
		c.runFor(20 * time.Second)
		c.stepClocks(time.Hour, time.Minute)
		c.runFor(14 * time.Second)
		c.requireClockError(0)
		c.runFor(2 * time.Second)
		c.requireClockError(time.Hour)
	})
}

// requireClockError checks every server's trusted time minus the true time.
func (c scriptedCluster) requireClockError(expected time.Duration) {
	c.t.Helper()
	for _, server := range c.servers {
		clockError := server.replicas[0].Node.Now().Sub(c.getTrueTime())
		c.require((clockError-expected).Abs() <= maxClockError, "clock error of %s = %v, expected %v", server.name, clockError, expected)
	}
}
