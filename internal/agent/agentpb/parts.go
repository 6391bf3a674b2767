package agentpb

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// maxPartObjects keeps a part of an update to a few megabytes. The ledger bounds a cell's tasks, but not its objects.
const maxPartObjects = 2048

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

// UpdateJoiner undoes SplitUpdates for one stream.
type UpdateJoiner struct{ objects []*ledgerpb.Object }

// Join takes the stream's next update, and reports whether that is now complete.
func (j *UpdateJoiner) Join(update *ScheduleUpdate) bool {
	if update.Partial {
		j.objects = append(j.objects, update.Objects...)
	} else if j.objects != nil {
		update.Objects, j.objects = append(j.objects, update.Objects...), nil
	}
	return !update.Partial
}
