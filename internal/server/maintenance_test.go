package server

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

func TestMaintenanceWindowIsCheckedAgainstLedgerTime(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{Platforms: []string{"p0"}})
	c.publishCells("p0")
	c.killServer("s0")
	c.nodes["s0"].config.Now = func() time.Time { return time.Now().Add(2 * time.Hour) }
	c.startServer("s0")
	scheduleUntil := func(delay time.Duration) error {
		window := &umbrav1.MaintenanceWindow{Start: timestamppb.Now(), End: timestamppb.New(time.Now().Add(delay))}
		return getError(c.operator.Fleet.ScheduleMaintenance(t.Context(), &umbrav1.ScheduleMaintenanceRequest{Cell: "p0-c0", Window: window}))
	}
	requireError(t, codes.InvalidArgument, "in the future", scheduleUntil(time.Hour))
	requireCode(t, codes.OK, scheduleUntil(3*time.Hour))
}
