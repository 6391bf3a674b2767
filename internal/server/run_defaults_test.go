package server

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/fieldmaskpb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

func TestRunDefaultsAreMergedCheckedAndPrivate(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	update := func(tenant string, defaults *umbrav1.RunDefaults, paths ...string) error {
		request := &umbrav1.UpdateRunDefaultsRequest{Tenant: tenant, Defaults: defaults, UpdateMask: &fieldmaskpb.FieldMask{Paths: paths}}
		return getError(c.tenant.Tenants.UpdateRunDefaults(t.Context(), request))
	}
	expectDefaults := func(expected *umbrav1.RunDefaults) {
		t.Helper()
		if actual := require.Value(c.tenant.Tenants.GetRunDefaults(t.Context(), &umbrav1.GetRunDefaultsRequest{})).Defaults; !proto.Equal(actual, expected) {
			t.Errorf("defaults = %v, expected %v", actual, expected)
		}
	}
	require.NoError(t, update("", &umbrav1.RunDefaults{PowerWatts: 250, StateBytes: 7, Image: "unnamed"}, "power_watts", "state_bytes"))
	require.NoError(t, update("", &umbrav1.RunDefaults{Duration: durationpb.New(time.Hour)}, "duration", "state_bytes"))

	requireCode(t, codes.InvalidArgument, update("", &umbrav1.RunDefaults{PowerWatts: -1}, "power_watts"))
	requireCode(t, codes.InvalidArgument, update("", nil, "power_watts", "deadline"))
	requireCode(t, codes.InvalidArgument, update("", &umbrav1.RunDefaults{PowerWatts: 1}))
	requireCode(t, codes.PermissionDenied, update("other", &umbrav1.RunDefaults{PowerWatts: 1}, "power_watts"))
	requireCode(t, codes.PermissionDenied, getError(c.tenant.Tenants.GetRunDefaults(t.Context(), &umbrav1.GetRunDefaultsRequest{Tenant: "other"})))

	expectDefaults(&umbrav1.RunDefaults{PowerWatts: 250, Duration: durationpb.New(time.Hour)})
	require.NoError(t, update("", nil, "power_watts", "duration"))
	expectDefaults(&umbrav1.RunDefaults{})
}
