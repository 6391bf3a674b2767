package shard

import (
	"fmt"
	"iter"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

// replaceFinishedJobs reports the exits of the jobs that have done their work, and submits as many tasks from nextEvent.
func (f *fullFleet) replaceFinishedJobs(nextEvent func() (scenario.Event, bool)) {
	request := &agentpb.SessionRequest{}
	for _, task := range f.state.Tasks() {
		if ledger.IsStarted(task) && ledger.EstimateWorkDone(task, f.log.now) >= ledger.ComputeTotalWork(task) {
			request.Reports = append(request.Reports, makeExit(task, 0))
		}
	}
	f.HandleSessionRequest(f.agent.session, request)
	for count := 0; count < len(request.Reports); {
		event, _ := nextEvent()
		if task, isSubmit := event.(*scenario.Submit); isSubmit {
			command := convertSubmit(task)
			command.GetSubmit().RequestId += "-later"
			command.GetSubmit().Spec.Deadline += f.log.now - startTime
			f.executeCommands(command)
			count++
		}
	}
}

// BenchmarkRepeatedCuts reports the started jobs and the segments of 64 cells every two hours, with a constant number of
// live tasks. Every cell loses 35% for 20 s of each 50 s, or never. It is deterministic, and takes a few minutes.
func BenchmarkRepeatedCuts(b *testing.B) {
	const hourCount, publicationInterval, period, cutLength = 8, 10 * time.Second, 50 * time.Second, 20 * time.Second
	for _, cutFactor := range []float64{1, scenario.EclipsePowerFactor} {
		b.Run(fmt.Sprint("factor=", cutFactor), func(b *testing.B) {
			for b.Loop() {
				f, options := newFullFleet(b, 4, 0), scenario.NewLongJobOptions()
				f.log.onPropose, options.Seed = nil, 2
				nextEvent, stop := iter.Pull(require.Value(scenario.GenerateLongJobs(options)).Events)
				var reservedPower, limitPower int64
				for elapsed := publicationInterval; elapsed <= hourCount*time.Hour; elapsed += publicationInterval {
					for endTime := startTime + elapsed.Milliseconds(); f.log.now < endTime; f.log.now = max(f.log.now, min(endTime, f.NextWakeTime())) {
						f.runUntil(f.log.now + 1)
					}
					if elapsed%(2*time.Hour) == 0 {
						totals := f.computeTotals()
						b.ReportMetric(totals.startedCount, fmt.Sprintf("started-at-%.0fh", elapsed.Hours()))
						b.ReportMetric(totals.segmentCount, fmt.Sprintf("segments-at-%.0fh", elapsed.Hours()))
					}
					for cell := range f.state.Cells("") {
						step := cell.Timeline.At(f.log.now)
						reservedPower, limitPower = reservedPower+step.Reserved.Power, limitPower+step.Limit.Power
					}
					powerFactor := 1.0
					if elapsed%period >= period-cutLength {
						powerFactor = cutFactor
					}
					f.executeCommands(f.makePublishCommandAt(elapsed, powerFactor))
					f.replaceFinishedJobs(nextEvent)
				}
				stop()
				b.ReportMetric(float64(reservedPower)/float64(limitPower), "reserved-share")
			}
		})
	}
}
