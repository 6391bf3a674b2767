package convert

import (
	"cmp"
	"slices"
	"strings"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	defaultStopGracePeriod = 10 * time.Second
	maxStopGracePeriod     = 10 * time.Minute
)

// stopSignals lists the signals that a program can handle and that no fault raises.
var stopSignals = []string{"SIGTERM", "SIGINT", "SIGHUP", "SIGQUIT", "SIGUSR1", "SIGUSR2", "SIGALRM", "SIGURG", "SIGXCPU"}

// convertResumption resolves from which states a program resumes, and how it is told to save one.
func (c *Checker) convertResumption(spec *umbrav1.TaskSpec, converted *ledgerpb.Spec) {
	if spec.GetExec() == nil {
		if spec.CheckpointMode != umbrav1.CheckpointMode_CHECKPOINT_MODE_UNSPECIFIED || spec.StopSignal != "" || spec.StopGracePeriod != nil {
			c.Fail("spec.checkpoint_mode", "and spec.stop_signal and spec.stop_grace_period require spec.exec")
		}
		return
	}
	declared := c.findDeclaredMode(spec.CheckpointMode, spec.GetExec().Env)
	converted.CheckpointMode = cmp.Or(declared, umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT)
	// A stop signal shows that the job saves its own state, and a hard limit on its run time allows for no slowdown.
	converted.IsModeDefault = declared == umbrav1.CheckpointMode_CHECKPOINT_MODE_UNSPECIFIED && spec.StopSignal == "" && spec.MaxDuration == nil
	if spec.StopSignal != "" && ledger.HasProcessLayout(converted) {
		c.Fail("spec.stop_signal", "has no use in process mode, in which a job moves without stopping")
	}
	gracePeriod := c.ConvertDuration("spec.stop_grace_period", spec.StopGracePeriod, maxStopGracePeriod)
	if spec.StopSignal != "" {
		converted.StopSignal = c.convertStopSignal(spec.StopSignal)
		converted.StopGracePeriod = cmp.Or(gracePeriod, defaultStopGracePeriod.Milliseconds())
	} else if gracePeriod != 0 {
		c.Fail("spec.stop_grace_period", "requires spec.stop_signal")
	}
}

func (c *Checker) findDeclaredMode(mode umbrav1.CheckpointMode, environment map[string]string) umbrav1.CheckpointMode {
	const variable = ledger.CheckpointModeVariable
	if _, isKnown := umbrav1.CheckpointMode_name[int32(mode)]; !isKnown {
		c.Fail("spec.checkpoint_mode", "is %d, expected process, explicit or automatic", mode)
	}
	value, isDeclared := environment[variable]
	declared, isKnown := ledger.CheckpointModes[value]
	switch {
	case isDeclared && !isKnown:
		c.Fail("spec.exec.env", "has %s=%.100q, expected process, explicit or automatic", variable, value)
	case isDeclared && cmp.Or(mode, declared) != declared:
		c.Fail("spec.checkpoint_mode", "is %s, which contradicts %s=%s in spec.exec.env", mode, variable, value)
	}
	return cmp.Or(mode, declared)
}

// convertStopSignal accepts a name in either case, with or without the prefix SIG.
func (c *Checker) convertStopSignal(text string) string {
	name := "SIG" + strings.TrimPrefix(strings.ToUpper(text), "SIG")
	if !slices.Contains(stopSignals, name) {
		c.Fail("spec.stop_signal", "is %.40q, expected one of %s", text, strings.Join(stopSignals, ", "))
	}
	return name
}

// getDeclaredMode omits a mode that the planner chose, so that submitting a task's spec again repeats its request.
func getDeclaredMode(spec *ledgerpb.Spec) umbrav1.CheckpointMode {
	if spec.IsModeDefault {
		return umbrav1.CheckpointMode_CHECKPOINT_MODE_UNSPECIFIED
	}
	return spec.CheckpointMode
}
