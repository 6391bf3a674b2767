package report

import (
	"slices"
	"time"

	"github.com/kobalt-orbital/umbra/internal/history"
)

// Exposure is the mean run time that a started job with state would have lost at any time in the second half
// of the run. It varies far less than what the jobs of a few failed cells did lose.
type Exposure struct {
	Reset    float64 `json:"reset"`
	Cell     float64 `json:"cell"`
	Platform float64 `json:"platform"`
}

// exposureCounts holds the integrals of the exposures over jobSeconds.
type exposureCounts struct {
	integrals  Exposure
	jobSeconds float64
}

func (c *exposureCounts) observeTask(task *history.Task, run *history.Run) {
	request := task.FirstSubmit.Request
	if request.StateBytes == 0 {
		return
	}
	// Progress is in seconds at the requested power.
	progress, savedProgress := 0.0, map[history.Version]float64{{}: 0}
	for index, revision := range task.Revisions {
		version := revision.GetResumePoint().Version
		if _, isKnown := savedProgress[version]; !isKnown {
			savedProgress[version] = progress - (revision.Time - findCaptureTime(task, version, revision.Time)).Seconds()
		}
		if !revision.IsStarted() {
			continue
		}
		if index > 0 && revision.Epoch != task.Revisions[index-1].Epoch {
			progress = savedProgress[version]
		}
		current := history.Interval{Start: revision.Time, End: run.End.Time}
		if index+1 < len(task.Revisions) {
			current.End = min(current.End, task.Revisions[index+1].Time)
		}
		gain := sumSegmentWork(revision.GetProfile(), current) * 1000 / float64(request.Power)
		if seconds := (current.End - max(current.Start, run.End.Time/2)).Seconds(); seconds > 0 {
			meanProgress := progress + gain*(1-seconds/2/(current.End-current.Start).Seconds())
			integrate := func(isSafe func(holder string) bool) float64 {
				return seconds * (meanProgress - savedProgress[findSurvivingVersion(revision, isSafe)])
			}
			c.jobSeconds += seconds
			c.integrals.Reset += integrate(func(string) bool { return true })
			c.integrals.Cell += integrate(func(holder string) bool { return holder != revision.Cell })
			c.integrals.Platform += integrate(func(holder string) bool { return run.GetPlatform(holder) != run.GetPlatform(revision.Cell) })
		}
		progress += gain
	}
}

// findSurvivingVersion returns the last recovery point with a holder that isSafe accepts, or else the checkpoint.
func findSurvivingVersion(revision *history.Revision, isSafe func(holder string) bool) history.Version {
	for _, point := range slices.Backward(revision.Points) {
		if slices.ContainsFunc(point.Holders, isSafe) {
			return point.Version
		}
	}
	return revision.Checkpoint.Version
}

func findCaptureTime(task *history.Task, version history.Version, fallback time.Duration) time.Duration {
	return findEventTime(task, fallback, func(event *history.JobEvent) bool {
		return event.Kind == history.JobCaptured && event.Version == version
	})
}

func (c *exposureCounts) summarize() Exposure {
	if c.jobSeconds == 0 {
		return Exposure{}
	}
	return Exposure{round(c.integrals.Reset / c.jobSeconds), round(c.integrals.Cell / c.jobSeconds), round(c.integrals.Platform / c.jobSeconds)}
}
