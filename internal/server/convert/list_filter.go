package convert

import (
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

// NarrowListFilter adds to converted, the result of ToStoreFilter for filter, what selects
// among the started tasks at now. A page of a rare state then covers many thousands of tasks.
func NarrowListFilter(converted *storepb.TaskFilter, filter *umbrav1.TaskFilter, now int64) {
	hasOnlyState := func(state umbrav1.TaskState) bool {
		return slices.Equal(filter.GetStates(), []umbrav1.TaskState{state})
	}
	converted.HasMove = hasOnlyState(umbrav1.TaskState_TASK_STATE_MOVING)
	if hasOnlyState(umbrav1.TaskState_TASK_STATE_SUSPENDED) {
		converted.UnpoweredAt = now
	}
	if filter.GetSlowed() {
		converted.SlowedAt = now
		if len(converted.Statuses) == 0 {
			converted.Statuses = append(converted.Statuses, statusByState[umbrav1.TaskState_TASK_STATE_RUNNING])
		}
	}
}
