package taskfile

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/units"
	"github.com/kobalt-orbital/umbra/internal/ledger"
)

// Kind is the shape of a field's value.
type Kind int

const (
	Scalar Kind = iota
	Boolean
	// List values replace the field's earlier ones.
	List
	// Map values have the form KEY=VALUE, and are merged with the field's earlier ones.
	Map
)

// Field is a property of a task, which a file and a command-line flag spell alike.
type Field struct {
	Name string
	// Aliases include the field's name in the API.
	Aliases []string
	Kind    Kind
	// Usage has the name of the value in back quotes, as package flag expects.
	Usage string
	set   func(task *Task, values []string) error
}

// Fields returns the fields of a task.
func Fields() []Field {
	return []Field{
		{"id", []string{"request-id", "name"}, Scalar, "request `ID`; the same ID and spec again return the same task (default: random)",
			setRequestID},
		{"power", []string{"power-watts"}, Scalar, "`power` that the job draws, such as 120W",
			newSetter(units.ParseWatts, func(t *Task, watts float64) { t.Spec.PowerWatts = watts })},
		{"min-power", []string{"min-power-watts"}, Scalar, "lowest `power` at which the job may run, proportionally slower",
			newSetter(units.ParseWatts, func(t *Task, watts float64) { t.Spec.MinPowerWatts = watts })},
		{"heat", []string{"heat-watts"}, Scalar, "heat `power` at full draw (default: the draw)",
			newSetter(units.ParseWatts, func(t *Task, watts float64) { t.Spec.HeatWatts = &watts })},
		{"duration", nil, Scalar, "`duration` at full draw, such as 90m",
			newSetter(parseDuration, func(t *Task, duration *durationpb.Duration) { t.Spec.Duration = duration })},
		{"max-duration", nil, Scalar, "`duration` after which the job fails; without it, an overrun continues on spare capacity",
			newSetter(parseDuration, func(t *Task, duration *durationpb.Duration) { t.Spec.MaxDuration = duration })},
		{"deadline", nil, Scalar, "`time` by which the job must finish: 6h from now, or 2027-01-07T18:00:00Z",
			func(t *Task, values []string) error {
				return t.setTime(&t.Spec.Deadline, &t.isDeadlineRelative, values[0])
			}},
		{"earliest-start", nil, Scalar, "`time` before which the job does not start",
			func(t *Task, values []string) error {
				return t.setTime(&t.Spec.EarliestStart, &t.isStartRelative, values[0])
			}},
		{"priority", nil, Scalar, "`class`: critical, standard or batch (default: standard)",
			newSetter(parsePriority, func(t *Task, priority umbrav1.Priority) { t.Spec.Priority = priority })},
		{"state", []string{"state-bytes"}, Scalar, "largest `size` of the job's state directory, such as 20GB",
			newSetter(units.ParseBytes, func(t *Task, byteCount int64) { t.Spec.StateBytes = byteCount })},
		{"memory", []string{"memory-bytes"}, Scalar, "largest `size` of the job's memory",
			newSetter(units.ParseBytes, func(t *Task, byteCount int64) { t.Spec.MemoryBytes = byteCount })},
		{"checkpoint-interval", nil, Scalar, "`duration` between checkpoints (default: chosen by the scheduler)",
			newSetter(parseDuration, func(t *Task, duration *durationpb.Duration) { t.Spec.CheckpointInterval = duration })},
		{"checkpoints", []string{"checkpoint-mode"}, Scalar, "`mode` of resuming: process, with its memory; explicit, from the job's own calls or its start; or automatic, from its files at any instant (default: explicit)",
			newSetter(parseCheckpointMode, func(t *Task, mode umbrav1.CheckpointMode) { t.Spec.CheckpointMode = mode })},
		{"stop-signal", nil, Scalar, "`signal`, such as TERM, that the job gets before a planned move or preemption (default: none)",
			func(t *Task, values []string) error { t.Spec.StopSignal = strings.TrimSpace(values[0]); return nil }},
		{"stop-grace-period", nil, Scalar, "`duration` after the stop signal in which the job can save and call (default: 10s)",
			newSetter(parseDuration, func(t *Task, duration *durationpb.Duration) { t.Spec.StopGracePeriod = duration })},
		{"max-attempts", nil, Scalar, "`number` of non-zero exits after which the task fails (default: 1)",
			newSetter(parseCount, func(t *Task, count int32) { t.Spec.MaxAttempts = count })},
		{"retry-backoff", nil, Scalar, "`duration` before the second attempt; it doubles with each further one (default: none)",
			newSetter(parseDuration, func(t *Task, duration *durationpb.Duration) { t.Spec.RetryBackoff = duration })},
		{"retry-on", []string{"retry-exit-codes"}, List, "the only exit `codes` after which the job gets another attempt (default: all)", setRetryExitCodes},
		{"max-memory", []string{"max-memory-bytes"}, Scalar, "`size` up to which the memory doubles for the next attempt, after the job has run out of it",
			newSetter(units.ParseBytes, func(t *Task, byteCount int64) { t.Spec.MaxMemoryBytes = byteCount })},
		{"keep-on-failure", []string{"failure-paths"}, List, "`path` or pattern in the state directory whose files are kept if the task fails",
			func(t *Task, values []string) error { t.Spec.FailurePaths = values; return nil }},
		{"forbid-suspension", nil, Boolean, "never suspend the job",
			newSetter(parseBoolean, func(t *Task, isSet bool) { t.Spec.ForbidSuspension = isSet })},
		{"disable-prediction", nil, Boolean, "plan the task from its declaration alone, and not from your earlier jobs",
			newSetter(parseBoolean, func(t *Task, isSet bool) { t.Spec.DisablePrediction = isSet })},
		{"platform", []string{"platforms"}, List, "run only on the platforms with these `names`",
			func(t *Task, values []string) error { return setNames(&t.Spec.Platforms, values) }},
		{"cell", []string{"cells"}, List, "prefer to start on the cells with these `names`",
			func(t *Task, values []string) error { return setNames(&t.Spec.Cells, values) }},
		{"label", []string{"labels"}, Map, "label, as `KEY=VALUE`",
			func(t *Task, values []string) error { return MergePairs(&t.Spec.Labels, values) }},
		{"require", []string{"requirements"}, Map, "label that the job's cell must have, as `KEY=VALUE`",
			func(t *Task, values []string) error { return MergePairs(&t.Spec.Requirements, values) }},
		{"network", nil, Boolean, "run only on cells whose jobs have the network", newSetter(parseBoolean, requireNetwork)},
		{"resource", []string{"resources"}, Map, "devices that the job needs, as `KIND=COUNT`, such as gpu=2 or gpu=0.5", setResources},
		{"input", []string{"inputs"}, List, "uploaded artifact to mount, as `ARTIFACT` or ARTIFACT=PATH", setInputs},
		{"group", nil, Scalar, "`name` of the pipeline that the task belongs to (default for an array: its ID)",
			func(t *Task, values []string) error { t.Spec.Group = values[0]; return nil }},
		{"depends-on", nil, List, "`ID` of a task or an array of the group that must succeed first",
			func(t *Task, values []string) error { t.Spec.DependsOn = values; return nil }},
		{"min-succeeded", []string{"min-succeeded-fraction"}, Scalar, "`share` of its dependencies that must succeed, such as 90%; with 0 it runs after any outcome (default: 100%)",
			newSetter(units.ParseFraction, func(t *Task, fraction float64) { t.Spec.MinSucceededFraction = &fraction })},
		{"input-task", []string{"input-tasks"}, List, "task or array of the group whose outputs to mount once it has succeeded, as `ID` or ID=PATH", setTaskInputs},
		{"array", nil, Scalar, "`number` of tasks to submit as ID-0, ID-1 and so on; each gets its index as UMBRA_ARRAY_INDEX", setArraySize},
		{"image", nil, Scalar, "uploaded OCI image archive to run the job in, as `ARTIFACT` (default: the cell's system directories)",
			func(t *Task, values []string) error { t.Spec.Image = values[0]; return nil }},
		{"secret", []string{"secrets"}, List, "`NAME` of a variable of this shell to pass to the job, which nobody else can read", setSecrets},
		{"output", []string{"outputs", "output-path", "output-paths"}, List, "`path` or pattern in the state directory that commits with the job's success",
			func(t *Task, values []string) error { t.Spec.OutputPaths = values; return nil }},
		{"env", nil, Map, "environment variable, as `KEY=VALUE`",
			func(t *Task, values []string) error { return MergePairs(&t.exec.Env, values) }},
		{"synthetic", nil, Boolean, "run the built-in test job in place of a command",
			newSetter(parseBoolean, func(t *Task, isSet bool) { t.isSynthetic = isSet })},
		{"dirty-fraction", nil, Scalar, "`share` of its state that a synthetic job rewrites in a checkpoint interval",
			newSetter(units.ParseFraction, func(t *Task, fraction float64) { t.synthetic.DirtyFraction = &fraction })},
	}
}

