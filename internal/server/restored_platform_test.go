package server

import (
	"fmt"
	"os"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

// restoreWithoutPlatform returns a restored cluster whose lost history had p4 on shard 1.
func restoreWithoutPlatform(t *testing.T) *testCluster {
	c := startTestCluster(t, 1, provision.Options{ShardCount: 2, Platforms: []string{"p0", "p1", "p2", "p3"}})
	file := c.createBackup()
	require.Value(c.operator.Cluster.AddPlatform(t.Context(), &umbrav1.AddPlatformRequest{Platform: "p4", Shard: new(uint32(1))}))
	c.destroyServer("s0")
	require.NoError(t, os.RemoveAll(c.nodes["s0"].config.CredentialsDirectory))
	c.restoreServers(file, nil, "s0")
	return c
}

func TestPlatformThatJoinedAfterTheBackupReturnsToItsShard(t *testing.T) {
	t.Parallel()
	c := restoreWithoutPlatform(t)
	agent := agentpb.NewAgentServiceClient(c.newCaller("agent").connection)

	_, err := c.operator.Telemetry.PublishTelemetry(t.Context(), &umbrav1.PublishTelemetryRequest{
		Incarnation: 1, Sequence: 1, ValidUntil: testDeadline,
		Cells: []*umbrav1.CellTelemetry{{Cell: "p4-c0", Platform: "p4", PowerLimitWatts: 2000, HeatLimitWatts: 1900, RatedPowerWatts: 2000, RatedHeatWatts: 1900}},
	})
	if status.Code(err) != codes.Unavailable {
		t.Errorf("error of a publication before the agent's contact = %v, expected Unavailable", err)
	}
	require.Value(agent.LocatePlatforms(t.Context(), &agentpb.LocatePlatformsRequest{Platforms: []string{"p4"}, PreviousShards: map[string]uint32{"p4": 1}}))
	c.publishCells("p4")

	if shard := c.nodes["s0"].server.loadView().Platforms["p4"]; shard != 1 {
		t.Errorf("platform p4 is on shard %d, expected 1", shard)
	}
}

func TestPlatformReturnsToItsShardIfItsAgentNamesNone(t *testing.T) {
	t.Parallel()
	c := restoreWithoutPlatform(t)

	require.Value(agentpb.NewAgentServiceClient(c.newCaller("agent").connection).LocatePlatforms(t.Context(), &agentpb.LocatePlatformsRequest{Platforms: []string{"p4"}}))

	var violation error
	if shard := c.nodes["s0"].server.loadView().Platforms["p4"]; shard != 1 {
		violation = fmt.Errorf("platform p4 is on shard %d, expected 1", shard)
	}
	require.ExpectedFailure(t, "restore-reassigns-new-platform", violation)
}
