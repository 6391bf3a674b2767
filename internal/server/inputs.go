package server

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// pinInputs keeps the artifacts that a submission names until its deadline, and
// fills in their sizes, by which the planner reserves storage and staging time.
func (s *Server) pinInputs(ctx context.Context, submit *ledgerpb.SubmitCommand) error {
	for _, input := range submit.Spec.Inputs {
		pin := &ledgerpb.ArtifactCommand{Kind: &ledgerpb.ArtifactCommand_PinUntil{PinUntil: submit.Spec.Deadline}}
		object, err := s.changeArtifact(ctx, &shardpb.ArtifactKey{Tenant: submit.Tenant, Name: input.Artifact}, pin, nil)
		if code := status.Code(err); code == codes.NotFound || code == codes.FailedPrecondition {
			return s.copyInputSizes(ctx, submit, newInputError(err))
		}
		if err != nil {
			return err
		}
		input.SizeBytes = object.ReservedBytes
	}
	return nil
}

// copyInputSizes lets a retry match its task after the artifacts are gone. It
// returns missingErr if the request is new.
func (s *Server) copyInputSizes(ctx context.Context, submit *ledgerpb.SubmitCommand, missingErr error) error {
	key := &ledgerpb.TaskKey{Tenant: submit.Tenant, RequestId: submit.RequestId}
	result, _, err := s.queryTask(ctx, key, &shardpb.Query{Kind: &shardpb.Query_Task{Task: key}})
	if status.Code(err) == codes.NotFound {
		return missingErr
	}
	if err != nil {
		return err
	}
	for index, stored := range result.Tasks[0].Spec.Inputs {
		if index < len(submit.Spec.Inputs) {
			submit.Spec.Inputs[index].SizeBytes = stored.SizeBytes
		}
	}
	return nil
}

// measureInputs is pinInputs for a dry run.
func (s *Server) measureInputs(ctx context.Context, tenant string, spec *ledgerpb.Spec) error {
	for _, input := range spec.Inputs {
		object, err := s.findCompleteArtifact(ctx, &shardpb.ArtifactKey{Tenant: tenant, Name: input.Artifact})
		if code := status.Code(err); code == codes.NotFound || code == codes.FailedPrecondition {
			return newInputError(err)
		}
		if err != nil {
			return err
		}
		input.SizeBytes = object.ReservedBytes
	}
	return nil
}

func newInputError(cause error) error {
	return status.Errorf(codes.InvalidArgument, "spec.inputs.artifact: %s", status.Convert(cause).Message())
}

type inputService struct {
	agentpb.UnimplementedInputServiceServer
	*Server
}

// ReadInput lets an agent read only the inputs of a task that its cell runs or receives.
func (s *inputService) ReadInput(request *agentpb.ReadInputRequest, stream agentpb.InputService_ReadInputServer) error {
	ctx := stream.Context()
	errDenied := status.Errorf(codes.PermissionDenied, "cell %.70q has no task with this input", request.Cell)
	if request.Task == nil || !getCaller(ctx).node.HasCell(request.Cell) {
		return errDenied
	}
	result, _, err := s.queryTask(ctx, request.Task, &shardpb.Query{Kind: &shardpb.Query_Task{Task: request.Task}})
	if status.Code(err) == codes.NotFound {
		return errDenied
	}
	if err != nil {
		return err
	}
	task := result.Tasks[0]
	isAssigned := task.Cell == request.Cell || task.Move.GetTarget() == request.Cell
	if !isAssigned || !ledger.IsStarted(task) || int(request.InputIndex) >= len(task.Spec.Inputs) {
		return errDenied
	}
	key := &shardpb.ArtifactKey{Tenant: task.Tenant, Name: task.Spec.Inputs[request.InputIndex].Artifact}
	return s.relayArtifact(ctx, key, request.Offset, func(data []byte) error {
		return stream.Send(&agentpb.ReadInputResponse{Data: data})
	})
}
