// Command phases prints how long each phase of a request, a cut, an evacuation and a contact
// took in a scenario run, as a Markdown table.
//
//	go run -C bench ./phases RUN_DIRECTORY/history.jsonl.gz
package main

import (
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/kobalt-orbital/umbra/internal/history"
)

// Each phase has its number, by which the table is sorted.
const (
	requestSent         = "1.0 Request without dependencies: due until sent"
	stageSent           = "1.1 Request with dependencies: due until sent"
	requestPlanned      = "1.2 Request: sent until planned"
	requestAnswered     = "1.3 Request: planned until answered"
	requestTotal        = "1.4 Request: due until answered"
	exitPlanned         = "2.1 Exit in contact: until planned"
	cutEnforced         = "3.1 Cut: until the cell's draw is within it"
	cutPlanned          = "3.2 Cut in contact: until planned"
	cutCommitted        = "3.3 Cut in contact: until committed"
	evacuationPlanned   = "4.1 Evacuation in contact: until the job has a target"
	evacuationPaused    = "4.2 Evacuation in contact: until its pause"
	evacuationCommitted = "4.3 Evacuation in contact: until it has left"
	evacuationResumed   = "4.4 Evacuation in contact: until it has an instance again"
	contactReady        = "5.1 Contact: until the cell is ready"
	contactExitPlanned  = "5.2 Contact: until an exit of the gap is planned"
)

// minCutPercent separates a cut from the short steps that stand for a ramp.
const minCutPercent = 10

// collector is the history.Observer that gathers the durations of the phases.
type collector struct {
	durations        map[string][]time.Duration
	gaps, degradings map[string][]history.Interval
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: phases HISTORY_FILE")
	}
	c := &collector{map[string][]time.Duration{}, map[string][]history.Interval{}, map[string][]history.Interval{}}
	if _, err := history.Check(os.Args[1], c); err != nil {
		log.Fatal(err)
	}
	fmt.Println("| Phase, in ms | Count | Half | 90% | 99% | Last |\n| --- | --- | --- | --- | --- | --- |")
	for _, phase := range slices.Sorted(maps.Keys(c.durations)) {
		durations := c.durations[phase]
		slices.Sort(durations)
		fmt.Printf("| %s | %d |", phase, len(durations))
		for _, percent := range []int{50, 90, 99, 100} {
			fmt.Printf(" %.1f |", durations[(len(durations)*percent+99)/100-1].Seconds()*1e3)
		}
		fmt.Println()
	}
}

// addDuration takes a negative duration for 0, since ledger time is truncated to milliseconds.
func (c *collector) addDuration(phase string, start, end time.Duration) {
	c.durations[phase] = append(c.durations[phase], max(0, end-start))
}

// findGap returns the first ground gap of cell that overlaps the time from start to end.
func (c *collector) findGap(cell string, start, end time.Duration) (gap history.Interval, found bool) {
	index := slices.IndexFunc(c.gaps[cell], history.Interval{Start: start, End: end}.Overlaps)
	if index < 0 {
		return gap, false
	}
	return c.gaps[cell][index], true
}

func (c *collector) ObserveRun(run *history.Run) {
	intervalsByAction := map[string]map[string][]history.Interval{history.ActionGroundGap: c.gaps, history.ActionDegrade: c.degradings}
	for _, fault := range run.Faults {
		if intervals := intervalsByAction[fault.Action]; intervals != nil {
			for _, cell := range fault.Nodes {
				intervals[cell] = append(intervals[cell], fault.Interval)
			}
		}
	}
}

func (c *collector) ObserveTask(task *history.Task) {
	call := task.FirstSubmit
	if len(task.Revisions) == 0 || call.Code != history.CodeOK {
		return
	}
	if len(call.Request.Dependencies) == 0 {
		c.addDuration(requestSent, call.Scheduled, call.Invoked)
	} else {
		c.addDuration(stageSent, call.Scheduled, call.Invoked)
	}
	c.addDuration(requestPlanned, call.Invoked, task.Revisions[0].Time)
	c.addDuration(requestAnswered, task.Revisions[0].Time, call.Returned)
	c.addDuration(requestTotal, call.Scheduled, call.Returned)
	c.observeExit(task)
	for index, revision := range task.Revisions {
		for _, degrading := range c.degradings[revision.Cell] {
			if _, isInGap := c.findGap(revision.Cell, degrading.Start, degrading.Start); !isInGap && revision.IsStarted() && task.GetRevisionAt(degrading.Start) == revision {
				c.observeEvacuation(task, degrading.Start, task.Revisions[index:])
			}
		}
	}
}

