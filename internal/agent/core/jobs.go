package core

import "slices"

// jobTable holds a cell's jobs in order of id. Ids and wake times are in arrays
// of their own, so that finding a job, or the due ones, reads a few cache lines
// however cold the jobs are.
type jobTable struct {
	all       []*job
	ids       []uint64
	wakeTimes []int64
}

func (c *Cell) findJob(id uint64) *job {
	if index, exists := slices.BinarySearch(c.jobs.ids, id); exists {
		return c.jobs.all[index]
	}
	return nil
}

// getJob is findJob, except that it creates a missing job.
func (c *Cell) getJob(id uint64) *job {
	t := &c.jobs
	index, exists := slices.BinarySearch(t.ids, id)
	if !exists {
		t.all = slices.Insert(t.all, index, &job{id: id})
		t.ids = slices.Insert(t.ids, index, id)
		t.wakeTimes = slices.Insert(t.wakeTimes, index, 0)
	}
	return t.all[index]
}

// wakeJob makes the task's job due, and returns it. It returns nil if there is none.
func (c *Cell) wakeJob(id uint64) *job {
	index, exists := slices.BinarySearch(c.jobs.ids, id)
	if !exists {
		return nil
	}
	c.jobs.wakeTimes[index] = 0
	return c.jobs.all[index]
}

func (c *Cell) wakeJobs() { clear(c.jobs.wakeTimes) }

// update records the job's wake time, or removes the job if it is obsolete.
func (t *jobTable) update(j *job) {
	index, _ := slices.BinarySearch(t.ids, j.id)
	t.wakeTimes[index] = j.wakeAt
	if j.isObsolete {
		t.all = slices.Delete(t.all, index, index+1)
		t.ids = slices.Delete(t.ids, index, index+1)
		t.wakeTimes = slices.Delete(t.wakeTimes, index, index+1)
	}
}
