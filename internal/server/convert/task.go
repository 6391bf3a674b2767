package convert

import (
	"encoding/hex"
	"slices"
	"strings"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

const maxFilterRequestIDs = 1000

// taskBlock allocates the usual messages of a task at once.
type taskBlock struct {
	// losses holds the three that a started task shows.
	losses [3]durationpb.Duration
	task   umbrav1.Task
	decisionBlock
}

// timestampCache lets equal times share a message. A new task has seven times, with two values.
type timestampCache struct {
	times    [2]int64
	messages [2]timestamppb.Timestamp
}

// convertTime is ToTimestamp for a result that nobody modifies.
func (c *timestampCache) convertTime(unixMilliseconds int64) *timestamppb.Timestamp {
	unixMilliseconds = min(unixMilliseconds, maxTime)
	for index := 0; index < len(c.times) && unixMilliseconds > 0; index++ {
		if message := &c.messages[index]; c.times[index] == 0 || c.times[index] == unixMilliseconds {
			c.times[index], message.Seconds, message.Nanos = unixMilliseconds, unixMilliseconds/1000, int32(unixMilliseconds%1000)*1e6
			return message
		}
	}
	return ToTimestamp(unixMilliseconds)
}

// ToAPITaskWithoutSpec returns task as it is at the ledger time now. ToAPISpec converts its spec.
func ToAPITaskWithoutSpec(task *ledgerpb.Task, now int64) *umbrav1.Task {
	now = max(now, task.Decision.GetDecidedAt())
	block := &taskBlock{}
	converted := &block.task
	*converted = umbrav1.Task{
		Tenant:                  task.Tenant,
		RequestId:               task.RequestId,
		State:                   ComputeState(task, now),
		Cell:                    task.Cell,
		Epoch:                   task.Epoch,
		Decision:                block.convertDecision(task.Decision),
		Revision:                task.Revision,
		SubmittedAt:             block.convertTime(task.SubmittedAt),
		StartedAt:               block.convertTime(task.StartedAt),
		FinishedAt:              block.convertTime(task.FinishedAt),
		Reservation:             block.convertSegments(task.Reservation),
		Lease:                   block.convertSegments(task.Lease.GetSegments()),
		Checkpoint:              toAPICheckpoint(task.Checkpoint),
		CheckpointInterval:      toDuration(ledger.GetCheckpointPeriod(task)),
		CheckpointMode:          ledger.GetPresentMode(task),
		CheckpointFailure:       describeCheckpointFailure(task),
		NeededBy:                ToTimestamp(task.NeededBy),
		Leased:                  task.Lease != nil,
		RequeueCount:            task.RequeueCount,
		MoveCount:               task.MoveCount,
		FailedAttempts:          task.FailedAttempts,
		ExitCode:                task.ExitCode,
		Failure:                 task.Failure,
		EnergyWattHours:         (float64(ledger.EstimateWorkDone(task, now)) + float64(task.DiscardedWork)) / microjoulesPerWattHour,
		TransferredBytes:        task.TransferredBytes + task.Usage.GetInputBytes(),
		MeasuredEnergyWattHours: float64(ledger.GetMeasuredEnergy(task)) / microjoulesPerWattHour,
		Prediction:              toAPIPrediction(task.Prediction),
		CpuTime:                 toDuration(task.Usage.GetCpuTime()),
		ThrottledTime:           toDuration(task.Usage.GetThrottledTime()),
		Phase:                   computePhase(task),
		DeviceIndexes:           ledger.ListDeviceIndexes(ledger.GetDeviceMask(task, task.Cell)),
		PeakMemoryBytes:         task.Usage.GetPeakMemoryBytes(),
		Verdict:                 convertVerdict(task.Verdict),
		FailedDependencies:      task.Spec.GetPipeline().GetTolerance().GetFailedRequestIds(),
	}
	if ledger.IsStarted(task) || task.Recovery != nil {
		block.convertRecovery(task, now)
	}
	if dispatch := ledger.GetDispatch(task); dispatch != nil {
		if task.StartedAt > now {
			converted.StartedAt = nil
		}
		converted.Dispatch = &umbrav1.Dispatch{
			Start: ToTimestamp(dispatch.Start), ResetEpoch: dispatch.ResetEpoch, PartnerCell: dispatch.Partner, HandoffEpoch: ledger.GetGrantedEpoch(task, dispatch.Partner),
			AwaitsDependencies: ledger.IsBlocked(task),
		}
	}
	if move := task.Move; move != nil {
		converted.Move = &umbrav1.Move{
			Attempt: move.Attempt, TargetCell: move.Target,
			StartedAt: ToTimestamp(move.StartedAt), Reservation: ToAPISegments(move.Reservation),
		}
	}
	return converted
}

// ComputeState returns the state of task at now. Agents throttle and suspend by
// the reservation without a commit, so the state of a started task depends on the time.
func ComputeState(task *ledgerpb.Task, now int64) umbrav1.TaskState {
	switch {
	case !ledger.IsStarted(task):
		return umbrav1.TaskState(slices.Index(statusByState[:], task.Status))
	case task.Move != nil:
		return umbrav1.TaskState_TASK_STATE_MOVING
	case ledger.IsUnpowered(task, now):
		return umbrav1.TaskState_TASK_STATE_SUSPENDED
	default:
		return umbrav1.TaskState_TASK_STATE_RUNNING
	}
}

func computePhase(task *ledgerpb.Task) umbrav1.TaskPhase {
	switch {
	case !ledger.IsStarted(task):
		return umbrav1.TaskPhase_TASK_PHASE_UNSPECIFIED
	case ledger.HasJobExited(task):
		return umbrav1.TaskPhase_TASK_PHASE_STORING
	case task.PreparingEpoch == task.Epoch:
		return umbrav1.TaskPhase_TASK_PHASE_PREPARING
	}
	return umbrav1.TaskPhase_TASK_PHASE_EXECUTING
}

var statusByState = [...]ledgerpb.Status{
	umbrav1.TaskState_TASK_STATE_PENDING:   ledgerpb.Status_STATUS_PENDING,
	umbrav1.TaskState_TASK_STATE_RUNNING:   ledgerpb.Status_STATUS_STARTED,
	umbrav1.TaskState_TASK_STATE_SUSPENDED: ledgerpb.Status_STATUS_STARTED,
	umbrav1.TaskState_TASK_STATE_MOVING:    ledgerpb.Status_STATUS_STARTED,
	umbrav1.TaskState_TASK_STATE_SUCCEEDED: ledgerpb.Status_STATUS_SUCCEEDED,
	umbrav1.TaskState_TASK_STATE_FAILED:    ledgerpb.Status_STATUS_FAILED,
	umbrav1.TaskState_TASK_STATE_CANCELLED: ledgerpb.Status_STATUS_CANCELLED,
	umbrav1.TaskState_TASK_STATE_REJECTED:  ledgerpb.Status_STATUS_REJECTED,
}

// ToAPISegments converts a reservation.
func ToAPISegments(segments []*ledgerpb.Segment) []*umbrav1.Segment {
	return new(timestampCache).convertSegments(segments)
}

func (c *timestampCache) convertSegments(segments []*ledgerpb.Segment) []*umbrav1.Segment {
	converted := make([]*umbrav1.Segment, len(segments))
	for index, segment := range segments {
		converted[index] = &umbrav1.Segment{
			Start: c.convertTime(segment.Start), End: c.convertTime(segment.End),
			PowerWatts: toWatts(segment.Power), HeatWatts: toWatts(segment.Heat),
		}
	}
	return converted
}

func toAPICheckpoint(checkpoint *ledgerpb.Checkpoint) *umbrav1.Checkpoint {
	if checkpoint == nil {
		return nil
	}
	return &umbrav1.Checkpoint{
		Epoch:       checkpoint.Content.GetEpoch(),
		Sequence:    checkpoint.Content.GetSequence(),
		CommittedAt: ToTimestamp(checkpoint.CommittedAt),
		SizeBytes:   checkpoint.Content.GetStateBytes(),
		StateDigest: hex.EncodeToString(checkpoint.Content.GetStateTree()),
		Holders:     checkpoint.Holders,
		OutputCount: checkpoint.OutputCount,
		NewOutputs:  checkpoint.NewOutputs,
	}
}

// ToStoreFilter validates filter, which may be nil, and restricts it to tenant
// unless that is empty. The result selects by status, so the caller applies
// MatchesStates to what it selects.
func ToStoreFilter(filter *umbrav1.TaskFilter, tenant string) (*storepb.TaskFilter, error) {
	var c Checker
	converted := &storepb.TaskFilter{
		Tenant: tenant, Outcomes: filter.GetOutcomes(), Cell: filter.GetCell(),
		Labels: c.CheckLabels("filter.labels", filter.GetLabels()), RequestIds: filter.GetRequestIds(),
		RequestIdPrefix: filter.GetRequestIdPrefix(), RequestIdSubstring: filter.GetRequestIdSubstring(), Group: filter.GetGroup(),
	}
	c.CheckLength("filter.request_id_prefix", converted.RequestIdPrefix, MaxIdentifierBytes)
	c.CheckLength("filter.group", converted.Group, MaxIdentifierBytes)
	c.CheckLength("filter.request_id_substring", converted.RequestIdSubstring, MaxIdentifierBytes)
	c.CheckLength("filter.cell", converted.Cell, MaxIdentifierBytes)
	c.CheckCount("filter.outcomes", len(converted.Outcomes), maxListEntries)
	c.CheckCount("filter.states", len(filter.GetStates()), maxListEntries)
	c.CheckCount("filter.request_ids", len(converted.RequestIds), maxFilterRequestIDs)
	for _, requestID := range converted.RequestIds {
		c.CheckIdentifier("filter.request_ids", requestID)
	}
	for _, state := range filter.GetStates() {
		if state <= 0 || int(state) >= len(statusByState) {
			c.Fail("filter.states", "has the unknown state %d", state)
		} else if !slices.Contains(converted.Statuses, statusByState[state]) {
			converted.Statuses = append(converted.Statuses, statusByState[state])
		}
	}
	return converted, c.err
}

// MatchesStates reports whether filter's states, if it has any, include that of task.
func MatchesStates(filter *umbrav1.TaskFilter, task *umbrav1.Task) bool {
	return len(filter.GetStates()) == 0 || slices.Contains(filter.States, task.State)
}

// convertRecovery adds the task's recovery points, and what its instance would lose at now.
func (b *taskBlock) convertRecovery(task *ledgerpb.Task, now int64) {
	converted := &b.task
	for _, point := range ledger.GetPoints(task) {
		apiPoint := toAPICheckpoint(point)
		apiPoint.NewOutputs = nil
		converted.RecoveryPoints = append(converted.RecoveryPoints, apiPoint)
	}
	converted.LocalPointInterval = toDuration(task.Recovery.GetLocalInterval())
	converted.PartnerPointInterval = toDuration(task.Recovery.GetPartnerInterval())
	if !ledger.IsStarted(task) {
		return
	}
	convertLoss := func(index int, saved *ledgerpb.Checkpoint) *durationpb.Duration {
		loss, milliseconds := &b.losses[index], ledger.ComputeUnsavedTime(task, saved, now)
		loss.Seconds, loss.Nanos = milliseconds/1000, int32(milliseconds%1000)*1e6
		return loss
	}
	converted.LossOnReset = convertLoss(0, ledger.GetResumePoint(task))
	converted.LossWithCell = convertLoss(1, ledger.FindOffCellCheckpoint(task))
	converted.LossWithPlatform = convertLoss(2, ledger.FindOffPlatformCheckpoint(task))
}

// describeCheckpointFailure prefers the failure of the last save, unless the task's fault quotes it and adds its effect.
func describeCheckpointFailure(task *ledgerpb.Task) string {
	saveFailure, reason := task.Checkpoint.GetContent().GetImage().GetFailure(), task.EngineFault.GetReason()
	if strings.HasSuffix(reason, saveFailure) {
		return reason
	}
	return saveFailure
}
