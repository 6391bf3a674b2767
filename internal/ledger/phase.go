package ledger

import "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"

// HasJobExited reports whether the job of task, which may be nil, has exited, and its result is still being stored.
func HasJobExited(task *ledgerpb.Task) bool { return task.GetHasJobEnded() }

// IsStopping reports whether the next decision of task, which may be nil, awaits a StopReport.
func IsStopping(task *ledgerpb.Task) bool { return task.GetPendingStop() != nil }
