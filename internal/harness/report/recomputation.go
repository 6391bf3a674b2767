package report

import (
	"slices"
	"time"

	"github.com/kobalt-orbital/umbra/internal/history"
)

// visitRecomputedWork calls visit for each instance of the task that ended before the task did. wattSeconds is the reserved
// work that a later instance must repeat: from the capture of the last version that survived until the instance stopped running.
func visitRecomputedWork(task *history.Task, revisions []*history.Revision, faults []history.Fault, visit func(last *history.Revision, end time.Duration, wattSeconds float64)) {
	issuerIndex := 0
	for index := 1; index < len(revisions); index++ {
		previous, revision := revisions[index-1], revisions[index]
		if previous.IsStarted() && revision.IsStarted() && revision.Epoch == previous.Epoch {
			continue
		}
		if previous.IsStarted() && !revision.IsFinished() {
			unsaved := history.Interval{Start: findSaveTime(task, revisions[issuerIndex:], previous.Epoch), End: revision.Time}
			unsaved.End = findInstanceEnd(task, previous, unsaved, faults)
			visit(previous, unsaved.End, sumReservedWork(revisions[:index+1], unsaved))
		}
		issuerIndex = index
	}
}

// findSaveTime returns up to when the work of the instance with the given epoch has survived. revisions begins with the one that created it.
func findSaveTime(task *history.Task, revisions []*history.Revision, epoch uint64) time.Duration {
	var surviving history.Version
	for _, revision := range revisions {
		if version := revision.GetResumePoint().Version; !revision.IsFinished() && version.Epoch <= epoch {
			surviving = version
		}
	}
	if surviving.Epoch < epoch || surviving == revisions[0].GetResumePoint().Version {
		return findEventTime(task, revisions[0].Time, func(event *history.JobEvent) bool { return event.Kind == history.JobStarted && event.Epoch == epoch })
	}
	recorder := revisions[slices.IndexFunc(revisions, func(revision *history.Revision) bool { return revision.GetResumePoint().Version == surviving })]
	return findCaptureTime(task, surviving, recorder.Time)
}

// isNewResumePoint reports whether revision adds a checkpoint or a recovery point to previous.
func isNewResumePoint(previous, revision *history.Revision) bool {
	old, version := previous.GetResumePoint().Version, revision.GetResumePoint().Version
	return version.Epoch > old.Epoch || version.Epoch == old.Epoch && version.Sequence > old.Sequence
}

// findFatalFault returns the action of the fault that killed the instance of revision, which last ran at end, or "".
func findFatalFault(revision *history.Revision, end time.Duration, faults []history.Fault) string {
	for _, fault := range faults {
		if fault.IsRestart && fault.Start == end && slices.Contains(fault.Nodes, revision.Cell) {
			return fault.Action
		}
	}
	return ""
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
		wattSeconds += sumSegmentWork(revision.GetProfile(), history.Interval{Start: max(revision.Time, during.Start), End: min(revisions[index+1].Time, during.End)})
	}
	return wattSeconds
}

func sumSegmentWork(segments []history.Segment, during history.Interval) (wattSeconds float64) {
	for _, segment := range segments {
		wattSeconds += float64(segment.Power) / 1000 * max(0, min(segment.End, during.End)-max(segment.Start, during.Start)).Seconds()
	}
	return wattSeconds
}
