package server

import (
	"context"
	"errors"
	"maps"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/cluster/seal"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// The values of a spec's env are encrypted by the server that takes the request.
// They are decrypted only in a response to the tenant, and in the schedule of the job's cell.
const (
	// redactedValue replaces each value in a response to any other role.
	redactedValue = "[redacted]"
	// controlPrefix begins the names of the variables that configure Umbra, which are no secret.
	controlPrefix = "UMBRA_"
)

func newEnvironmentScope(tenant, requestID string) seal.Scope {
	return seal.Scope{Tenant: tenant, RequestID: requestID, Field: "env"}
}

// replaceValues returns a copy of exec in which the tenant's variables have placeholder as their value.
func replaceValues(exec *umbrav1.ExecJob, placeholder string) *umbrav1.ExecJob {
	replaced := ledger.CopyMessage(exec)
	replaced.Env = maps.Clone(exec.Env)
	for name := range replaced.Env {
		if !strings.HasPrefix(name, controlPrefix) {
			replaced.Env[name] = placeholder
		}
	}
	return replaced
}

// sealEnvironment encrypts the values in submit. Until the cluster is upgraded it
// leaves them, because a leader of release 0.1.0 would run the job without them.
func (v *view) sealEnvironment(submit *ledgerpb.SubmitCommand) error {
	spec := submit.Spec
	if len(spec.Exec.GetEnv()) == 0 || !v.IsUpgraded() {
		return nil
	}
	plaintext, err := proto.MarshalOptions{Deterministic: true}.Marshal(&umbrav1.ExecJob{Env: spec.Exec.Env})
	if err != nil {
		return err
	}
	spec.Exec = replaceValues(spec.Exec, "")
	spec.SealedEnv, err = seal.Keyring(v.SealingKeys).Seal(newEnvironmentScope(submit.Tenant, submit.RequestId), plaintext)
	return err
}

// openEnvironment returns spec as it was before sealEnvironment.
func (v *view) openEnvironment(tenant, requestID string, spec *ledgerpb.Spec) (*ledgerpb.Spec, error) {
	if spec.GetSealedEnv() == nil {
		return spec, nil
	}
	plaintext, err := seal.Keyring(v.SealingKeys).Open(newEnvironmentScope(tenant, requestID), spec.SealedEnv)
	if errors.Is(err, seal.ErrUnknownKey) {
		return nil, status.Errorf(codes.Unavailable, "this server has not yet received the key of the env of request_id=%q", requestID)
	}
	values := &umbrav1.ExecJob{}
	if err := errors.Join(err, proto.Unmarshal(plaintext, values)); err != nil {
		return nil, status.Errorf(codes.DataLoss, "decrypt the env of request_id=%q: %v", requestID, err)
	}
	opened := ledger.CopyMessage(spec)
	opened.Exec, opened.SealedEnv = ledger.CopyMessage(spec.Exec), nil
	opened.Exec.Env = values.Env
	return opened, nil
}

// convertTask returns task as origin may see it at the ledger time now.
func (s *Server) convertTask(origin *caller, task *ledgerpb.Task, now int64) (converted *umbrav1.Task, err error) {
	spec := task.Spec
	if origin.role == roleTenant {
		spec, err = s.loadView().openEnvironment(task.Tenant, task.RequestId, spec)
	} else if len(spec.GetExec().GetEnv()) > 0 {
		spec = ledger.CopyMessage(spec)
		spec.Exec = replaceValues(spec.Exec, redactedValue)
	}
	converted = convert.ToAPITaskWithoutSpec(task, now)
	converted.Spec = convert.ToAPISpec(spec)
	return converted, err
}

// openScheduledTask returns task as its cell needs it. A task whose values are lost gets
// no command, so that it fails instead of running without them or ending the agent's session.
func (s *Server) openScheduledTask(task *ledgerpb.Task) (*ledgerpb.Task, error) {
	if task.Spec.GetSealedEnv() == nil {
		return task, nil
	}
	spec, err := s.loadView().openEnvironment(task.Tenant, task.RequestId, task.Spec)
	if status.Code(err) == codes.DataLoss {
		s.logger.Error("env not decrypted", "tenant", task.Tenant, "error", err)
		spec, err = ledger.CopyMessage(task.Spec), nil
		spec.Exec = &umbrav1.ExecJob{}
	}
	return ledger.ReplaceSpec(task, spec), err
}

// matchDecryptedTask handles a submission whose spec shard found to differ from the task's. The
// two may differ only in their encryption, if the task precedes the upgrade or the newest key.
func (s *Server) matchDecryptedTask(ctx context.Context, shard uint32, submit *ledgerpb.SubmitCommand, conflict error) (*ledgerpb.Task, error) {
	result, err := s.query(ctx, shard, &shardpb.Query{Kind: &shardpb.Query_Task{Task: &ledgerpb.TaskKey{Tenant: submit.Tenant, RequestId: submit.RequestId}}})
	if err != nil {
		return nil, err
	}
	if len(result.Tasks) == 0 || hasPointer(result) {
		return nil, conflict
	}
	stored, err := s.loadView().openEnvironment(submit.Tenant, submit.RequestId, result.Tasks[0].Spec)
	if err != nil {
		return nil, err
	}
	submitted, err := s.loadView().openEnvironment(submit.Tenant, submit.RequestId, submit.Spec)
	if err != nil {
		return nil, err
	}
	if !ledger.IsSameSpec(stored, submitted) {
		return nil, conflict
	}
	return result.Tasks[0], nil
}
