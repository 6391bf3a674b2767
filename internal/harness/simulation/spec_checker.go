package simulation

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	// maxDecisionsPerSecond bounds the decisions of one task within a second of the ledger's time.
	maxDecisionsPerSecond = 50
	// maxUnpoweredTime is the milliseconds for which a job that forbids suspension may await its extension.
	maxUnpoweredTime = 2_000
)

// checkSpec checks that task, which replaces old, runs only where and how its spec allows, and is not decided in a loop.
func (l *ledgerChecker) checkSpec(old, task *ledgerpb.Task) {
	l.checkPlatforms(task)
	l.checkContinuity(old, task)
	l.checkDecisionRate(task)
}

func (l *ledgerChecker) checkPlatforms(task *ledgerpb.Task) {
	// A cell of any platform may return a result.
	if len(task.Spec.Platforms) == 0 || !isLive(task) || task.Phase == ledgerpb.Phase_PHASE_EXITED {
		return
	}
	for _, name := range []string{task.Cell, task.Move.GetTarget(), ledger.GetPartner(task)} {
		if name != "" && !slices.Contains(task.Spec.Platforms, l.cells[name].GetPlatform()) {
			l.cluster.Failf("spec: task %d with platforms=%v may run on %s", task.Id, task.Spec.Platforms, name)
		}
	}
}

func (l *ledgerChecker) checkContinuity(old, task *ledgerpb.Task) {
	if !task.Spec.ForbidSuspension || old.GetStatus() != ledgerpb.Status_STATUS_STARTED || old.Epoch != task.Epoch || task.WorkDone <= ledger.GetResumePoint(task).GetWorkDone() {
		return
	}
	var poweredUntil int64
	for _, segment := range ledger.GetProfile(old) {
		poweredUntil = max(poweredUntil, segment.End)
	}
	for _, segment := range ledger.GetProfile(task) {
		if segment.End > l.time && max(l.time, segment.Start) > poweredUntil+maxUnpoweredTime {
			l.cluster.Failf("spec: task %d forbids suspension, but epoch=%d has no power from %d until %d", task.Id, task.Epoch, poweredUntil, max(l.time, segment.Start))
		}
		poweredUntil = max(poweredUntil, segment.End)
	}
}

func (l *ledgerChecker) checkDecisionRate(task *ledgerpb.Task) {
	decision := task.Decision
	for _, earlier := range slices.Backward(l.revisions[task.Id]) {
		if age := decision.DecidedAt - earlier.Decision.GetDecidedAt(); age < 0 || age >= 1_000 || task.Revision-earlier.Revision > 4*maxDecisionsPerSecond {
			return
		}
		if decision.Version-earlier.Decision.Version == maxDecisionsPerSecond {
			l.cluster.Failf("loop: task %d has had %d decisions since time %d", task.Id, maxDecisionsPerSecond, earlier.Decision.DecidedAt)
		}
	}
}
