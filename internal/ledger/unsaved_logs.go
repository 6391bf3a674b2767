package ledger

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// MaxUnsavedLogs bounds Object.UnsavedLogs. The oldest are dropped, as a log's oldest lines are.
const MaxUnsavedLogs = 32

// HasUnsavedLogs reports whether the named cell keeps logs for object, which may be nil.
func HasUnsavedLogs(object *ledgerpb.Object, cellName string) bool {
	return slices.ContainsFunc(object.GetUnsavedLogs(), func(logs *ledgerpb.UnsavedLogs) bool { return logs.Cell == cellName })
}

// IsScheduledOn reports whether the named cell has a replica or logs of object, which may be nil.
func IsScheduledOn(object *ledgerpb.Object, cellName string) bool {
	return FindReplica(object, cellName) != nil || HasUnsavedLogs(object, cellName)
}

// ListScheduledObjects returns, in order of id, the objects that are scheduled on this cell.
// Those of which it has only logs are not among its Objects, so they hold up no drain.
func (c *Cell) ListScheduledObjects() []*ledgerpb.Object {
	objects := slices.AppendSeq(slices.Collect(c.Objects()), readRecords(c.state.logObjectIDs[c.Name], c.state.Object))
	slices.SortFunc(objects, func(a, b *ledgerpb.Object) int { return cmp.Compare(a.Id, b.Id) })
	return slices.Compact(objects)
}

// indexUnsavedLogs follows the replacement of old by object, either of which may be nil.
// The index is by name, because an object may name a cell that has been retired.
func (s *State) indexUnsavedLogs(old, object *ledgerpb.Object) {
	for _, logs := range old.GetUnsavedLogs() {
		if ids := s.logObjectIDs[logs.Cell]; !HasUnsavedLogs(object, logs.Cell) {
			ids.Remove(old.Id)
			s.logObjectIDs[logs.Cell] = ids
			if len(ids) == 0 {
				delete(s.logObjectIDs, logs.Cell)
			}
		}
	}
	for _, logs := range object.GetUnsavedLogs() {
		ids := s.logObjectIDs[logs.Cell]
		ids.Add(object.Id)
		s.logObjectIDs[logs.Cell] = ids
	}
}
