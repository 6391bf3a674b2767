package server

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/server/submission"
)

// redactedValue replaces each value of a spec's env in a response to any role but its tenant.
const redactedValue = "[redacted]"

// convertTask returns task as origin may see it at the ledger time now.
func (s *directoryCache) convertTask(origin *caller, task *ledgerpb.Task, now int64) (converted *umbrav1.Task, err error) {
	spec := task.Spec
	isTenant := origin.role == roleTenant
	if isTenant {
		spec, err = submission.OpenEnvironment(s.loadView(), task.Tenant, task.RequestId, spec)
	}
	if exec := spec.GetExec(); len(exec.GetSecrets()) > 0 || len(exec.GetEnv()) > 0 && !isTenant {
		spec = ledger.CopyMessage(spec)
		spec.Exec = redactValues(origin, exec)
	}
	converted = convert.ToAPITaskWithoutSpec(task, now)
	converted.Spec = convert.ToAPISpec(spec)
	return converted, err
}

// redactValues returns a copy of exec with the values that origin may see.
func redactValues(origin *caller, exec *umbrav1.ExecJob) *umbrav1.ExecJob {
	redacted := submission.ReplaceValues(exec, redactedValue)
	if origin.role == roleTenant {
		redacted.Env = exec.Env
	}
	return redacted
}

// openScheduledTask returns task as its cell needs it. A task whose values are lost gets
// no command, so that it fails instead of running without them or ending the agent's session.
func (s *directoryCache) openScheduledTask(task *ledgerpb.Task) (*ledgerpb.Task, error) {
	if task.Spec.GetSealedEnv() == nil {
		return task, nil
	}
	spec, err := submission.OpenEnvironment(s.loadView(), task.Tenant, task.RequestId, task.Spec)
	if status.Code(err) == codes.DataLoss {
		s.logger.Error("env not decrypted", "tenant", task.Tenant, "error", err)
		spec, err = ledger.CopyMessage(task.Spec), nil
		spec.Exec = &umbrav1.ExecJob{}
	}
	return ledger.ReplaceSpec(task, spec), err
}
