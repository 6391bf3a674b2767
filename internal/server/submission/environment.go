package submission

import (
	"context"
	"errors"
	"maps"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/seal"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// The values of a spec's env and secrets are encrypted by the server that takes the request. They are
// decrypted in the schedule of the job's cell, and those of env also in a response to the tenant.
const (
	// controlPrefix begins the names of the variables that configure Umbra, which are no secret.
	controlPrefix = "UMBRA_"
)

func newEnvironmentScope(tenant, requestID string) seal.Scope {
	return seal.Scope{Tenant: tenant, RequestID: requestID, Field: "env"}
}

// ReplaceValues returns a copy of exec in which the tenant's variables have placeholder as their value.
func ReplaceValues(exec *umbrav1.ExecJob, placeholder string) *umbrav1.ExecJob {
	replaced := ledger.CopyMessage(exec)
	replaced.Env = maps.Clone(exec.Env)
	for name := range replaced.Env {
		if !strings.HasPrefix(name, controlPrefix) {
			replaced.Env[name] = placeholder
		}
	}
	replaced.Secrets = maps.Clone(exec.Secrets)
	for name := range replaced.Secrets {
		replaced.Secrets[name] = placeholder
	}
	return replaced
}

// SealEnvironment encrypts the values in submit.
func SealEnvironment(v *directory.View, submit *ledgerpb.SubmitCommand) error {
	spec := submit.Spec
	if len(spec.Exec.GetEnv())+len(spec.Exec.GetSecrets()) == 0 {
		return nil
	}
	if len(v.SealingKeys) == 0 {
		return status.Error(codes.Unavailable, "env needs the sealing key, which a cluster of 0.1.0 gets once every server has started or been removed")
	}
	plaintext, err := proto.MarshalOptions{Deterministic: true}.Marshal(&umbrav1.ExecJob{Env: spec.Exec.Env, Secrets: spec.Exec.Secrets})
	if err != nil {
		return err
	}
	spec.Exec = ReplaceValues(spec.Exec, "")
	spec.SealedEnv, err = seal.Keyring(v.SealingKeys).Seal(newEnvironmentScope(submit.Tenant, submit.RequestId), plaintext)
	return err
}

// OpenEnvironment returns spec as it was before SealEnvironment.
func OpenEnvironment(v *directory.View, tenant, requestID string, spec *ledgerpb.Spec) (*ledgerpb.Spec, error) {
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
	opened.Exec.Env, opened.Exec.Secrets = values.Env, values.Secrets
	return opened, nil
}

// matchDecryptedTask handles a submission whose spec shard found to differ from the task's. The
// two may differ only in their encryption, if the task precedes the upgrade or the newest key.
func (r *Router) matchDecryptedTask(ctx context.Context, shard uint32, submit *ledgerpb.SubmitCommand, conflict error) (*ledgerpb.Task, error) {
	result, err := r.Shards.Query(ctx, shard, &shardpb.Query{Kind: &shardpb.Query_Task{Task: &ledgerpb.TaskKey{Tenant: submit.Tenant, RequestId: submit.RequestId}}})
	if err != nil {
		return nil, err
	}
	if len(result.Tasks) == 0 || hasPointer(result) {
		return nil, conflict
	}
	stored, err := OpenEnvironment(r.LoadView(), submit.Tenant, submit.RequestId, result.Tasks[0].Spec)
	if err != nil {
		return nil, err
	}
	submitted, err := OpenEnvironment(r.LoadView(), submit.Tenant, submit.RequestId, submit.Spec)
	if err != nil {
		return nil, err
	}
	if !ledger.IsSameSpec(stored, submitted) {
		return nil, conflict
	}
	return result.Tasks[0], nil
}
