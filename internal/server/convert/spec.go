package convert

import (
	"cmp"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	// maxRequestWatts is far above MaxCellWatts, so that a task too large for any
	// cell gets a decision that says what would fit. maxWork still bounds it.
	maxRequestWatts = 1e9
	maxWork         = MaxCellWatts * 1000 * float64(MaxDuration/1e6)
	maxSizeBytes    = 1 << 50
	maxAttempts     = 100
	maxListEntries  = 256
	maxLabels       = 64
	maxLabelBytes   = 256
	maxPathBytes    = 255
	// maxSpecBytes bounds the memory of a task on every replica.
	maxSpecBytes = 64 << 10

	defaultDirtyFraction = 0.1
	// The sandbox enforces both sizes, so an exec job cannot leave them at 0.
	defaultExecStateBytes  = 64 << 20
	defaultExecMemoryBytes = 1 << 30
)

// ToLedgerSpec validates spec, and fills in its defaults. The result shares slices and maps with spec.
func ToLedgerSpec(spec *umbrav1.TaskSpec) (*ledgerpb.Spec, error) {
	var c Checker
	if c.requireField("spec", spec != nil); spec == nil {
		return nil, c.err
	}
	converted := &ledgerpb.Spec{
		Priority:         cmp.Or(spec.Priority, umbrav1.Priority_PRIORITY_STANDARD),
		StateBytes:       c.CheckRange("spec.state_bytes", spec.StateBytes, maxSizeBytes),
		MemoryBytes:      c.CheckRange("spec.memory_bytes", spec.MemoryBytes, maxSizeBytes),
		MaxAttempts:      uint32(max(1, c.CheckRange("spec.max_attempts", int64(spec.MaxAttempts), maxAttempts))),
		ForbidSuspension: spec.ForbidSuspension,
		Platforms:        c.checkNames("spec.platforms", spec.Platforms),
		Cells:            c.checkNames("spec.cells", spec.Cells),
		Labels:           c.CheckLabels("spec.labels", spec.Labels),
	}
	c.checkPriority("spec.priority", spec.Priority)
	c.convertPipeline(spec, converted)
	c.convertPower(spec, converted)
	c.convertTimes(spec, converted)
	c.convertDriver(spec, converted)
	c.convertResumption(spec, converted)
	c.convertRequirements(spec, converted)
	c.convertRetryPolicy(spec, converted)
	return converted, c.err
}

func (c *Checker) convertPower(spec *umbrav1.TaskSpec, converted *ledgerpb.Spec) {
	converted.Power = c.ConvertWatts("spec.power_watts", spec.PowerWatts, maxRequestWatts)
	if converted.Power == 0 {
		c.Fail("spec.power_watts", "is required, and must be positive")
	}
	converted.MinPower = cmp.Or(c.ConvertWatts("spec.min_power_watts", spec.MinPowerWatts, maxRequestWatts), converted.Power)
	if converted.MinPower > converted.Power {
		c.Fail("spec.min_power_watts", "is %g, which exceeds power_watts=%g", spec.MinPowerWatts, spec.PowerWatts)
	}
	converted.Heat = converted.Power
	if spec.HeatWatts != nil {
		converted.Heat = c.ConvertWatts("spec.heat_watts", *spec.HeatWatts, maxRequestWatts)
	}
}

func (c *Checker) convertTimes(spec *umbrav1.TaskSpec, converted *ledgerpb.Spec) {
	converted.Duration = c.ConvertDuration("spec.duration", spec.Duration, MaxDuration)
	if converted.Duration == 0 {
		c.Fail("spec.duration", "is required, and must be positive")
	}
	maxDuration := c.ConvertDuration("spec.max_duration", spec.MaxDuration, MaxDuration)
	converted.MaxDuration = cmp.Or(maxDuration, converted.Duration)
	converted.MayOverrun = maxDuration == 0 && (spec.GetExec() != nil || spec.GetSynthetic().GetActualDuration() != nil)
	if spec.MaxDuration != nil && maxDuration < converted.Duration {
		c.Fail("spec.max_duration", "is %s, which is less than duration=%s", spec.MaxDuration.AsDuration(), spec.Duration.AsDuration())
	}
	if float64(max(converted.Power, converted.Heat))*float64(converted.MaxDuration) > maxWork {
		c.Fail("spec.power_watts", "or heat_watts, times the duration, exceeds %d W for one year", MaxCellWatts)
	}
	converted.DisablePrediction = spec.DisablePrediction
	c.requireField("spec.deadline", spec.Deadline != nil)
	converted.Deadline = c.ConvertTimestamp("spec.deadline", spec.Deadline)
	converted.EarliestStart = c.ConvertTimestamp("spec.earliest_start", spec.EarliestStart)
	converted.CheckpointInterval = c.ConvertDuration("spec.checkpoint_interval", spec.CheckpointInterval, MaxDuration)
}

