package server

import (
	"cmp"
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// amendRequest is an UpdateTaskRequest or a RequeueTaskRequest.
type amendRequest interface {
	GetTenant() string
	GetRequestId() string
	GetChanges() *umbrav1.TaskChanges
}

func (s *taskService) UpdateTask(ctx context.Context, request *umbrav1.UpdateTaskRequest) (*umbrav1.UpdateTaskResponse, error) {
	amend := &ledgerpb.AmendCommand{}
	task, err := s.amendTask(ctx, request, amend, &ledgerpb.Command{Kind: &ledgerpb.Command_Update{Update: amend}})
	return &umbrav1.UpdateTaskResponse{Task: task}, err
}

func (s *taskService) RequeueTask(ctx context.Context, request *umbrav1.RequeueTaskRequest) (*umbrav1.RequeueTaskResponse, error) {
	amend := &ledgerpb.AmendCommand{}
	task, err := s.amendTask(ctx, request, amend, &ledgerpb.Command{Kind: &ledgerpb.Command_Requeue{Requeue: amend}})
	return &umbrav1.RequeueTaskResponse{Task: task}, err
}

// amendTask fills in amend, and runs command, which contains it, at most once for the call.
func (s *taskService) amendTask(ctx context.Context, request amendRequest, amend *ledgerpb.AmendCommand, command *ledgerpb.Command) (_ *umbrav1.Task, err error) {
	origin := getCaller(ctx)
	if amend.Key, err = origin.resolveTaskKey(request.GetTenant(), request.GetRequestId()); err != nil {
		return nil, err
	}
	if amend.Changes, err = convert.ToLedgerAmendment(request.GetChanges()); err != nil {
		return nil, err
	}
	if amend.Size, err = convert.ToLedgerJobSize(request.GetChanges()); err != nil {
		return nil, err
	}
	if command.GetUpdate() != nil && amend.Size != nil {
		return nil, status.Error(codes.InvalidArgument, "changes has power_watts, memory_bytes or state_bytes, which only RequeueTask takes")
	}
	if command.GetUpdate() != nil && proto.Size(amend.Changes) == 0 {
		return nil, status.Error(codes.InvalidArgument, "changes needs a deadline, a priority or a max_duration")
	}
	call := &ledgerpb.TaskCall{Tenant: origin.claims.Tenant, Id: deriveCallID(ctx, describeTask(amend.Key))}
	readTask := func() (*shardpb.QueryResult, error) {
		result, _, err := s.submissions.QueryTaskForCall(ctx, amend.Key, call)
		return result, err
	}
	before, err := readTask()
	if err == nil {
		amend.SubmissionDeadline, err = s.extendReferences(ctx, before.Tasks[0], cmp.Or(amend.Changes.Deadline, before.Tasks[0].Spec.Deadline))
	}
	if err != nil {
		return nil, err
	}
	command.Audit = origin.newAuditRecord(describeTask(amend.Key))
	result, err := s.submissions.ExecuteOnTask(ctx, amend.Key, call, command)
	if err != nil {
		return nil, err
	}
	task := result.Task
	if result.Repeated {
		after, err := readTask()
		if err != nil {
			return nil, err
		}
		task = after.Tasks[0]
	}
	// A slot move may meanwhile have made a pointer with the earlier deadline.
	if err := s.submissions.ExtendPointers(ctx, task, task.Spec.Deadline); err != nil {
		return nil, err
	}
	return s.convertTask(origin, task, s.readLedgerTime().UnixMilli())
}

// extendReferences keeps the task's pointers and artifacts for deadline, and returns the pins' submission deadline.
func (s *taskService) extendReferences(ctx context.Context, task *ledgerpb.Task, deadline int64) (int64, error) {
	if err := s.submissions.ExtendPointers(ctx, task, deadline); err != nil {
		return 0, err
	}
	submit := &ledgerpb.SubmitCommand{Tenant: task.Tenant, Spec: proto.CloneOf(task.Spec)}
	submit.Spec.Deadline = deadline
	pins := s.pinArtifacts(ctx, submit)
	if err := applyPins(submit, pins); isMissingInput(err) {
		return 0, status.Errorf(codes.FailedPrecondition, "task %q was not changed: %s", task.RequestId, status.Convert(err).Message())
	} else if err != nil {
		return 0, err
	}
	for input := range listArtifactInputs(task.Spec) {
		if isInputReplaced(task, input, pins[artifactName{task.Tenant, input.Artifact}].artifact) {
			return 0, status.Errorf(codes.FailedPrecondition, "task %q was not changed: its input %q was replaced by another artifact of that name", task.RequestId, input.Artifact)
		}
	}
	return submit.SubmissionDeadline, nil
}

// isInputReplaced reports whether artifact may differ from the one with which task was submitted.
func isInputReplaced(task *ledgerpb.Task, input *ledgerpb.Input, artifact *ledgerpb.Object) bool {
	present := proto.CloneOf(input)
	describeArtifact(present, artifact)
	return !proto.Equal(present, input) || mayHaveOtherContent(task, input, artifact)
}
