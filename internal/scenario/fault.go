package scenario

import (
	"errors"
	"fmt"
)

// Actions of a Fault.
const (
	ActionKill    = "kill"
	ActionPause   = "pause"
	ActionIsolate = "isolate"
	// ActionWipe kills the target and restarts it with an empty disk.
	ActionWipe = "wipe"
	// ActionCorrupt flips bytes of a cell's stored chunks or of a server's log.
	ActionCorrupt = "corrupt"
	// ActionCorruptTransfer flips bytes of the chunks that the target sends, where TLS cannot notice it.
	ActionCorruptTransfer = "corrupt_transfer"
	// ActionRollback copies the target's disk at At. After ForSeconds it kills
	// the target and restarts it from that copy.
	ActionRollback = "rollback"
	// ActionSlowDisk delays each of the target's disk syncs by DelaySeconds.
	ActionSlowDisk = "slow_disk"
	// ActionFullDisk makes the target's disk writes fail for lack of space.
	ActionFullDisk = "full_disk"
	// ActionClockOffset shifts the target's clock by OffsetSeconds.
	ActionClockOffset = "clock_offset"
)

// Targets of a Fault, besides the name of a cell or a platform.
const (
	TargetLeader   = "leader"
	TargetFollower = "follower"
	// TargetServers is every server, which takes the quorum away.
	TargetServers = "servers"
	// TargetMoveSource and TargetMoveTarget are the cells of the move that reaches AtStep.
	TargetMoveSource = "move_source"
	TargetMoveTarget = "move_target"
)

// Directions of a one-way partition, seen from the target.
const (
	DirectionInbound  = "inbound"
	DirectionOutbound = "outbound"
)

// The steps of a move at which a Fault can be triggered.
const (
	StepReserved    = "reserved"    // The move is committed, and copying has begun.
	StepPaused      = "paused"      // The source has paused the job.
	StepVerified    = "verified"    // The target has verified the last checkpoint.
	StepTransferred = "transferred" // The epoch transfer is committed.
	StepStarted     = "started"     // The target has started the job.
)

// Fault injects a failure into a process, its disk, its clock or its network.
type Fault struct {
	Header
	Action string `json:"action"`
	Target string `json:"target"`
	// ForSeconds is how long the fault lasts. Nil means for the rest of the
	// run, except that a wiped target restarts at once.
	ForSeconds *float64 `json:"for_seconds,omitempty"`
	// Direction makes ActionIsolate drop traffic in one direction only.
	Direction     string  `json:"direction,omitempty"`
	DelaySeconds  float64 `json:"delay_seconds,omitempty"`
	OffsetSeconds float64 `json:"offset_seconds,omitempty"`
	// AtStep postpones the fault until the first move after At reaches that step.
	AtStep string `json:"at_step,omitempty"`
}

func (f *Fault) validate(fleet *Fleet) error {
	errs := []error{
		checkChoice("action", f.Action, ActionKill, ActionPause, ActionIsolate, ActionWipe,
			ActionCorrupt, ActionCorruptTransfer, ActionRollback, ActionSlowDisk, ActionFullDisk, ActionClockOffset),
		f.validateTarget(fleet),
		checkRange("for_seconds", getOrDefault(f.ForSeconds, 0), 0, maxSeconds),
		checkRange("delay_seconds", f.DelaySeconds, 0, maxSeconds),
		checkRange("offset_seconds", f.OffsetSeconds, -maxSeconds, maxSeconds),
	}
	if f.AtStep != "" {
		errs = append(errs, checkChoice("at_step", f.AtStep, StepReserved, StepPaused, StepVerified, StepTransferred, StepStarted))
	}
	if f.Direction != "" {
		errs = append(errs, checkChoice("direction", f.Direction, DirectionInbound, DirectionOutbound),
			checkChoice("action of a fault with a direction", f.Action, ActionIsolate))
	}
	if (f.Action == ActionSlowDisk) != (f.DelaySeconds != 0) {
		errs = append(errs, errors.New("delay_seconds is required for the action slow_disk and invalid for the others"))
	}
	if (f.Action == ActionClockOffset) != (f.OffsetSeconds != 0) {
		errs = append(errs, errors.New("offset_seconds is required for the action clock_offset and invalid for the others"))
	}
	if f.Action == ActionRollback && f.ForSeconds == nil {
		errs = append(errs, errors.New("for_seconds is required for the action rollback"))
	}
	return errors.Join(errs...)
}

func (f *Fault) validateTarget(fleet *Fleet) error {
	switch f.Target {
	case TargetLeader, TargetFollower, TargetServers:
		return nil
	case TargetMoveSource, TargetMoveTarget:
		return checkPresent("at_step", f.AtStep)
	}
	if _, _, err := fleet.ParseTarget(f.Target); err != nil {
		return fmt.Errorf("target is not leader, follower, servers, move_source or move_target: %w", err)
	}
	return nil
}