func (c *Checker) convertDriver(spec *umbrav1.TaskSpec, converted *ledgerpb.Spec) {
	dirtyFraction := defaultDirtyFraction
	switch synthetic, exec := spec.GetSynthetic(), spec.GetExec(); {
	case synthetic != nil:
		if synthetic.DirtyFraction != nil {
			dirtyFraction = *synthetic.DirtyFraction
		}
		if len(spec.OutputPaths)+len(spec.FailurePaths) > 0 || spec.Image != "" {
			c.Fail("spec.image", "and spec.output_paths and spec.failure_paths require spec.exec")
		}
		if len(spec.Inputs) > 0 && spec.StateBytes == 0 {
			c.Fail("spec.inputs", "require spec.exec or a positive spec.state_bytes")
		}
		converted.Inputs = c.convertInputs(spec.Inputs)
		c.convertSyntheticUsage(synthetic, converted)
	case exec != nil:
		converted.Exec = c.checkExec(exec)
		converted.StateBytes = cmp.Or(converted.StateBytes, defaultExecStateBytes)
		converted.MemoryBytes = cmp.Or(converted.MemoryBytes, defaultExecMemoryBytes)
		converted.Inputs = c.convertInputs(spec.Inputs)
		if spec.Image != "" {
			c.CheckIdentifier("spec.image", spec.Image)
			converted.Inputs = append(converted.Inputs, &ledgerpb.Input{Artifact: spec.Image, Form: ledgerpb.InputForm_INPUT_FORM_IMAGE})
		}
		converted.OutputPaths = c.convertPaths("spec.output_paths", spec.OutputPaths)
		converted.FailurePaths = c.convertPaths("spec.failure_paths", spec.FailurePaths)
		if size := proto.Size(spec) - measureDependencies(spec); size > maxSpecBytes {
			c.Fail("spec", "has %d bytes, and the limit is %d; upload large data as an input", size, maxSpecBytes)
		}
	default:
		c.Fail("spec.synthetic", "or spec.exec is required")
	}
	converted.DirtyMillionths = c.scaleQuantity("spec.synthetic.dirty_fraction", dirtyFraction, 1, 1e6)
}

func (c *Checker) checkExec(exec *umbrav1.ExecJob) *umbrav1.ExecJob {
	c.requireField("spec.exec.command", len(exec.Command) > 0 && exec.Command[0] != "")
	for _, argument := range exec.Command {
		c.checkNoNUL("spec.exec.command", argument)
	}
	for _, name := range slices.Sorted(maps.Keys(exec.Env)) {
		if name == "" || strings.Contains(name, "=") || strings.HasPrefix(name, "UMBRA_") && name != ledger.CheckpointModeVariable {
			c.Fail("spec.exec.env", "has the name %.100q; a name is not empty, has no '=' and does not start with UMBRA_", name)
		}
		c.checkNoNUL("spec.exec.env", name+exec.Env[name])
	}
	for _, name := range slices.Sorted(maps.Keys(exec.Secrets)) {
		if _, isInEnv := exec.Env[name]; isInEnv || name == "" || strings.Contains(name, "=") || strings.HasPrefix(name, "UMBRA_") {
			c.Fail("spec.exec.secrets", "has the name %.100q; a name is not empty or in env, has no '=' and does not start with UMBRA_", name)
		}
		c.checkNoNUL("spec.exec.secrets", name+exec.Secrets[name])
	}
	// A copy drops unknown fields, which would make an identical retry differ.
	return &umbrav1.ExecJob{Command: exec.Command, Env: exec.Env, Secrets: exec.Secrets}
}

func (c *Checker) convertPaths(field string, paths []string) []string {
	c.CheckCount(field, len(paths), maxListEntries)
	var cleaned []string
	for _, outputPath := range paths {
		cleaned = append(cleaned, c.cleanPath(field, outputPath))
	}
	return cleaned
}

