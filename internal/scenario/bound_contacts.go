package scenario

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

// groundGap is a time [start, end), in seconds, in which the ground link of a platform is down.
type groundGap struct {
	platformIndex int
	start, end    float64
}

// gapInterval is a platform that is out of contact for a whole interval of the grid.
type gapInterval struct {
	platformIndex int
	// knownWatts is the total power of the jobs that arrived by the gap's start and are not yet due at the interval's.
	knownWatts float64
}

// contactRelaxation is the relaxation of the fleet's power in which a platform learns of a task only over its ground link.
// docs/scenarios.md proves it.
type contactRelaxation struct {
	jobs *relaxation
	// feasible is the work of the jobs that could still finish after their first contact.
	feasible float64
	// gaps is indexed by platform. laterGaps has those that start after every added job's arrival. Both are in order of start.
	gaps      [][]groundGap
	laterGaps []groundGap
	// wattsByDeadline totals the power of the added jobs by the interval of their deadline.
	wattsByDeadline [fleetGridSize]float64
	// gapIntervals is in order of the gaps' starts within each interval.
	gapIntervals [fleetGridSize][]gapInterval
}

func newContactRelaxation(outline *Outline, model *LinkModel) *contactRelaxation {
	r := &contactRelaxation{jobs: newRelaxation(fleetGridSize, outline.EndTime.Seconds())}
	for platformIndex := range outline.Fleet.Platforms {
		r.gaps = append(r.gaps, listGroundGaps(model, platformIndex, outline.EndTime))
	}
	r.laterGaps = slices.Concat(r.gaps...)
	slices.SortFunc(r.laterGaps, func(a, b groundGap) int { return cmp.Compare(a.start, b.start) })
	return r
}

// listGroundGaps returns the platform's first maxContactGapCount gaps before end, planned or not. Omitting a gap only raises the bound.
func listGroundGaps(model *LinkModel, platformIndex int, end time.Duration) (gaps []groundGap) {
	for at := time.Duration(0); at < end && len(gaps) < maxContactGapCount; {
		state, until := model.GetState(LinkGround, platformIndex, at)
		until = min(until, end)
		if last := len(gaps) - 1; state.IsDown && last >= 0 && gaps[last].end == at.Seconds() {
			gaps[last].end = until.Seconds()
		} else if state.IsDown {
			gaps = append(gaps, groundGap{platformIndex, at.Seconds(), until.Seconds()})
		}
		at = until
	}
	return gaps
}

// addJob adds job, the relaxation of task. Tasks must be added in order of arrival.
func (r *contactRelaxation) addJob(task *Submit, job fluidJob) {
	r.beginGapsBefore(task.At)
	if job.release = r.findFirstContact(task, job.release); job.getSlack() < -boundTolerance {
		return
	}
	r.feasible += job.wattSeconds
	r.jobs.addJob(job)
	r.wattsByDeadline[min(int(job.deadline/r.jobs.gridSeconds), fleetGridSize-1)] += job.powerWatts
}

// findFirstContact returns the first time from release on at which a platform that the task allows is in contact.
func (r *contactRelaxation) findFirstContact(task *Submit, release float64) float64 {
	first := math.Inf(1)
	for platformIndex, gaps := range r.gaps {
		if len(task.Platforms) > 0 && !slices.Contains(task.Platforms, FormatPlatformName(platformIndex)) {
			continue
		}
		index := sort.Search(len(gaps), func(index int) bool { return gaps[index].end > release })
		if index == len(gaps) || gaps[index].start >= release {
			return release
		}
		first = min(first, gaps[index].end)
	}
	return first
}

// beginGapsBefore records the power that is known in each gap that starts before seconds.
func (r *contactRelaxation) beginGapsBefore(seconds float64) {
	for ; len(r.laterGaps) > 0 && r.laterGaps[0].start < seconds; r.laterGaps = r.laterGaps[1:] {
		gap, knownWatts := r.laterGaps[0], 0.0
		for index := fleetGridSize - 1; index >= 0 && float64(index)*r.jobs.gridSeconds >= gap.start; index-- {
			if knownWatts += r.wattsByDeadline[index]; float64(index+1)*r.jobs.gridSeconds <= gap.end {
				r.gapIntervals[index] = append(r.gapIntervals[index], gapInterval{gap.platformIndex, knownWatts})
			}
		}
	}
}

// computeBound returns the most work that can finish. budgets holds the watt-seconds of each platform in each interval.
func (r *contactRelaxation) computeBound(budgets [][]float64) float64 {
	r.beginGapsBefore(math.Inf(1))
	usable := make([]float64, fleetGridSize)
	for index, gapIntervals := range r.gapIntervals {
		for _, gap := range gapIntervals {
			usable[index] = min(usable[index]+budgets[gap.platformIndex][index], gap.knownWatts*r.jobs.gridSeconds)
		}
		for platformIndex, budget := range budgets {
			if !slices.ContainsFunc(gapIntervals, func(gap gapInterval) bool { return gap.platformIndex == platformIndex }) {
				usable[index] += budget[index]
			}
		}
	}
	return max(0, r.feasible-r.jobs.computePowerLoss(usable))
}
