package simulation

import (
	"maps"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// exitLog is what an agent's process knows of its log of job records.
type exitLog struct {
	forgottenIDs map[uint64]bool
	isRewritten  bool
}

// SaveExit implements core.Effects. A crash may precede the write.
func (a *agent) SaveExit(exit *ledgerpb.ExitReport) {
	saved := proto.CloneOf(exit)
	a.Schedule(a.fleet.syncLatency, func() {
		records, log := a.cell.disk.exits, &a.exitLog
		delete(log.forgottenIDs, saved.Instance.TaskId)
		if !log.isRewritten { // The first write of a process replaces the file. The next rewrite takes more records than a run has.
			log.isRewritten = true
			maps.DeleteFunc(records, func(id uint64, _ *ledgerpb.ExitReport) bool { return log.forgottenIDs[id] })
		}
		records[saved.Instance.TaskId] = saved
		a.cell.recordRelease(saved.Claim)
		a.cell.recordSavedWork(saved)
	})
}

// ForgetExit implements core.Effects. The record stays on the disk until a rewrite.
func (a *agent) ForgetExit(taskID uint64) {
	a.Schedule(a.fleet.syncLatency, func() {
		if a.exitLog.forgottenIDs == nil {
			a.exitLog.forgottenIDs = map[uint64]bool{}
		}
		a.exitLog.forgottenIDs[taskID] = true
	})
}
