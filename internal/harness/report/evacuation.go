package report

import (
	"cmp"
	"slices"
	"time"

	"github.com/kobalt-orbital/umbra/internal/history"
)

// meterInterval is how much later than a transfer its bytes may be reported.
const meterInterval = 100 * time.Millisecond

// Evacuation describes what became of the jobs that were on a cell when it degraded.
type Evacuation struct {
	Cell string  `json:"cell"`
	At   float64 `json:"at"`
	// Seconds is the time until the last job had left, or until the end if some never did.
	Seconds float64 `json:"seconds"`
	// WireSeconds is the jobs' total state divided by the backplane's rate.
	WireSeconds float64 `json:"wire_seconds"`
	// BytesSent is what the cell sent during Seconds, and BytesSentBefore what it had sent until then.
	BytesSent       int64 `json:"bytes_sent"`
	BytesSentBefore int64 `json:"bytes_sent_before"`
	// MaxPauseSeconds is the longest time from a job's pause for a move until it ran again.
	MaxPauseSeconds float64 `json:"max_pause_seconds"`
	Jobs            int     `json:"jobs"`
	// SavedJobs lost no work: they succeeded there, or left with a final checkpoint and were not rejected
	// before they resumed. FencedJobs lost the work since their last checkpoint, or all of it.
	SavedJobs     int `json:"saved_jobs"`
	FencedJobs    int `json:"fenced_jobs"`
	CancelledJobs int `json:"cancelled_jobs"`
	RemainingJobs int `json:"remaining_jobs"`
	// UnstartedJobs are those of FencedJobs and RemainingJobs that never started on the cell, and so had no work to lose.
	UnstartedJobs int `json:"unstarted_jobs"`

	history.Interval `json:"-"`
}

func (b *builder) listEvacuations() {
	b.evacuations, b.report.Evacuations = map[string][]*Evacuation{}, []*Evacuation{}
	for _, fault := range b.run.Faults {
		if fault.Action != history.ActionDegrade {
			continue
		}
		for _, cell := range fault.Nodes {
			evacuation := &Evacuation{Cell: cell, At: round(fault.Start.Seconds()), Interval: history.Interval{Start: fault.Start, End: fault.Start}}
			b.evacuations[cell], b.report.Evacuations = append(b.evacuations[cell], evacuation), append(b.report.Evacuations, evacuation)
		}
	}
	slices.SortFunc(b.report.Evacuations, func(a, b *Evacuation) int { return cmp.Compare(a.Start, b.Start) })
}

func (b *builder) observeEvacuatedTask(task *history.Task) {
	for index, revision := range task.Revisions {
		for _, evacuation := range b.evacuations[revision.Cell] {
			if revision.IsStarted() && task.GetRevisionAt(evacuation.Start) == revision {
				b.observeEvacuatedJob(evacuation, task, task.Revisions[index:])
			}
		}
	}
}

// observeEvacuatedJob counts a job whose revisions since the degradation are given.
func (b *builder) observeEvacuatedJob(evacuation *Evacuation, task *history.Task, revisions []*history.Revision) {
	evacuation.Jobs++
	evacuation.WireSeconds += float64(task.FirstSubmit.Request.StateBytes) * 8 / b.run.BackplaneBitsPerSecond
	index := slices.IndexFunc(revisions, func(revision *history.Revision) bool {
		return !revision.IsStarted() || revision.Cell != evacuation.Cell
	})
	if index < 0 || revisions[index].Time > b.run.End.Time {
		evacuation.RemainingJobs++
		evacuation.countIfUnstarted(task)
		evacuation.End = max(evacuation.End, b.run.End.Time)
		return
	}
	departure := revisions[index]
	evacuation.End = max(evacuation.End, findDepartureTime(task, revisions[index-1], departure))
	switch {
	case departure.State == history.StateCancelled:
		evacuation.CancelledJobs++
	case isWorkSaved(revisions[index-1], revisions[index:], b.run.End.Time), task.IsHandoffWithoutState(revisions[index-1], departure):
		evacuation.SavedJobs++
	default:
		evacuation.FencedJobs++
		evacuation.countIfUnstarted(task)
	}
	var pause *history.JobEvent
	for _, event := range task.Events {
		if pause == nil && event.Kind == history.JobPaused && event.IsForMove && event.Cell == evacuation.Cell && event.Time >= evacuation.Start && event.Time <= departure.Received {
			pause = event
		} else if pause != nil && (event.Kind == history.JobStarted || event.Kind == history.JobResumed && event.IsForMove) {
			evacuation.MaxPauseSeconds, pause = max(evacuation.MaxPauseSeconds, round((event.Time-pause.Time).Seconds())), nil
		}
	}
}

func (e *Evacuation) countIfUnstarted(task *history.Task) {
	if !slices.ContainsFunc(task.Events, func(event *history.JobEvent) bool { return event.Kind == history.JobStarted && event.Cell == e.Cell }) {
		e.UnstartedJobs++
	}
}

// findDepartureTime returns when a job left the cell of lastOnCell. The ledger learns of a handoff only at the next contact, so its source's events tell. It is 0 without any.
func findDepartureTime(task *history.Task, lastOnCell, departure *history.Revision) (at time.Duration) {
	if !lastOnCell.IsHandoff(&departure.TaskRecord) {
		return departure.Received
	}
	for _, event := range task.Events {
		if event.Kind == history.JobStopped && event.Epoch == lastOnCell.Epoch {
			at = event.Time
		}
	}
	return at
}

// isWorkSaved reports whether a job kept all its work. lastOnCell is its revision before it left, and later holds those since.
func isWorkSaved(lastOnCell *history.Revision, later []*history.Revision, endTime time.Duration) bool {
	for _, revision := range later {
		if revision.IsStarted() || revision.Time > endTime {
			break
		}
		if revision.State == history.StateRejected || revision.State == history.StateFailed {
			return false
		}
	}
	return later[0].State == history.StateSucceeded || isNewResumePoint(lastOnCell, later[0])
}

func (b *builder) observeEvacuatedCell(cell *history.Cell) {
	for _, evacuation := range b.evacuations[cell.Name] {
		evacuation.Seconds, evacuation.WireSeconds = round((evacuation.End - evacuation.Start).Seconds()), round(evacuation.WireSeconds)
		for _, transfer := range cell.Transfers {
			if transfer.Time <= evacuation.Start {
				evacuation.BytesSentBefore += transfer.ByteCount
			} else if transfer.Time <= evacuation.End+meterInterval {
				evacuation.BytesSent += transfer.ByteCount
			}
		}
	}
}