func newSetter[Value any](parse func(string) (Value, error), assign func(*Task, Value)) func(*Task, []string) error {
	return func(task *Task, values []string) error {
		value, err := parse(values[0])
		if err == nil {
			assign(task, value)
		}
		return err
	}
}

func (t *Task) setTime(target **timestamppb.Timestamp, isRelative *bool, text string) error {
	parsed, err := units.ParseTime(text, t.now)
	if err != nil {
		return err
	}
	parsedLater, _ := units.ParseTime(text, t.now.Add(time.Second))
	*target, *isRelative = timestamppb.New(parsed), !parsedLater.Equal(parsed)
	return nil
}

// setSecrets reads each value from the environment, so that it is in no file and on no command line.
func setSecrets(task *Task, names []string) error {
	task.exec.Secrets = map[string]string{}
	for _, name := range names {
		if before, _, hasValue := strings.Cut(name, "="); hasValue {
			return fmt.Errorf("give only the name %s, and export its value", before)
		}
		value, isSet := os.LookupEnv(name)
		if !isSet {
			return fmt.Errorf("the environment variable %s is not set", name)
		}
		task.exec.Secrets[name] = value
	}
	return nil
}

func requireNetwork(task *Task, isRequired bool) {
	delete(task.Spec.Requirements, ledger.NetworkLabel)
	if isRequired {
		_ = MergePairs(&task.Spec.Requirements, []string{ledger.NetworkLabel + "=true"}) // The pair is well-formed.
	}
}

