package ledger

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// This file is a prototype of the cut that commits only the limit. No read, watch or schedule applies the trim yet.

// TrimKeyPrefix precedes, in a setting whose value is TrimVersion, the name of a cell whose reservations are those of TrimReservations.
const TrimKeyPrefix = "trim/"

// TrimVersion names TrimReservations in the log.
const TrimVersion = 1

// IsTrimmed reports whether the stored reservations of the cell may exceed its limits.
func (c *Cell) IsTrimmed() bool { return c.state.Setting(TrimKeyPrefix+c.Name) != nil }

// TrimmedTask is a task with the end that the trim gives its reservation.
type TrimmedTask struct {
	Task *ledgerpb.Task
	End  int64
}

// TrimReservations returns the tasks of the cell that lose a part of their reservation. In descending
// order of SheddingKey, each keeps its segments until the first time at which one does not fit. It only reads the state.
func (c *Cell) TrimReservations(now int64) (trimmed []TrimmedTask) {
	tasks := c.state.tasks.appendPeeked(nil, c.taskIDs)
	slices.SortStableFunc(tasks, func(a, b *ledgerpb.Task) int {
		return NewSheddingKey(b, GetRank(b)).Compare(NewSheddingKey(a, GetRank(a)))
	})
	budget := timeline.New()
	budget.SetLimits(ComputeCustomerLimits(c.Record))
	for _, task := range tasks {
		for _, segment := range task.Reservation {
			grant := timeline.Grant{Start: max(now, segment.Start), End: segment.End, Load: timeline.Load{Power: segment.Power, Heat: segment.Heat}}
			shortfall, time := budget.FindShortfall(grant)
			grant.End = min(grant.End, time)
			if budget.AddGrant(grant); shortfall.IsFound() {
				trimmed = append(trimmed, TrimmedTask{task, time})
				break
			}
		}
	}
	return trimmed
}
