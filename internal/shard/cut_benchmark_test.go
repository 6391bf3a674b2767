package shard

import (
	"context"
	"fmt"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"testing"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/scenario"
	"github.com/kobalt-orbital/umbra/internal/server/gctune"
	"github.com/kobalt-orbital/umbra/internal/store"
)

// fullFleet is a leader with the cells, the forecasts and the tasks of scenario.GenerateLongJobs.
type fullFleet struct {
	*fixture
	agent    *testAgent
	fleet    scenario.Fleet
	model    *scenario.LimitModel
	sequence uint64
	// follower has the leader's entries as events. It applies them when a benchmark calls its step.
	follower *fixture
}

// newFullFleet gives each job stateBytes, and pins every tenth to a platform.
func newFullFleet(b *testing.B, platformCount int, stateBytes int64) *fullFleet {
	options := scenario.NewLongJobOptions()
	options.Fleet.Platforms = platformCount
	f := &fullFleet{fixture: newBenchmarkCore(b), fleet: options.Fleet, model: require.Value(scenario.NewLimitModel(options.Fleet)), sequence: 1}
	f.follower = newBenchmarkCore(b)
	f.log.onPropose = func(data []byte) {
		f.follower.log.events = append(f.follower.log.events, f.follower.makeEntry(f.log.term, data))
	}
	f.agent = f.leadCells(f.fleet.CountCells())
	f.executeCommands(f.makePublishCommand(1))
	var commands []*ledgerpb.Command
	for event := range require.Value(scenario.GenerateLongJobs(options)).Events {
		if task, isSubmit := event.(*scenario.Submit); isSubmit {
			command := convertSubmit(task)
			spec := command.GetSubmit().Spec
			if spec.StateBytes = stateBytes; len(commands)%10 == 0 {
				spec.Platforms = []string{fmt.Sprint("p", len(commands)/10%platformCount)}
			}
			commands = append(commands, command)
		}
	}
	for chunk := range slices.Chunk(commands, 128) {
		f.executeCommands(chunk...)
		f.follower.step()
	}
	return f
}

func convertSubmit(task *scenario.Submit) *ledgerpb.Command {
	command := makeSubmit(task.Tenant, task.RequestID)
	spec := command.GetSubmit().Spec
	spec.Power, spec.MinPower, spec.Heat = scenario.ToMilliwatts(task.PowerWatts), scenario.ToMilliwatts(task.GetMinPowerWatts()), scenario.ToMilliwatts(task.GetHeatWatts())
	spec.Duration, spec.Deadline = int64(1000*task.DurationSeconds), startTime+int64(1000*task.DeadlineSeconds)
	spec.MaxDuration, spec.Priority = spec.Duration, umbrav1.Priority(umbrav1.Priority_value["PRIORITY_"+strings.ToUpper(task.Priority)])
	return command
}

// makePublishCommand gives every cell powerFactor times the power that its orbit allows.
func (f *fullFleet) makePublishCommand(powerFactor float64) *ledgerpb.Command {
	return f.makePublishCommandAt(0, powerFactor)
}

// makePublishCommandAt is makePublishCommand with the forecast from forecastTime on.
func (f *fullFleet) makePublishCommandAt(forecastTime time.Duration, powerFactor float64) *ledgerpb.Command {
	f.sequence++
	publications := make([]*ledgerpb.Publication, f.fleet.CountCells())
	for index := range publications {
		publication := makePublication(index, f.sequence, 0)
		for _, step := range f.model.GetForecast(index, forecastTime) {
			publication.Forecast = append(publication.Forecast,
				&ledgerpb.LimitStep{Start: startTime + step.Start.Milliseconds(), Power: int64(float64(step.PowerMilliwatts) * powerFactor), Heat: step.HeatMilliwatts})
		}
		telemetry := publication.Telemetry
		telemetry.PowerLimit, telemetry.HeatLimit = publication.Forecast[0].Power, publication.Forecast[0].Heat
		telemetry.BackplaneBytesPerSecond = 1.25e9
		telemetry.SafetyPower, telemetry.SafetyHeat = scenario.ToMilliwatts(f.fleet.SafetyPowerWatts), scenario.ToMilliwatts(f.fleet.SafetyHeatWatts)
		publications[index] = publication
	}
	return makePublish(publications...)
}

// executeCommands runs one Step a millisecond until commands have committed. A proposal commits in the next Step.
func (f *fullFleet) executeCommands(commands ...*ledgerpb.Command) {
	lookup := &store.Lookup{Sequence: f.committedSequence, Tasks: make([]*ledgerpb.Task, len(commands))}
	for answer := f.enqueue(lookup, commands...); !answer.isDone; {
		f.runUntil(f.log.now + 1)
	}
}

// runUntil runs one Step a millisecond.
func (f *fullFleet) runUntil(endTime int64) {
	for ; f.log.now < endTime; f.log.now++ {
		f.recordHeartbeat(f.agent.session)
		f.step()
		for _, data := range f.log.proposals {
			f.log.events = append(f.log.events, f.makeEntry(f.log.term, data))
		}
		f.log.proposals, f.agent.responses = nil, nil
	}
}

// fleetTotals sums the live tasks and the cells.
type fleetTotals struct {
	decisionCount, revisionCount, segmentCount, slowedCount, uncoveredCount float64
	startedCount, reservedShare                                             float64
}