func setResources(task *Task, pairs []string) error {
	task.Spec.Resources = map[string]float64{}
	for _, pair := range pairs {
		kind, text, _ := strings.Cut(pair, "=")
		count, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
		if err != nil {
			return fmt.Errorf("%q does not have the form KIND=COUNT", pair)
		}
		task.Spec.Resources[kind] = count
	}
	return nil
}

func setRetryExitCodes(task *Task, values []string) error {
	var texts []string
	if err := setNames(&texts, values); err != nil {
		return err
	}
	task.Spec.RetryExitCodes = nil
	for _, text := range texts {
		code, err := parseCount(text)
		if err != nil {
			return err
		}
		task.Spec.RetryExitCodes = append(task.Spec.RetryExitCodes, code)
	}
	return nil
}

func setRequestID(task *Task, values []string) error {
	if values[0] == "" {
		return errors.New("the ID is empty: omit it to get a random one")
	}
	task.RequestID = values[0]
	return nil
}

// setInputs replaces the artifacts, and keeps the task inputs, which are dependencies.
func setInputs(task *Task, values []string) error {
	task.Spec.Inputs = slices.DeleteFunc(task.Spec.Inputs, func(input *umbrav1.Input) bool { return input.Task == "" })
	for _, value := range values {
		task.Spec.Inputs = append(task.Spec.Inputs, parseInput(value))
	}
	return nil
}

func parseInput(text string) *umbrav1.Input {
	artifact, path, _ := strings.Cut(text, "=")
	return &umbrav1.Input{Artifact: artifact, Path: path}
}

// MergePairs adds pairs of the form KEY=VALUE to the map at target, which it creates if needed.
func MergePairs(target *map[string]string, pairs []string) error {
	for _, pair := range pairs {
		key, value, ok := strings.Cut(pair, "=")
		if !ok || key == "" {
			return fmt.Errorf("%q does not have the form KEY=VALUE", pair)
		}
		if *target == nil {
			*target = map[string]string{}
		}
		(*target)[key] = value
	}
	return nil
}

func setNames(target *[]string, values []string) error {
	*target = strings.Fields(strings.ReplaceAll(strings.Join(values, ","), ",", " "))
	if len(values) > 0 && len(*target) == 0 {
		return fmt.Errorf("%q has no name", values[0])
	}
	return nil
}

func parseDuration(text string) (*durationpb.Duration, error) {
	duration, err := units.ParseDuration(text)
	return durationpb.New(duration), err
}

func parsePriority(text string) (umbrav1.Priority, error) {
	name := "PRIORITY_" + strings.TrimPrefix(strings.ToUpper(strings.TrimSpace(text)), "PRIORITY_")
	if value, ok := umbrav1.Priority_value[name]; ok {
		return umbrav1.Priority(value), nil
	}
	return 0, fmt.Errorf("%q is not critical, standard or batch", text)
}

func parseCheckpointMode(text string) (umbrav1.CheckpointMode, error) {
	name := strings.TrimPrefix(strings.ToLower(strings.TrimSpace(text)), "checkpoint_mode_")
	if mode, ok := ledger.CheckpointModes[name]; ok {
		return mode, nil
	}
	return 0, fmt.Errorf("%q is not process, explicit or automatic", text)
}

// parseCount accepts a fraction or an exponent if the value is whole, since a JSON or YAML writer may spell 2 as 2.0.
func parseCount(text string) (int32, error) {
	count, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
	if err != nil || count != math.Trunc(count) || count < 0 || count > math.MaxInt32 {
		return 0, fmt.Errorf("%q is not a whole number", text)
	}
	return int32(count), nil
}

func parseBoolean(text string) (bool, error) {
	index := slices.Index([]string{"false", "true", "no", "yes", "off", "on", "0", "1"}, strings.ToLower(strings.TrimSpace(text)))
	if index < 0 {
		return false, fmt.Errorf("%q is not true or false", text)
	}
	return index%2 == 1, nil
}

// checkRequiredFields names the required fields that a spec lacks.
func checkRequiredFields(spec *umbrav1.TaskSpec) error {
	var missing []string
	for name, isSet := range map[string]bool{"power": spec.PowerWatts != 0, "duration": spec.Duration != nil, "deadline": spec.Deadline != nil} {
		if !isSet {
			missing = append(missing, name)
		}
	}
	slices.Sort(missing)
	if len(missing) > 0 {
		return errors.New("missing " + strings.Join(missing, ", "))
	}
	return nil
}
