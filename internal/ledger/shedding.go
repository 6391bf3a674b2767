package ledger

import (
	"cmp"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// minSheddingSlack is the slack, in milliseconds, that a job needs to outlast
// its cell's own enforcement of a cut, until the planner has answered that cut.
const minSheddingSlack = 3_000

// GetSheddingClass returns the class of a started task when its cell senses a limit
// below its reservations. Lower classes lose power first: by priority, but a
// job without slack to lose only just before the critical ones, and an overrunning one before all.
func GetSheddingClass(task *ledgerpb.Task) int {
	const critical = int(umbrav1.Priority_PRIORITY_CRITICAL)
	switch priority := int(task.Spec.Priority); {
	case IsOverrunning(task):
		return 0
	case priority == critical:
		return 2 * critical
	case getSlack(task) < minSheddingSlack:
		return critical + priority
	default:
		return priority
	}
}

// CompareSheddingOrder orders the started tasks of a cell by how long they keep their power under a local cut.
func CompareSheddingOrder(a, b *ledgerpb.Task) int {
	if order := cmp.Compare(GetSheddingClass(b), GetSheddingClass(a)); order != 0 {
		return order
	}
	if a.Spec.ForbidSuspension != b.Spec.ForbidSuspension {
		if a.Spec.ForbidSuspension {
			return -1
		}
		return 1
	}
	return cmp.Or(cmp.Compare(getSlack(a)/1000, getSlack(b)/1000), cmp.Compare(b.Spec.Power, a.Spec.Power))
}

// getSlack returns the time from the end of the task's reservation to its deadline.
func getSlack(task *ledgerpb.Task) int64 {
	if len(task.Reservation) == 0 {
		return task.Spec.Deadline
	}
	return task.Spec.Deadline - task.Reservation[len(task.Reservation)-1].End
}
