// Package taskfile builds task specs from YAML or JSON files and from
// command-line flags, with quantities in the units that people type.
package taskfile

import (
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

// Task is a request under construction. Set its fields, and then call Finish.
type Task struct {
	RequestID string
	Spec      *umbrav1.TaskSpec
	// Origin is the file and line that define the task, or empty.
	Origin string

	now                                 time.Time
	isDeadlineRelative, isStartRelative bool
	isSynthetic, hasGeneratedID         bool
	arraySize                           uint32
	taskInputs                          []*umbrav1.Input
	exec                                *umbrav1.ExecJob
	synthetic                           *umbrav1.SyntheticJob
}

// NewTask returns an empty task whose relative times count from now.
func NewTask(now time.Time) *Task {
	return &Task{Spec: &umbrav1.TaskSpec{}, now: now, exec: &umbrav1.ExecJob{}, synthetic: &umbrav1.SyntheticJob{}}
}

// Set assigns a field. A Scalar or Boolean field takes exactly one value.
func (t *Task) Set(field Field, values ...string) error {
	if (field.Kind == Scalar || field.Kind == Boolean) && len(values) != 1 {
		return errors.New("expected a single value")
	}
	return field.set(t, values)
}

// OverrideField is Set for a flag. The flag for task inputs also replaces those that a file lists among its inputs.
func (t *Task) OverrideField(field Field, values ...string) error {
	if field.Name == "input-task" {
		t.Spec.Inputs = slices.DeleteFunc(t.Spec.Inputs, func(input *umbrav1.Input) bool { return input.Task != "" })
	}
	return t.Set(field, values...)
}

// HasGeneratedID reports whether Finish has drawn the request ID, so that the same definition is a new task each time.
func (t *Task) HasGeneratedID() bool { return t.hasGeneratedID }

// SetCommand sets the program and arguments of an exec job.
func (t *Task) SetCommand(command []string) { t.exec.Command = command }

// SetDefaultDeadline gives a task without a deadline one that is delay after its earliest start.
func (t *Task) SetDefaultDeadline(delay time.Duration) {
	start := t.now
	if earliest := t.Spec.EarliestStart.AsTime(); earliest.After(start) {
		start = earliest
	}
	if t.Spec.Deadline == nil {
		t.Spec.Deadline, t.isDeadlineRelative = timestamppb.New(start.Add(delay)), true
	}
}

// Finish selects the driver, generates a missing request ID, and checks that
// the required fields are set. The server checks their values.
func (t *Task) Finish() error {
	if t.RequestID == "" {
		t.RequestID = "task-" + strings.ToLower(rand.Text()[:16])
		t.hasGeneratedID = true
	}
	t.Spec.Inputs = append(t.Spec.Inputs, t.taskInputs...)
	switch hasCommand := len(t.exec.Command) > 0; {
	case t.isSynthetic && (hasCommand || len(t.exec.Env)+len(t.exec.Secrets) > 0):
		return errors.New("a synthetic task takes neither a command nor env")
	case t.isSynthetic:
		t.Spec.Driver = &umbrav1.TaskSpec_Synthetic{Synthetic: t.synthetic}
	case !hasCommand:
		return errors.Join(checkRequiredFields(t.Spec), errors.New("missing a command, or synthetic"))
	case t.synthetic.DirtyFraction != nil:
		return errors.New("dirty-fraction applies only to a synthetic task")
	default:
		t.Spec.Driver = &umbrav1.TaskSpec_Exec{Exec: t.exec}
	}
	return checkRequiredFields(t.Spec)
}

// HasRelativeTimes reports whether the spec depends on when it was read.
func (t *Task) HasRelativeTimes() bool { return t.isDeadlineRelative || t.isStartRelative }

// GetRetrySpec returns the spec with its relative times replaced by those of an
// earlier submission. It equals earlier if the task was defined the same way then.
func (t *Task) GetRetrySpec(earlier *umbrav1.TaskSpec) *umbrav1.TaskSpec {
	spec := proto.CloneOf(t.Spec)
	if t.isDeadlineRelative {
		spec.Deadline = earlier.GetDeadline()
	}
	if t.isStartRelative && earlier.GetEarliestStart() != nil {
		spec.EarliestStart = earlier.GetEarliestStart()
	}
	return spec
}

// ToScheduledTask returns the task, which is finished, with times that count from the start of a run.
func (t *Task) ToScheduledTask() (*umbrav1.ScheduledTask, error) {
	if !t.isDeadlineRelative || t.Spec.EarliestStart != nil && !t.isStartRelative {
		return nil, errors.New("the deadline and the earliest start of a scheduled task count from the start of each run: write them as durations, such as 6h")
	}
	scheduled := &umbrav1.ScheduledTask{RequestId: t.RequestID, Spec: proto.CloneOf(t.Spec), Deadline: durationpb.New(t.Spec.Deadline.AsTime().Sub(t.now).Round(time.Millisecond))}
	if t.Spec.EarliestStart != nil {
		scheduled.EarliestStart = durationpb.New(t.Spec.EarliestStart.AsTime().Sub(t.now).Round(time.Millisecond))
	}
	scheduled.Spec.Deadline, scheduled.Spec.EarliestStart = nil, nil
	return scheduled, nil
}
