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
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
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
}

func newFullFleet(b *testing.B, platformCount int) *fullFleet {
	options := scenario.NewLongJobOptions()
	options.Fleet.Platforms = platformCount
	f := &fullFleet{fixture: newBenchmarkCore(b), fleet: options.Fleet, model: require.Value(scenario.NewLimitModel(options.Fleet)), sequence: 1}
	f.agent = f.leadCells(f.fleet.CountCells())
	f.executeCommands(f.makePublishCommand(100))
	var commands []*ledgerpb.Command
	for event := range require.Value(scenario.GenerateLongJobs(options)).Events {
		if task, isSubmit := event.(*scenario.Submit); isSubmit {
			commands = append(commands, convertSubmit(task))
		}
	}
	for chunk := range slices.Chunk(commands, 128) {
		f.executeCommands(chunk...)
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

// makePublishCommand gives every cell powerPercent of the power that its orbit allows.
func (f *fullFleet) makePublishCommand(powerPercent int64) *ledgerpb.Command {
	f.sequence++
	publications := make([]*ledgerpb.Publication, f.fleet.CountCells())
	for index := range publications {
		publication := makePublication(index, f.sequence, 0)
		for _, step := range f.model.GetForecast(index, 0) {
			publication.Forecast = append(publication.Forecast,
				&ledgerpb.LimitStep{Start: startTime + step.Start.Milliseconds(), Power: step.PowerMilliwatts * powerPercent / 100, Heat: step.HeatMilliwatts})
		}
		telemetry := publication.Telemetry
		telemetry.PowerLimit, telemetry.HeatLimit = publication.Forecast[0].Power, publication.Forecast[0].Heat
		telemetry.SafetyPower, telemetry.SafetyHeat = scenario.ToMilliwatts(f.fleet.SafetyPowerWatts), scenario.ToMilliwatts(f.fleet.SafetyHeatWatts)
		publications[index] = publication
	}
	return makePublish(publications...)
}

// executeCommands runs one Step a millisecond until commands have committed. A proposal commits in the next Step.
func (f *fullFleet) executeCommands(commands ...*ledgerpb.Command) {
	lookup := &store.Lookup{Sequence: f.committedSequence, Tasks: make([]*ledgerpb.Task, len(commands))}
	for answer := f.enqueue(lookup, commands...); !answer.isDone; f.log.now++ {
		f.recordHeartbeat(f.agent.session)
		f.step()
		for _, data := range f.log.proposals {
			f.log.events = append(f.log.events, f.makeEntry(f.log.term, data))
		}
		f.log.proposals, f.agent.responses = nil, nil
	}
}

// BenchmarkCutOfLongJobs measures the serial CPU time of a 35% cut, which excludes the concurrent planning of its cells.
// In a profile, it has the label phase=cut.
func BenchmarkCutOfLongJobs(b *testing.B) {
	go gctune.Tune(b.Context())
	for _, platformCount := range []int{40, 100, 400} {
		b.Run(fmt.Sprintf("cells=%d", 16*platformCount), func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			var totalTime, workerTime time.Duration
			for b.Loop() {
				f := newFullFleet(b, platformCount)
				cut := f.makePublishCommand(65)
				f.runInBackground = func(run func()) { workerTime += runOnAnotherThread(run) }
				runtime.GC()
				pprof.Do(b.Context(), pprof.Labels("phase", "cut"), func(context.Context) {
					totalTime += measureThreadTime(func() { f.executeCommands(cut) })
				})
			}
			b.ReportMetric((totalTime-workerTime).Seconds()/float64(b.N), "leader-s/cut")
		})
	}
}
