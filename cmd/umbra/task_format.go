package main

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/units"
)

// formatTimeFrom returns a time followed by its distance from now, or "" for an unset one.
func formatTimeFrom(timestamp *timestamppb.Timestamp, now time.Time) string {
	if timestamp == nil {
		return ""
	}
	return fmt.Sprintf("%s (%s)", formatTime(timestamp), formatDistance(timestamp, now))
}

func formatDistance(timestamp *timestamppb.Timestamp, now time.Time) string {
	switch distance := timestamp.AsTime().Sub(now).Round(time.Second); {
	case timestamp == nil:
		return ""
	case distance == 0:
		return "now"
	case distance > 0:
		return "in " + formatInterval(now, timestamp.AsTime())
	default:
		return formatInterval(timestamp.AsTime(), now) + " ago"
	}
}

// formatInterval counts long intervals from Unix seconds, because a time.Duration holds only 292 years.
func formatInterval(start, end time.Time) string {
	const secondsPerDay, daysPerYear = 86400, 365.25
	switch dayCount := float64(end.Unix()-start.Unix()) / secondsPerDay; {
	case dayCount >= 2*daysPerYear:
		return fmt.Sprintf("%.0f years", dayCount/daysPerYear)
	case dayCount >= 4:
		return fmt.Sprintf("%.0f days", dayCount)
	default:
		return units.FormatDuration(end.Sub(start).Round(time.Second))
	}
}

var shellWordPattern = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

func isShellWord(text string) bool { return shellWordPattern.MatchString(text) }

func formatShellCommand(words []string) string {
	quoted := slices.Clone(words)
	for i, word := range words {
		if !isShellWord(word) {
			quoted[i] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
		}
	}
	return strings.Join(quoted, " ")
}

func formatLabels(labels map[string]string) string {
	var pairs []string
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		pairs = append(pairs, key+"="+labels[key])
	}
	return strings.Join(pairs, " ")
}

func formatSeconds(seconds float64) string { return units.FormatDuration(time.Duration(seconds * 1e9)) }

func formatQuantity(resource umbrav1.Resource, amount float64) string {
	switch resource {
	case umbrav1.Resource_RESOURCE_POWER, umbrav1.Resource_RESOURCE_HEAT:
		return units.FormatWatts(amount)
	case umbrav1.Resource_RESOURCE_STORAGE, umbrav1.Resource_RESOURCE_MEMORY:
		return units.FormatBytes(int64(amount))
	case umbrav1.Resource_RESOURCE_BANDWIDTH:
		return units.FormatBytes(int64(amount)) + "/s"
	case umbrav1.Resource_RESOURCE_DEVICES:
		return fmt.Sprint(amount, " devices")
	case umbrav1.Resource_RESOURCE_TIME:
		return formatSeconds(amount)
	case umbrav1.Resource_RESOURCE_ENERGY:
		return units.FormatWattHours(amount / 3600)
	}
	return units.FormatNumber(amount, 0)
}

func describeChange(change *umbrav1.Change) string {
	switch change.Kind {
	case umbrav1.ChangeKind_CHANGE_KIND_REDUCED_POWER:
		return fmt.Sprintf("runs at down to %s of the requested %s", units.FormatWatts(change.Granted), units.FormatWatts(change.Requested))
	case umbrav1.ChangeKind_CHANGE_KIND_PLANNED_SUSPENSION:
		return "is suspended for " + formatSeconds(change.Granted) + " in total"
	case umbrav1.ChangeKind_CHANGE_KIND_LEASED_POWER:
		return "runs on power that other jobs leave unused, until a reservation is free"
	case umbrav1.ChangeKind_CHANGE_KIND_SHORTER_DURATION:
		return fmt.Sprintf("is planned for %s of the declared %s", formatSeconds(change.Granted), formatSeconds(change.Requested))
	case umbrav1.ChangeKind_CHANGE_KIND_LATER_START:
		return "starts within " + formatSeconds(change.Granted) + ", also out of contact"
	case umbrav1.ChangeKind_CHANGE_KIND_LONGER_CHECKPOINT_INTERVAL:
		return fmt.Sprintf("checkpoints every %s, not every %s", formatSeconds(change.Granted), formatSeconds(change.Requested))
	}
	return fmt.Sprintf("%s from %g to %g", formatEnum(change.Kind), change.Requested, change.Granted)
}

