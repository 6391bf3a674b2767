package history

import (
	"encoding/hex"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

// Converter turns API messages into records.
type Converter struct{ StartTime time.Time }

func (c Converter) convertTime(timestamp *timestamppb.Timestamp) time.Duration {
	if timestamp == nil {
		return 0
	}
	return max(-Never, min(Never, timestamp.AsTime().Sub(c.StartTime)))
}

func (c Converter) convertNanos(unixNanos int64) time.Duration {
	return time.Duration(unixNanos - c.StartTime.UnixNano())
}

func convertLoad(powerWatts, heatWatts float64) Load {
	return Load{int64(math.Round(powerWatts * 1000)), int64(math.Round(heatWatts * 1000))}
}

// convertEnum returns the value's name, or an empty string if it is unspecified or unknown.
func convertEnum[E ~int32](names map[int32]string, value E) string {
	if value == 0 {
		return ""
	}
	return names[int32(value)]
}

// ComputeDigest returns a hash that is equal for equal messages.
func ComputeDigest(message proto.Message) uint64 {
	// An encoding error means invalid UTF-8, which the API refuses in any case.
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	return xxhash.Sum64(encoded)
}

// ConvertRequest converts a submitted spec.
func (c Converter) ConvertRequest(spec *umbrav1.TaskSpec) *Request {
	return &Request{
		Digest: ComputeDigest(spec), Power: convertLoad(spec.PowerWatts, 0).Power, Duration: spec.Duration.AsDuration(),
		Deadline: c.convertTime(spec.Deadline), Priority: convertEnum(umbrav1.Priority_name, spec.Priority), StateBytes: spec.StateBytes,
		EarliestStart: c.convertTime(spec.EarliestStart), Group: spec.Group, Dependencies: listDeclaredDependencies(spec),
		ActualPower: convertLoad(spec.GetSynthetic().GetActualPowerWatts(), 0).Power, ActualDuration: spec.GetSynthetic().GetActualDuration().AsDuration(),
	}
}

// ConvertDecision converts a decision, which may be nil.
func (c Converter) ConvertDecision(decision *umbrav1.Decision) Decision {
	return Decision{
		Version:     decision.GetVersion(),
		Outcome:     convertEnum(umbrav1.Outcome_name, decision.GetOutcome()),
		Reason:      convertEnum(umbrav1.ReasonCode_name, decision.GetReason().GetCode()),
		DecidedAt:   c.convertTime(decision.GetDecidedAt()),
		WindowStart: c.convertTime(decision.GetWindow().GetStart()),
		IsReserved:  decision.GetWindow().GetReserved(),
		IsUnlikely:  decision.GetWindow().GetUnlikely(),
		Resource:    convertEnum(umbrav1.Resource_name, decision.GetReason().GetResource()),
		Requested:   decision.GetReason().GetRequested(),
		Available:   decision.GetReason().GetAvailable(),
	}
}

// ConvertStatus converts the task of a reply.
func (c Converter) ConvertStatus(task *umbrav1.Task) Status {
	return Status{
		Revision: task.GetRevision(), State: convertEnum(umbrav1.TaskState_name, task.GetState()),
		Cell: task.GetCell(), Epoch: task.GetEpoch(), Decision: c.ConvertDecision(task.GetDecision()),
	}
}

// ConvertCommit converts a commit that a watcher got at the time received.
func (c Converter) ConvertCommit(commit *umbrav1.Commit, received time.Duration) *Commit {
	return &Commit{
		Position: Position{commit.Shard, commit.Sequence, c.convertTime(commit.Time), received},
		Tasks:    convertAll(commit.Tasks, c.convertTask),
		Cells:    convertAll(commit.Cells, c.convertCell),
	}
}

func (c Converter) convertTask(task *umbrav1.Task) TaskRecord {
	return TaskRecord{
		TaskKey: TaskKey{task.Tenant, task.RequestId}, Status: c.ConvertStatus(task),
		Reservation: convertAll(task.Reservation, c.convertSegment), Lease: convertAll(task.Lease, c.convertSegment),
		MoveTarget: task.Move.GetTargetCell(), MoveReservation: convertAll(task.Move.GetReservation(), c.convertSegment),
		MoveCount: task.MoveCount, FinishedAt: c.convertTime(task.FinishedAt), Failure: task.Failure,
		AwaitsDependencies: task.Dispatch.GetAwaitsDependencies(),
		Grants:             Grants{task.Dispatch.GetResetEpoch(), task.Dispatch.GetHandoffEpoch(), task.Dispatch.GetPartnerCell()},
		RequeueCount:       task.RequeueCount, Dependencies: c.listDependencies(task),
		Checkpoint: convertCheckpoint(task.Checkpoint), Points: convertAll(task.RecoveryPoints, convertCheckpoint),
	}
}

func convertCheckpoint(checkpoint *umbrav1.Checkpoint) Checkpoint {
	return Checkpoint{
		Version: Version{checkpoint.GetEpoch(), checkpoint.GetSequence()}, HasState: checkpoint.GetStateDigest() != "",
		Holders: checkpoint.GetHolders(), OutputCount: checkpoint.GetOutputCount(),
		NewOutputs: convertAll(checkpoint.GetNewOutputs(), func(output *umbrav1.Output) Output { return Output{output.Name, output.Digest} }),
	}
}

func (c Converter) listDependencies(task *umbrav1.Task) []string {
	if failed := task.Decision.GetReason().GetDependency(); failed != "" && task.State == umbrav1.TaskState_TASK_STATE_REJECTED {
		return []string{failed}
	}
	if task.Spec.GetGroup() == "" || task.Dispatch.GetAwaitsDependencies() || !new(c.ConvertStatus(task)).IsStarted() {
		return nil
	}
	return listDeclaredDependencies(task.Spec)
}

func listDeclaredDependencies(spec *umbrav1.TaskSpec) (requestIDs []string) {
	for _, input := range spec.Inputs {
		if input.Task != "" {
			requestIDs = append(requestIDs, input.Task)
		}
	}
	return append(requestIDs, spec.DependsOn...)
}

func (c Converter) convertSegment(segment *umbrav1.Segment) Segment {
	return Segment{c.convertTime(segment.Start), c.convertTime(segment.End), convertLoad(segment.PowerWatts, segment.HeatWatts)}
}

func (c Converter) convertCell(cell *umbrav1.Cell) CellRecord {
	limits := Curve{}.Append(-Never, convertLoad(cell.PowerLimitWatts, cell.HeatLimitWatts))
	for _, step := range cell.Timeline {
		limits = limits.Append(c.convertTime(step.Start), convertLoad(step.PowerLimitWatts, step.HeatLimitWatts))
	}
	return CellRecord{cell.Name, cell.Platform, convertEnum(umbrav1.CellState_name, cell.State), limits, cell.Ground}
}

// ConvertObservation converts one response of the simulator's Observe stream.
func (c Converter) ConvertObservation(response *umbrav1.ObserveResponse) Record {
	return Record{
		Meters: convertAll(response.Samples, func(sample *umbrav1.MeterSample) Meter {
			return Meter{c.convertNanos(sample.TimeUnixNanos), sample.Cell,
				Load{sample.PowerLimitMilliwatts, sample.HeatLimitMilliwatts}, Load{sample.PowerMilliwatts, sample.HeatMilliwatts}}
		}),
		Transfers: convertAll(response.Transfers, func(sample *umbrav1.BackplaneSample) Transfer {
			return Transfer{c.convertNanos(sample.TimeUnixNanos), sample.SourceCell, sample.TargetCell, sample.ByteCount}
		}),
		Publications: convertAll(response.Publications, func(timing *umbrav1.PublicationTiming) Publication {
			publication := Publication{Sent: c.convertNanos(timing.SendUnixNanos), Committed: c.convertNanos(timing.CommitUnixNanos), CellCount: len(timing.Limits)}
			if len(timing.Limits) > 0 {
				publication.FirstCell = timing.Limits[0].Cell
			}
			return publication
		}),
		JobEvents: convertAll(response.JobEvents, c.convertJobEvent),
	}
}

func (c Converter) convertJobEvent(event *umbrav1.JobEvent) JobEvent {
	return JobEvent{
		TaskKey: TaskKey{event.Tenant, event.RequestId}, Version: Version{event.Epoch, event.CheckpointVersion},
		Kind: convertEnum(umbrav1.JobEventKind_name, event.Kind), Time: c.convertNanos(event.TimeUnixNanos), Cell: event.Cell,
		StateDigest: hex.EncodeToString(event.StateDigest), ExitCode: event.ExitCode, IsForMove: event.ForMove,
		Outputs: convertAll(event.Outputs, func(output *umbrav1.JobEventOutput) Output {
			return Output{output.Name, hex.EncodeToString(output.Digest)}
		}),
	}
}

func convertAll[From, To any](values []From, convert func(From) To) []To {
	if len(values) == 0 {
		return nil
	}
	converted := make([]To, len(values))
	for index, value := range values {
		converted[index] = convert(value)
	}
	return converted
}
