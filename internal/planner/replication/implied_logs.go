package replication

import "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"

// nameImpliedLogs lets the logs of a task that finished under release 0.1.0 outlast the release of their cell's replica.
// That release named no unsaved logs, so any replica of object, a mutable record, may have some. Their epoch is unknown.
func nameImpliedLogs(object *ledgerpb.Object) {
	if object.Name != "" || object.ExpiresAt == 0 || object.TaskFinishedAt != 0 || len(object.UnsavedLogs) > 0 {
		return
	}
	for _, replica := range object.Replicas {
		object.UnsavedLogs = append(object.UnsavedLogs, &ledgerpb.UnsavedLogs{Cell: replica.Cell, Incarnation: replica.Incarnation})
	}
}