func addDecisionFields(rows *table, decision *umbrav1.Decision, now time.Time) {
	outcome, reason := formatEnum(decision.GetOutcome()), decision.GetReason()
	if decision.GetVersion() > 0 {
		outcome += fmt.Sprintf(" (version %d)", decision.Version)
	}
	rows.addField("Decision", outcome)
	rows.addField("Reason", formatEnum(reason.GetCode())+": "+reason.GetMessage())
	if resource := reason.GetResource(); resource != umbrav1.Resource_RESOURCE_UNSPECIFIED {
		rows.addField("Budget", fmt.Sprintf("%s, %s requested, %s available",
			strings.ToLower(formatEnum(resource)), formatQuantity(resource, reason.Requested), formatQuantity(resource, reason.Available)))
	}
	for _, change := range decision.GetChanges() {
		rows.addField("Change", describeChange(change))
	}
	if window := decision.GetWindow(); window.GetStart() != nil {
		rows.addField("Planned start", formatTimeFrom(window.Start, now))
		rows.addField("Planned end", formatTimeFrom(window.End, now))
		switch {
		case window.Reserved:
			rows.addField("Window", strings.TrimSuffix("reserved on "+decision.Cell, " on "))
		case slices.ContainsFunc(decision.Changes, func(change *umbrav1.Change) bool { return change.Kind == umbrav1.ChangeKind_CHANGE_KIND_LEASED_POWER }):
			rows.addField("Window", "leased on "+decision.Cell)
		case decision.Outcome == umbrav1.Outcome_OUTCOME_ACCEPTED || decision.Outcome == umbrav1.Outcome_OUTCOME_ACCEPTED_WITH_CHANGES:
			rows.addField("Window", "until the deadline; part of the work has no reservation")
		case window.Unlikely:
			rows.addField("Window", "the last that meets the deadline; the task is unlikely to run")
		case reason.GetCode() == umbrav1.ReasonCode_REASON_CODE_ADMISSION_PAUSED:
			rows.addField("Window", "the last that meets the deadline; no start is planned")
		default:
			rows.addField("Window", "an estimate; nothing is reserved yet")
		}
	}
	if suggestion := decision.GetSuggestion(); suggestion.GetPowerWatts() > 0 {
		rows.addField("Would fit", fmt.Sprintf("--power %sW, with no higher --min-power", units.FormatNumber(suggestion.PowerWatts, 3)))
	}
	if deadline := decision.GetSuggestion().GetDeadline(); deadline != nil {
		roundedUp := deadline.AsTime().Add(time.Second - 1)
		rows.addField("Would fit", "--deadline "+formatTimeFrom(timestamppb.New(roundedUp), now))
	}
}

func addReservation(rows *table, segments []*umbrav1.Segment) {
	if len(segments) == 0 {
		return
	}
	rows.addRow()
	rows.addRow("RESERVED FROM", "UNTIL", "POWER", "HEAT")
	for _, segment := range segments {
		rows.addRow(formatTime(segment.Start), formatTime(segment.End), units.FormatWatts(segment.PowerWatts), units.FormatWatts(segment.HeatWatts))
	}
}

// describeCheckpoint says how much of a task's work is safe.
func describeCheckpoint(task *umbrav1.Task, now time.Time) string {
	checkpoint := task.Checkpoint
	if checkpoint.GetCommittedAt() == nil {
		if task.Epoch == 0 || client.IsFinished(task.State) {
			return ""
		}
		if len(task.RecoveryPoints) > 0 {
			return "none yet"
		}
		return "none yet; the job starts again if its cell is lost"
	}
	if client.IsFinished(task.State) && checkpoint.StateDigest == "" && len(checkpoint.Holders) > 0 {
		return "none; the logs and outputs are verified on " + strings.Join(checkpoint.Holders, ", ")
	}
	description := fmt.Sprintf("%d, committed %s", checkpoint.Sequence, formatDistance(checkpoint.CommittedAt, now))
	if len(checkpoint.Holders) > 0 {
		description += fmt.Sprintf(", %s, verified on %s", units.FormatBytes(checkpoint.SizeBytes), strings.Join(checkpoint.Holders, ", "))
	}
	return description
}

