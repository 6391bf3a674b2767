package server

import (
	"testing"

	"google.golang.org/grpc/codes"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

func TestResubmissionWithOnlySecretsMatchesAfterKeyRotation(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	submitSecret := func(value string) error {
		spec := newTestSpec(10)
		spec.Driver = &umbrav1.TaskSpec_Exec{Exec: &umbrav1.ExecJob{Command: []string{"true"}, Secrets: map[string]string{"API_KEY": value}}}
		return getError(c.tenant.Submit(ctx, "task", spec))
	}
	requireCode(t, codes.OK, submitSecret(secretValue))

	require.Value(c.operator.Tokens.RotateTokenKey(ctx, &umbrav1.RotateTokenKeyRequest{Step: umbrav1.KeyRotationStep_KEY_ROTATION_STEP_BEGIN}))

	requireCode(t, codes.OK, submitSecret(secretValue))
	requireCode(t, codes.AlreadyExists, submitSecret("other"))
}