func (c *Checker) cleanPath(field, relativePath string) string {
	c.CheckLength(field, relativePath, maxPathBytes)
	c.checkNoNUL(field, relativePath)
	cleaned := path.Clean(relativePath)
	if !filepath.IsLocal(relativePath) || cleaned == "." {
		c.Fail(field, "%.100q must be a relative path that stays inside its directory", relativePath)
	}
	return cleaned
}

func (c *Checker) checkNames(field string, names []string) []string {
	c.CheckCount(field, len(names), maxListEntries)
	for _, name := range names {
		c.CheckName(field, name)
	}
	return names
}

// CheckLabels checks the number and the sizes of labels, and returns them.
func (c *Checker) CheckLabels(field string, labels map[string]string) map[string]string {
	c.CheckCount(field, len(labels), maxLabels)
	for key, value := range labels {
		if key == "" || len(key) > maxLabelBytes || len(value) > maxLabelBytes {
			c.Fail(field, "has the key %.40q; a key has 1 to %d bytes, and a value at most as many", key, maxLabelBytes)
		}
	}
	return labels
}

// ToAPISpec is the inverse of ToLedgerSpec. Submitting its result again is an identical retry.
func ToAPISpec(spec *ledgerpb.Spec) *umbrav1.TaskSpec {
	if spec == nil {
		return nil
	}
	converted := &umbrav1.TaskSpec{
		PowerWatts:         toWatts(spec.Power),
		MinPowerWatts:      toWatts(spec.MinPower),
		HeatWatts:          new(toWatts(spec.Heat)),
		Duration:           toDuration(spec.Duration),
		DisablePrediction:  spec.DisablePrediction,
		Deadline:           timestamppb.New(time.UnixMilli(spec.Deadline)),
		Priority:           spec.Priority,
		StateBytes:         spec.StateBytes,
		CheckpointInterval: toDuration(spec.CheckpointInterval),
		Platforms:          spec.Platforms,
		Cells:              spec.Cells,
		EarliestStart:      ToTimestamp(spec.EarliestStart),
		Labels:             spec.Labels,
		Requirements:       ledger.ToLabelMap(spec.Requirements),
		Resources:          toAPIResources(spec.Resources),
		OutputPaths:        spec.OutputPaths,
		FailurePaths:       spec.FailurePaths,
		RetryBackoff:       toDuration(spec.Retry.GetBackoff()),
		MaxMemoryBytes:     spec.Retry.GetMaxMemoryBytes(),
		RetryExitCodes:     spec.Retry.GetExitCodes(),
		MemoryBytes:        spec.MemoryBytes,
		MaxAttempts:        int32(spec.MaxAttempts),
		CheckpointMode:     getDeclaredMode(spec),
		StopSignal:         spec.StopSignal,
		Group:              spec.Pipeline.GetGroup(),
		DependsOn:          spec.Pipeline.GetDependsOn(),
		Array:              spec.Array,
		StopGracePeriod:    toDuration(spec.StopGracePeriod),
		ForbidSuspension:   spec.ForbidSuspension,
	}
	if spec.MaxDuration != spec.Duration || (spec.Exec != nil || spec.SyntheticUsage.GetDuration() != 0) && !spec.MayOverrun {
		converted.MaxDuration = toDuration(spec.MaxDuration)
	}
	converted.MinSucceededFraction = toAPISucceededFraction(spec)
	for _, input := range ledger.ListSubmittedInputs(spec) {
		if input.Form == ledgerpb.InputForm_INPUT_FORM_IMAGE {
			converted.Image = input.Artifact
			continue
		}
		converted.Inputs = append(converted.Inputs, &umbrav1.Input{Artifact: input.Artifact, Task: input.Task, Path: input.Path})
	}
	if spec.Exec != nil {
		converted.Driver = &umbrav1.TaskSpec_Exec{Exec: spec.Exec}
	} else {
		converted.Driver = &umbrav1.TaskSpec_Synthetic{Synthetic: toAPISyntheticJob(spec)}
	}
	return converted
}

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

// getDeclaredMode omits a mode that the planner of an earlier release chose, so that submitting a task's spec again repeats its request.
func getDeclaredMode(spec *ledgerpb.Spec) umbrav1.CheckpointMode {
	if spec.IsModeDefault {
		return umbrav1.CheckpointMode_CHECKPOINT_MODE_UNSPECIFIED
	}
	return spec.CheckpointMode
}