func describeCheckpointMode(task *umbrav1.Task) string {
	switch {
	case task.Spec.GetExec() == nil:
		return ""
	case task.CheckpointMode == umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT:
		return "explicit; it resumes from its own calls, or from its start"
	case task.CheckpointMode == umbrav1.CheckpointMode_CHECKPOINT_MODE_PROCESS:
		return "process; it resumes with its memory, descriptors and files"
	case task.CheckpointMode == umbrav1.CheckpointMode_CHECKPOINT_MODE_AUTOMATIC:
		return "automatic; it resumes from its files at any instant"
	}
	return "undeclared; the rule of 0.1.0, which accepted the task, applies"
}

func describeStopSignal(spec *umbrav1.TaskSpec) string {
	if spec.StopSignal == "" {
		return ""
	}
	return spec.StopSignal + ", with a grace period of " + units.FormatDuration(spec.StopGracePeriod.AsDuration())
}

func describeRetries(spec *umbrav1.TaskSpec) string {
	if spec.MaxAttempts < 2 {
		return ""
	}
	description := formatCount(int(spec.MaxAttempts), "attempt")
	if spec.RetryBackoff != nil {
		description += ", with a backoff from " + units.FormatDuration(spec.RetryBackoff.AsDuration())
	}
	if len(spec.RetryExitCodes) > 0 {
		description += fmt.Sprint(", after the exit codes ", spec.RetryExitCodes)
	}
	if spec.MaxMemoryBytes >= spec.MemoryBytes {
		description += fmt.Sprintf(", with %s of memory and up to %s", units.FormatBytes(spec.MemoryBytes), units.FormatBytes(spec.MaxMemoryBytes))
	}
	return description
}

func describeRequest(spec *umbrav1.TaskSpec) string {
	description := units.FormatWatts(spec.PowerWatts) + " for " + units.FormatDuration(spec.Duration.AsDuration())
	if spec.MinPowerWatts > 0 && spec.MinPowerWatts < spec.PowerWatts {
		description += ", at least " + units.FormatWatts(spec.MinPowerWatts)
	}
	if spec.Priority != umbrav1.Priority_PRIORITY_UNSPECIFIED {
		description += ", " + strings.ToLower(formatEnum(spec.Priority)) + " priority"
	}
	if spec.StateBytes > 0 {
		description += ", " + units.FormatBytes(spec.StateBytes) + " of state"
	}
	for kind, count := range spec.Resources {
		description += fmt.Sprintf(", %g %s", count, kind)
	}
	if len(spec.Platforms) > 0 {
		description += ", only on " + strings.Join(spec.Platforms, ", ")
	}
	return description
}

// phaseDescriptions omits TASK_PHASE_EXECUTING, which adds nothing to the state.
var phaseDescriptions = map[umbrav1.TaskPhase]string{
	umbrav1.TaskPhase_TASK_PHASE_PREPARING: "preparing; the cell is fetching or unpacking the inputs, the image or the checkpoint",
	umbrav1.TaskPhase_TASK_PHASE_STORING:   "storing; the job has ended, and its result is being copied",
}

