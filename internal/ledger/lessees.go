package ledger

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// InstanceSummary holds what orders the revocable instances of a cell. Reading it from a task's record takes about six cache misses.
type InstanceSummary struct {
	ID uint64
	// GrantedAt is that of the lease, or 0.
	GrantedAt int64
	Rank      ledgerpb.Rank
	// IsLeaving is set during a move, and by a scheduled eviction.
	IsLeaving, IsBorrowing bool
	targetEnd, power       int64
	// The job has remainingWork left at start, and draws grantedPower until end. The summary holds only in that interval.
	start, end, remainingWork, grantedPower int64
}

// SummarizeInstance returns the summary of a started task at now.
func SummarizeInstance(now int64, task *ledgerpb.Task) InstanceSummary {
	summary := InstanceSummary{
		ID: task.Id, GrantedAt: task.Lease.GetGrantedAt(), Rank: GetRank(task), IsLeaving: task.Move != nil || HasScheduledEviction(task),
		IsBorrowing: IsBorrowing(task), targetEnd: task.Spec.Deadline - GetTargetLead(task), power: task.Spec.Power, start: now, end: timeline.Forever,
	}
	if HasJobExited(task) {
		return summary
	}
	summary.remainingWork = ComputeTotalWork(task) - EstimateWorkDone(task, now)
	for _, segment := range GetProfile(task) {
		if start := max(segment.Start, task.WorkTime); now < start {
			summary.end = start
			break
		} else if now < segment.End {
			summary.end, summary.grantedPower = segment.End, segment.Power
			break
		}
	}
	return summary
}

// ComputeSlack returns for how many milliseconds the job could be suspended from now on, and still keep its GetTargetLead. The summary holds at now.
func (s *InstanceSummary) ComputeSlack(now int64) int64 {
	return s.targetEnd - now - max(0, s.remainingWork-s.grantedPower*(now-s.start))/s.power
}

// SummarizeLessees returns the summaries at now of the cell's revocable instances that have a lease, in order of id.
// It reads only the records whose summary no longer holds, but ReadCount includes all. The slice is read-only, and valid until the cell changes.
func (c *Cell) SummarizeLessees(now int64) []InstanceSummary {
	c.countLesseeReads()
	for index := range c.leases.lessees {
		if lessee := &c.leases.lessees[index]; now < lessee.start || now >= lessee.end {
			*lessee = SummarizeInstance(now, c.GetLessee(lessee.ID))
		}
	}
	return c.leases.lessees
}

// GetLessee returns the record of a task that SummarizeLessees has returned and counted.
func (c *Cell) GetLessee(id uint64) *ledgerpb.Task { return c.state.tasks.get(id) }

func (c *Cell) countLesseeReads() {
	if !c.state.isReadOnly {
		c.state.readCount += int64(len(c.leases.lessees))
	}
}

// TasksWithoutLease is Tasks without the revocable instances that have a lease, which reserve nothing on the cell.
func (c *Cell) TasksWithoutLease(yield func(*ledgerpb.Task) bool) {
	c.countLesseeReads()
	lessees := c.leases.lessees
	for _, id := range c.taskIDs {
		if len(lessees) > 0 && lessees[0].ID == id {
			lessees = lessees[1:]
		} else if !yield(c.state.Task(id)) {
			return
		}
	}
}

// countLessee adds or removes the lessee with id, as sign is 1 or -1. Its summary is left to the first read, which a follower never makes.
func (l *leaseLayer) countLessee(id uint64, sign int64) {
	index, _ := slices.BinarySearchFunc(l.lessees, id, func(lessee InstanceSummary, id uint64) int { return cmp.Compare(lessee.ID, id) })
	if sign > 0 {
		l.lessees = slices.Insert(l.lessees, index, InstanceSummary{ID: id})
	} else {
		l.lessees = slices.Delete(l.lessees, index, index+1)
	}
}