func (c *collector) observeExit(task *history.Task) {
	last := task.Revisions[len(task.Revisions)-1]
	for _, event := range task.Events {
		if event.Kind != history.JobExited || event.Epoch != last.Epoch || last.State != history.StateSucceeded {
			continue
		}
		if gap, found := c.findGap(event.Cell, event.Time, last.Time); !found {
			c.addDuration(exitPlanned, event.Time, last.Time)
		} else if gap.Start <= event.Time {
			c.addDuration(contactExitPlanned, gap.End, last.Time)
		}
	}
}

// observeEvacuation follows a job whose cell degraded at start. revisions begins with the one of that time.
func (c *collector) observeEvacuation(task *history.Task, start time.Duration, revisions []*history.Revision) {
	source := revisions[0]
	addRevision := func(phase string, isMatch func(*history.Revision) bool) {
		if index := slices.IndexFunc(revisions, isMatch); index >= 0 {
			c.addDuration(phase, start, revisions[index].Received)
		}
	}
	addEvent := func(phase string, isMatch func(*history.JobEvent) bool) {
		if index := slices.IndexFunc(task.Events, func(event *history.JobEvent) bool { return event.Time >= start && isMatch(event) }); index >= 0 {
			c.addDuration(phase, start, task.Events[index].Time)
		}
	}
	addRevision(evacuationPlanned, func(revision *history.Revision) bool {
		return revision.Cell == source.Cell && revision.MoveTarget != ""
	})
	addEvent(evacuationPaused, func(event *history.JobEvent) bool {
		return event.Kind == history.JobPaused && event.IsForMove && event.Cell == source.Cell
	})
	addRevision(evacuationCommitted, func(revision *history.Revision) bool { return !revision.IsStarted() || revision.Cell != source.Cell })
	addEvent(evacuationResumed, func(event *history.JobEvent) bool {
		return event.Kind == history.JobStarted && event.Epoch > source.Epoch
	})
}

func (c *collector) ObserveCell(cell *history.Cell) {
	findVersion := func(start time.Duration, isMatch func(*history.CellVersion) bool) int {
		return slices.IndexFunc(cell.Versions, func(version *history.CellVersion) bool { return version.Received >= start && isMatch(version) })
	}
	for _, gap := range c.gaps[cell.Name] {
		if index := findVersion(gap.End, func(version *history.CellVersion) bool { return version.State == history.CellReady }); index >= 0 {
			c.addDuration(contactReady, gap.End, cell.Versions[index].Received)
		}
	}
	for stepIndex := 1; stepIndex < len(cell.ScenarioLimit); stepIndex++ {
		step := cell.ScenarioLimit[stepIndex]
		if 100*step.Power > (100-minCutPercent)*cell.ScenarioLimit[stepIndex-1].Power {
			continue
		}
		enforcedAt := step.Start
		for excess := range cell.Metered.FindExcesses(history.Curve{step}, history.Interval{Start: step.Start, End: history.Never}) {
			if excess.Start > enforcedAt {
				break
			}
			enforcedAt = excess.End
		}
		c.addDuration(cutEnforced, step.Start, enforcedAt)
		index := findVersion(step.Start, func(version *history.CellVersion) bool {
			return version.Limits.GetLoad(version.Received).Power <= step.Power
		})
		if index < 0 {
			continue
		}
		if _, isInGap := c.findGap(cell.Name, step.Start, cell.Versions[index].Received); !isInGap {
			c.addDuration(cutPlanned, step.Start, cell.Versions[index].Time)
			c.addDuration(cutCommitted, step.Start, cell.Versions[index].Received)
		}
	}
}