func addTaskDetails(rows *table, task *umbrav1.Task, now time.Time) {
	state := formatState(task)
	if task.Epoch > 0 && task.Cell != "" {
		state += fmt.Sprintf(" on %s (epoch %d)", task.Cell, task.Epoch)
	}
	rows.addField("Task", task.RequestId)
	rows.addField("Tenant", task.Tenant)
	rows.addField("State", state)
	rows.addField("Phase", phaseDescriptions[task.Phase])
	rows.addField("Failure", task.Failure)
	if task.ExitCode != nil {
		rows.addField("Exit code", fmt.Sprint(*task.ExitCode))
	}
	if spec := task.Spec; spec != nil {
		rows.addField("Request", describeRequest(spec))
		rows.addField("Command", formatShellCommand(spec.GetExec().GetCommand()))
		rows.addField("Checkpoint mode", describeCheckpointMode(task))
		rows.addField("Checkpoint failure", task.CheckpointFailure)
		rows.addField("Retries", describeRetries(spec))
		rows.addField("Kept on failure", strings.Join(spec.FailurePaths, ", "))
		rows.addField("Stop signal", describeStopSignal(spec))
		rows.addField("Labels", formatLabels(spec.Labels))
		rows.addField("Requires", formatLabels(spec.Requirements))
		rows.addField("Deadline", formatTimeFrom(spec.Deadline, now))
	}
	decision := proto.CloneOf(task.Decision)
	if decision != nil && client.IsFinished(task.State) {
		decision.Window = nil // It is only what was planned.
	}
	addDecisionFields(rows, decision, now)
	if dispatch := task.Dispatch; dispatch != nil {
		// A job that has started in contact also gets a dispatch, for its grants.
		if task.StartedAt == nil || dispatch.Start.AsTime().After(now) {
			rows.addField("Dispatched for", formatTimeFrom(dispatch.Start, now))
		}
		rows.addField("Partner", dispatch.PartnerCell)
	}
	if move := task.Move; move != nil && move.TargetCell != "" {
		rows.addField("Move", fmt.Sprintf("to %s, begun %s", move.TargetCell, formatDistance(move.StartedAt, now)))
	} else if move != nil {
		rows.addField("Move", "saving the state; the task then waits for capacity")
	}
	rows.addField("Started", formatTimeFrom(task.StartedAt, now))
	rows.addField("Finished", formatTimeFrom(task.FinishedAt, now))
	rows.addField("Checkpoint", describeCheckpoint(task, now))
	addRecoveryRows(rows, task, now)
	if group := task.Spec.GetGroup(); group != "" {
		rows.addField("Group", group)
		rows.addField("Runs without", strings.Join(task.FailedDependencies, ", "))
		rows.addField("Needed by", formatTimeFrom(task.NeededBy, now))
	}
	if task.RequeueCount > 0 {
		rows.addField("Requeued", formatCount(int(task.RequeueCount), "time"))
	}
	if count := task.Checkpoint.GetOutputCount(); count > 0 {
		rows.addField("Outputs", fmt.Sprint(count, " committed"))
	}
	rows.addField("Predicted", describePrediction(task.Prediction))
	rows.addField("Measured", describeMeasurements(task))
	if task.EnergyWattHours >= 0.001 || task.TransferredBytes > 0 {
		rows.addField("Usage", fmt.Sprintf("%s, %s transferred, %s",
			units.FormatWattHours(task.EnergyWattHours), units.FormatBytes(task.TransferredBytes), formatCount(int(task.MoveCount), "move")))
	}
	if profile := slices.Concat(task.Reservation, task.Lease); len(profile) > 1 {
		addReservation(rows, profile)
	}
}

// formatState tells a dispatched job that has yet to begin from one that has lost its power.
func formatState(task *umbrav1.Task) string {
	if task.State == umbrav1.TaskState_TASK_STATE_SUSPENDED && task.Dispatch != nil && task.StartedAt == nil {
		return "DISPATCHED"
	}
	return formatEnum(task.State)
}

// describeStatus returns one line on a task's state and its cause.
func describeStatus(task *umbrav1.Task) string {
	status, decision := formatState(task), task.Decision
	switch task.State {
	case umbrav1.TaskState_TASK_STATE_SUCCEEDED, umbrav1.TaskState_TASK_STATE_CANCELLED:
		return status
	case umbrav1.TaskState_TASK_STATE_FAILED:
		return status + ": " + task.Failure
	case umbrav1.TaskState_TASK_STATE_REJECTED:
		return status + ": " + decision.GetReason().GetMessage()
	case umbrav1.TaskState_TASK_STATE_MOVING:
		status += " from " + task.Cell
	case umbrav1.TaskState_TASK_STATE_RUNNING, umbrav1.TaskState_TASK_STATE_SUSPENDED:
		status += " on " + task.Cell
	}
	return fmt.Sprintf("%s (decision %d, %s: %s)", status, decision.GetVersion(), formatEnum(decision.GetOutcome()), decision.GetReason().GetMessage())
}

// addRecoveryRows shows the task's recovery points, and the run time that each kind of failure would cost it.
func addRecoveryRows(rows *table, task *umbrav1.Task, now time.Time) {
	format := func(duration *durationpb.Duration) string {
		return units.FormatDuration(duration.AsDuration().Round(time.Second))
	}
	for _, point := range task.RecoveryPoints {
		location := "on a lost cell"
		if len(point.Holders) > 0 {
			location = "verified on " + strings.Join(point.Holders, ", ")
		}
		rows.addField("Recovery point", fmt.Sprintf("%d, recorded %s, %s", point.Sequence, formatDistance(point.CommittedAt, now), location))
	}
	if task.LossWithCell != nil {
		rows.addField("Would lose", fmt.Sprintf("%s in a reset, %s with its cell, %s with its platform",
			format(task.LossOnReset), format(task.LossWithCell), format(task.LossWithPlatform)))
	}
}
