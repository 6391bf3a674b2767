package server

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/reflect/protoreflect"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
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

func TestSpecHasOnlyFieldsOfTheFirstReleaseUntilTheUpgrade(t *testing.T) {
	t.Parallel()
	const lastReleasedField = 20
	service := &taskService{dataRelay: &dataRelay{directoryCache: &directoryCache{}}}
	service.currentView.Store(&directory.View{Directory: directory.Directory{Directory: &directorypb.Directory{FormatVersion: 1}}})

	submit := require.Value(service.newSubmitCommand(&caller{role: roleOperator}, &umbrav1.SubmitTaskRequest{Tenant: testTenant, RequestId: "task", Spec: newSpecWithEnvironment("value")}))

	submit.Spec.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, _ protoreflect.Value) bool {
		if field.Number() > lastReleasedField {
			t.Errorf("the spec has %s, which release 0.1.0 does not know", field.Name())
		}
		return true
	})
}
