package agentpb

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// maxPartObjects keeps a part of an update to a few megabytes. The ledger bounds a cell's tasks, but not its objects.
const maxPartObjects = 2048

// maxPartTaskBytes is the size at which a part takes no more tasks.
const maxPartTaskBytes = 4 << 20

// SplitTasks moves the tasks of each large update into partial updates that precede it.
func SplitTasks(updates []*ScheduleUpdate) []*ScheduleUpdate {
	parts := make([]*ScheduleUpdate, 0, len(updates))
	for _, update := range updates {
		for count, byteCount := 1, 0; count < len(update.Tasks); count++ {
			if byteCount += update.Tasks[count-1].SizeVT(); byteCount >= maxPartTaskBytes {
				parts = append(parts, &ScheduleUpdate{Cell: update.Cell, Partial: true, Tasks: update.Tasks[:count]})
				update.Tasks, count, byteCount = update.Tasks[count:], 0, 0
			}
		}
		parts = append(parts, update)
	}
	return parts
}

// SplitUpdates moves the objects of each large update into partial updates that precede it.
func SplitUpdates(updates []*ScheduleUpdate) []*ScheduleUpdate {
	if !slices.ContainsFunc(updates, func(update *ScheduleUpdate) bool { return len(update.Objects) > maxPartObjects }) {
		return updates
	}
	parts := make([]*ScheduleUpdate, 0, len(updates))
	for _, update := range updates {
		for ; len(update.Objects) > maxPartObjects; update.Objects = update.Objects[maxPartObjects:] {
			parts = append(parts, &ScheduleUpdate{Cell: update.Cell, Partial: true, Objects: update.Objects[:maxPartObjects]})
		}
		parts = append(parts, update)
	}
	return parts
}

// UpdateJoiner undoes SplitTasks and SplitUpdates for one stream.
type UpdateJoiner struct {
	objects []*ledgerpb.Object
	tasks   []*ledgerpb.Task
}

// Join takes the stream's next update, and reports whether that is now complete.
func (j *UpdateJoiner) Join(update *ScheduleUpdate) bool {
	if update.Partial {
		j.objects = append(j.objects, update.Objects...)
		j.tasks = append(j.tasks, update.Tasks...)
	} else if j.objects != nil || j.tasks != nil {
		update.Tasks, j.tasks = append(j.tasks, update.Tasks...), nil
		update.Objects, j.objects = append(j.objects, update.Objects...), nil
	}
	return !update.Partial
}