func (f *fullFleet) computeTotals() (totals fleetTotals) {
	for _, task := range f.state.Tasks() {
		totals.decisionCount += float64(task.Decision.Version)
		totals.revisionCount += float64(task.Revision)
		totals.segmentCount += float64(len(task.Reservation))
		if ledger.IsStarted(task) {
			totals.startedCount++
		}
		if ledger.IsSlowed(task, f.log.now) {
			totals.slowedCount++
		}
		if ledger.IsStarted(task) && lifecycle.ComputeUncoveredWork(task) > 0 {
			totals.uncoveredCount++
		}
	}
	for cell := range f.state.Cells("") {
		step := cell.Timeline.At(f.log.now)
		totals.reservedShare += float64(step.Reserved.Power) / float64(step.Limit.Power) / float64(f.state.CellCount())
	}
	return totals
}

// BenchmarkRampOfLongJobs counts the decisions that a ramp of 35% without a forecast causes on 160 cells, until 30 s after its end.
func BenchmarkRampOfLongJobs(b *testing.B) {
	for _, seconds := range []int{1, 20, 90, 300} {
		b.Run(fmt.Sprintf("seconds=%d", seconds), func(b *testing.B) {
			for b.Loop() {
				f := newFullFleet(b, 10, 0)
				f.runUntil(f.log.now + 10_000)
				before, rampStart, reservedShare := f.computeTotals(), f.log.now, 0.0
				for step := 1; step <= seconds; step++ {
					f.executeCommands(f.makePublishCommand(1 - (1-scenario.EclipsePowerFactor)*float64(step)/float64(seconds)))
					f.runUntil(rampStart + 1000*int64(step))
					reservedShare += f.computeTotals().reservedShare / float64(seconds)
				}
				f.runUntil(f.log.now + 30_000)
				after := f.computeTotals()
				shedCount := after.slowedCount - before.slowedCount
				b.ReportMetric(shedCount, "shed-jobs")
				b.ReportMetric((after.decisionCount-before.decisionCount)/shedCount, "decisions/shed-job")
				b.ReportMetric((after.revisionCount-before.revisionCount)/shedCount, "records/shed-job")
				b.ReportMetric(after.segmentCount, "segments")
				b.ReportMetric(after.uncoveredCount, "uncovered-jobs")
				b.ReportMetric(reservedShare, "reserved-share-during")
				b.ReportMetric(after.reservedShare, "reserved-share-after")
			}
		})
	}
}

// measureCoreTime returns the CPU time that run takes on the goroutine of f, and on its workers.
func (f *fixture) measureCoreTime(label string, run func()) (serialTime, workerTime time.Duration) {
	var waitTime time.Duration
	f.runInBackground = func(run func()) {
		waitTime += runOnAnotherThread(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			pprof.Do(context.Background(), pprof.Labels("phase", label+"-worker"), func(context.Context) { workerTime += measureThreadTime(run) })
		})
	}
	runtime.GC()
	pprof.Do(context.Background(), pprof.Labels("phase", label), func(context.Context) { serialTime = measureThreadTime(run) })
	f.runInBackground = nil
	return serialTime - waitTime, workerTime
}

// BenchmarkCutOfLongJobs measures the CPU time of a 35% cut: on the loop of the leader and of a follower, and on the workers of each.
// In a profile, those have the labels phase=leader, follower, leader-worker and follower-worker.
func BenchmarkCutOfLongJobs(b *testing.B) {
	go gctune.Tune(b.Context())
	for _, platformCount := range []int{40, 100, 400} {
		for _, stateBytes := range []int64{0, 2e9} {
			b.Run(fmt.Sprintf("cells=%d/state=%dGB", 16*platformCount, stateBytes/1e9), func(b *testing.B) {
				runtime.LockOSThread()
				defer runtime.UnlockOSThread()
				totals := map[string]float64{}
				for b.Loop() {
					f := newFullFleet(b, platformCount, stateBytes)
					f.measureCut(f.makePublishCommand(scenario.EclipsePowerFactor), totals)
				}
				reportMeans(b, totals)
			})
		}
	}
}

// BenchmarkStepOfARamp is BenchmarkCutOfLongJobs for each second of a ramp of 35% in 90 s, on 1,600 cells.
func BenchmarkStepOfARamp(b *testing.B) {
	go gctune.Tune(b.Context())
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	f, totals, powerFactor := newFullFleet(b, 100, 0), map[string]float64{}, 1.0
	for b.Loop() {
		powerFactor -= (1 - scenario.EclipsePowerFactor) / 90
		f.measureCut(f.makePublishCommand(powerFactor), totals)
		f.runUntil(f.log.now + 1_000)
		f.follower.step()
	}
	reportMeans(b, totals)
}

// measureCut commits cut on the leader and the follower, and adds their costs to totals.
func (f *fullFleet) measureCut(cut *ledgerpb.Command, totals map[string]float64) {
	revisionCount := f.computeTotals().revisionCount
	addCosts := func(replica *fixture, label string, run func()) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		serialTime, workerTime := replica.measureCoreTime(label, run)
		runtime.ReadMemStats(&after)
		totals[label+"-s/cut"] += serialTime.Seconds()
		totals[label+"-worker-s/cut"] += workerTime.Seconds()
		totals[label+"-MB/cut"] += float64(after.TotalAlloc-before.TotalAlloc) / 1e6
	}
	addCosts(f.fixture, "leader", func() { f.executeCommands(cut) })
	addCosts(f.follower, "follower", f.follower.step)
	totals["records/cut"] += f.computeTotals().revisionCount - revisionCount
}

func reportMeans(b *testing.B, totals map[string]float64) {
	for unit, total := range totals {
		b.ReportMetric(total/float64(b.N), unit)
	}
}
