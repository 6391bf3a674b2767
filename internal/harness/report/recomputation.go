package report

import (
	"slices"
	"time"

	"github.com/kobalt-orbital/umbra/internal/history"
)

// computeRecomputedWork returns the watt-seconds that a task reserved for work which
// a later instance must repeat: for each instance that ended without a final
// checkpoint, from the capture of its resume point until it stopped running.
func computeRecomputedWork(task *history.Task, revisions []*history.Revision, faults []history.Fault) (wattSeconds float64) {
	var resumePointTime time.Duration
	previous := &history.Revision{}
	for index, revision := range revisions {
		isSaved := revision.Checkpoint.Version != previous.Checkpoint.Version
		isNewEpoch := revision.Epoch != previous.Epoch
		hasEnded := previous.IsStarted() && (isNewEpoch || !revision.IsStarted())
		if hasEnded && !isSaved && !revision.IsFinished() {
			unsaved := history.Interval{Start: resumePointTime, End: revision.Time}
			unsaved.End = findInstanceEnd(task, previous, unsaved, faults)
			wattSeconds += sumReservedWork(revisions[:index+1], unsaved)
		}
		switch {
		case revision.IsStarted() && (isNewEpoch || !previous.IsStarted()):
			resumePointTime = findEventTime(task, revision.Time, func(event *history.JobEvent) bool {
				return event.Kind == history.JobStarted && event.Epoch == revision.Epoch
			})
		case isSaved:
			resumePointTime = findEventTime(task, revision.Time, func(event *history.JobEvent) bool {
				return event.Kind == history.JobCaptured && event.Version == revision.Checkpoint.Version
			})
		}
		previous = revision
	}
	return wattSeconds
}

// findEventTime returns fallback if no event matches, as when a cell died before it had reported one.
func findEventTime(task *history.Task, fallback time.Duration, isMatch func(*history.JobEvent) bool) time.Duration {
	for _, event := range task.Events {
		if isMatch(event) {
			return event.Time
		}
	}
	return fallback
}

// findInstanceEnd returns when the instance of revision last ran, which is no later than the end of unsaved.
func findInstanceEnd(task *history.Task, revision *history.Revision, unsaved history.Interval, faults []history.Fault) time.Duration {
	end := unsaved.End
	for _, event := range task.Events {
		if event.Epoch != revision.Epoch || event.Time > unsaved.End {
			continue
		}
		switch event.Kind {
		case history.JobPaused, history.JobStopped, history.JobExited:
			end = min(end, event.Time)
		case history.JobResumed:
			end = unsaved.End
		}
	}
	for _, fault := range faults {
		if fault.IsRestart && fault.Overlaps(unsaved) && slices.Contains(fault.Nodes, revision.Cell) && isKilledBy(task, revision, fault) {
			end = min(end, fault.Start)
		}
	}
	return end
}

// isKilledBy reports false if the instance started only after the fault had, in the restarted process.
func isKilledBy(task *history.Task, revision *history.Revision, fault history.Fault) bool {
	return !slices.ContainsFunc(task.Events, func(event *history.JobEvent) bool {
		return event.Kind == history.JobStarted && event.Epoch == revision.Epoch && event.Time > fault.Start
	})
}

// sumReservedWork returns the watt-seconds of during, by the reservation that was current at each time before the last revision.
func sumReservedWork(revisions []*history.Revision, during history.Interval) (wattSeconds float64) {
	for index, revision := range revisions[:len(revisions)-1] {
		for _, segment := range revision.Reservation {
			start := max(segment.Start, revision.Time, during.Start)
			end := min(segment.End, revisions[index+1].Time, during.End)
			wattSeconds += float64(segment.Power) / 1000 * max(0, end-start).Seconds()
		}
	}
	return wattSeconds
}
