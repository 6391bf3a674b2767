package ledger

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// minSampledDuration is in milliseconds. A shorter job is read about as rarely as it changes, so a sample would only slow its decisions.
const minSampledDuration = 60_000

// JobTotals sums the instances on a cell at one time.
type JobTotals struct {
	// SlowedCount counts those for which IsSlowed holds.
	SlowedCount uint32
	// CellRiskWork and PlatformRiskWork are the work that they would repeat after the loss of the cell, and of its platform.
	CellRiskWork, PlatformRiskWork int64
}

// jobSample is the part of one instance in JobTotals over [start, end), in which its power is constant.
type jobSample struct {
	id                uint64
	start, end, power int64
	// The works hold at start, and are negative while a checkpoint is ahead of the estimate.
	cellRiskWork, platformRiskWork int64
	isSlowed                       bool
}

func newJobSample(task *ledgerpb.Task, now int64) jobSample {
	workDone := EstimateWorkDone(task, now)
	sample := jobSample{
		id: task.Id, start: now, end: timeline.Forever, isSlowed: IsSlowed(task, now),
		cellRiskWork: workDone - FindOffCellCheckpoint(task).GetWorkDone(), platformRiskWork: workDone - FindOffPlatformCheckpoint(task).GetWorkDone(),
	}
	for _, segment := range GetProfile(task) {
		if now < segment.Start {
			sample.end = segment.Start
			break
		} else if now < segment.End {
			sample.end, sample.power = segment.End, segment.Power
			break
		}
	}
	if now < task.WorkTime {
		sample.end, sample.power = min(sample.end, task.WorkTime), 0
	}
	return sample
}

func (c *Cell) findJobSample(id uint64) (int, bool) {
	return slices.BinarySearchFunc(c.jobSamples, id, func(sample jobSample, id uint64) int { return cmp.Compare(sample.id, id) })
}

// sampleJob adds the sample of task if that has an instance on the cell, or removes it if sign is negative.
func (c *Cell) sampleJob(task *ledgerpb.Task, sign int64) {
	if !IsStarted(task) || task.Cell != c.Name || task.Spec.GetDuration() < minSampledDuration {
		return
	}
	if index, _ := c.findJobSample(task.Id); sign < 0 {
		c.jobSamples = slices.Delete(c.jobSamples, index, index+1)
	} else {
		c.jobSamples = slices.Insert(c.jobSamples, index, newJobSample(task, c.state.time))
	}
}

// SumJobs returns the totals at now, and how many tasks it has read: the short jobs, and those whose power has changed since their sample.
func (c *Cell) SumJobs(now int64) (totals JobTotals, readCount int) {
	for index := range c.jobSamples {
		sample := &c.jobSamples[index]
		if now < sample.start || now >= sample.end {
			*sample = newJobSample(c.state.tasks.peek(sample.id), now)
			readCount++
		}
		totals.addSample(*sample, now)
	}
	if c.JobCount == len(c.jobSamples) {
		return totals, readCount
	}
	for _, id := range c.taskIDs {
		if _, isSampled := c.findJobSample(id); isSampled {
			continue
		}
		if task := c.state.tasks.peek(id); IsStarted(task) && task.Cell == c.Name {
			totals.addSample(newJobSample(task, now), now)
		}
		readCount++
	}
	return totals, readCount
}

func (t *JobTotals) addSample(sample jobSample, now int64) {
	if sample.isSlowed {
		t.SlowedCount++
	}
	work := sample.power * (now - sample.start)
	t.CellRiskWork += max(0, sample.cellRiskWork+work)
	t.PlatformRiskWork += max(0, sample.platformRiskWork+work)
}
