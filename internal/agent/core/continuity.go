package core

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// The ledger gives an interrupted instance no more power; see ledger.IsInterrupted. The cell enforces the same rule for the
// power that the job really has, because a suspended job may still run a little, and a cut can begin and end out of contact.

// checkInterruption reports whether the job forbids suspension, and has been suspended for over ledger.MaxExtensionDelay. Otherwise it makes the job due then.
func (c *Cell) checkInterruption(j *job) bool {
	return j.phase == phaseRunning && !j.hasEnded && j.isSuspended && j.origin.Spec.ForbidSuspension && c.isDue(j, j.suspendedAt+ledger.MaxExtensionDelay+1)
}

// enforceContinuity halts an interrupted instance, which can then still be saved, and ends it once it is granted power.
func (c *Cell) enforceContinuity(j *job) {
	if !c.checkInterruption(j) {
		return
	}
	if halting, canHalt := c.effects.(Halting); canHalt && !j.isHalted {
		j.isHalted = true
		halting.HaltInstance(j.id)
	}
	if j.granted.power > 0 {
		c.abandonInterruptedInstance(j)
	}
}

func (c *Cell) abandonInterruptedInstance(j *job) {
	c.abandonInstance(j, &ledgerpb.ExitReport{ExitCode: agentExitCode, Failure: "job lost its power, and has forbid_suspension", Interrupted: true, IsPlanned: true})
}
