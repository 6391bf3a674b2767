package server

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/backup"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// restoreWithoutPlatform returns a restored cluster whose lost history had added p4 to shard 1, and moved p2 there.
func restoreWithoutPlatform(t *testing.T) *testCluster {
	c := startTestCluster(t, 1, provision.Options{ShardCount: 2, Platforms: []string{"p0", "p1", "p2", "p3"}})
	c.publishCells("p0")
	file := c.createBackup()
	require.Value(c.operator.Cluster.AddPlatform(t.Context(), &umbrav1.AddPlatformRequest{Platform: "p4", Shard: new(uint32(1))}))
	require.Value(c.operator.Cluster.RetirePlatform(t.Context(), &umbrav1.RetirePlatformRequest{Platform: "p2"}))
	require.Value(c.operator.Cluster.AddPlatform(t.Context(), &umbrav1.AddPlatformRequest{Platform: "p2", Shard: new(uint32(1))}))
	c.restoreFromBackupAlone(file)
	return c
}

// restoreFromBackupAlone replaces s0, the only server, and its credentials.
func (c *testCluster) restoreFromBackupAlone(file *backup.File) {
	c.destroyServer("s0")
	require.NoError(c.t, os.RemoveAll(c.nodes["s0"].config.CredentialsDirectory))
	c.restoreServers(file, nil, "s0")
	c.waitForRestoreReports()
}

// waitForRestoreReports returns when s0 has read the report of each shard. A server is ready before its shards have leaders.
func (c *testCluster) waitForRestoreReports() {
	server := c.nodes["s0"].server
	for shard := range server.loadView().ShardCount {
		require.WaitUntil(c.t, "the shard serves its restore report", func() bool {
			setting, _ := server.shards.ReadSetting(c.t.Context(), shard, ledger.RestoreReportKey)
			return len(setting.GetValue()) > 0
		})
	}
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

// locateRegisteredPlatform returns the shard that an agent gets whose platform last registered with previousShard at registeredAt.
func (c *testCluster) locateRegisteredPlatform(platform string, previousShard uint32, registeredAt int64) uint32 {
	return require.Value(agentpb.NewAgentServiceClient(c.newCaller("agent").connection).LocatePlatforms(c.t.Context(), &agentpb.LocatePlatformsRequest{
		Platforms: []string{platform}, PreviousShards: map[string]uint32{platform: previousShard}, RegistrationTimes: map[string]int64{platform: registeredAt},
	})).Shards[0]
}

// readLostPeriod returns the backup's and the restore's time in shard.
func (c *testCluster) readLostPeriod(shard uint32) (backupTime, restoreTime int64) {
	report := &umbrav1.RestoreReport{}
	require.NoError(c.t, proto.Unmarshal(require.Value(c.nodes["s0"].server.shards.ReadSetting(c.t.Context(), shard, ledger.RestoreReportKey)).Value, report))
	return report.BackupTime.AsTime().UnixMilli(), report.RestoreTime.AsTime().UnixMilli()
}

// readLastBackupTime returns the later of the two shards' backup times.
func (c *testCluster) readLastBackupTime() int64 {
	first, _ := c.readLostPeriod(0)
	second, _ := c.readLostPeriod(1)
	return max(first, second)
}

func TestAgentThatNamesNoShardWaitsForAnotherDuringARestore(t *testing.T) {
	t.Parallel()
	c := restoreWithoutPlatform(t)
	agent, request := agentpb.NewAgentServiceClient(c.newCaller("agent").connection), &agentpb.LocatePlatformsRequest{Platforms: []string{"p4"}}

	_, err := agent.LocatePlatforms(t.Context(), request)
	requireCode(t, codes.Unavailable, err)
	c.locateRegisteredPlatform("p4", 1, 0)

	if shard := require.Value(agent.LocatePlatforms(t.Context(), request)).Shards[0]; shard != 1 {
		t.Errorf("platform p4 is on shard %d, expected 1", shard)
	}
}

func TestPlatformThatMovedAfterTheBackupReturnsToItsShard(t *testing.T) {
	t.Parallel()
	c := restoreWithoutPlatform(t)
	backupTime, restoreTime := c.readLostPeriod(1)

	for _, registeredAt := range []int64{0, backupTime, restoreTime} {
		if shard := c.locateRegisteredPlatform("p2", 1, registeredAt); shard != 0 {
			t.Errorf("a registration at %d, outside (%d, %d), has moved p2 to shard %d", registeredAt, backupTime, restoreTime, shard)
		}
	}
	if shard := c.locateRegisteredPlatform("p2", 1, backupTime+1); shard != 1 {
		t.Errorf("platform p2 is on shard %d, expected 1", shard)
	}
}

func TestRestoreWithASurvivingDirectoryFollowsOnlyTheMovesThatItLacks(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{ShardCount: 2, Platforms: []string{"p0", "p1", "p2", "p3"}})
	file := c.createBackup()
	// The surviving copy has the move of p2, and lacks that of p0.
	registeredAt := c.nodes["s0"].server.readLedgerTime().UnixMilli() + 100
	require.WaitUntil(t, "the registration time has passed", func() bool { return c.nodes["s0"].server.readLedgerTime().UnixMilli() > registeredAt })
	require.Value(c.operator.Cluster.RetirePlatform(t.Context(), &umbrav1.RetirePlatformRequest{Platform: "p2"}))
	require.Value(c.operator.Cluster.AddPlatform(t.Context(), &umbrav1.AddPlatformRequest{Platform: "p2", Shard: new(uint32(1))}))
	c.destroyServer("s0")
	c.restoreServers(file, nil, "s0")
	c.waitForRestoreReports()

	if shard := c.locateRegisteredPlatform("p0", 1, registeredAt); shard != 1 {
		t.Errorf("platform p0 is on shard %d, expected 1", shard)
	}
	if shard := c.locateRegisteredPlatform("p2", 0, registeredAt); shard != 1 {
		t.Errorf("an agent that has missed the move has put p2 on shard %d, expected 1", shard)
	}
}

func TestAgentThatMissedAMoveDoesNotRevertItDuringARestore(t *testing.T) {
	t.Parallel()
	c := restoreWithoutPlatform(t)
	backupTime := c.readLastBackupTime()
	stream := require.Value(agentpb.NewAgentServiceClient(c.newCaller("agent").connection).OpenSession(t.Context()))
	require.NoError(t, stream.Send(&agentpb.SessionRequest{
		Shard: 1, RegisteredAt: backupTime + 2, Registrations: []*ledgerpb.Registration{{Cell: "p0-c0", Platform: "p0", Agent: &ledgerpb.Agent{}}},
	}))
	require.WaitUntil(t, "the agent has its schedule", func() bool { return len(require.Value(stream.Recv()).Updates) > 0 })
	inventory := &ledgerpb.Report{Cell: "p0-c0", Kind: &ledgerpb.Report_Inventory{Inventory: &ledgerpb.InventoryReport{IsLast: true}}}
	require.NoError(t, stream.Send(&agentpb.SessionRequest{Reports: []*agentpb.NumberedReport{{Number: 1, Report: inventory}}}))
	require.WaitUntil(t, "the inventory has its result", func() bool { return len(require.Value(stream.Recv()).Results) > 0 })

	if shard := c.locateRegisteredPlatform("p0", 0, backupTime+1); shard != 1 {
		t.Errorf("platform p0 is on shard %d, expected 1", shard)
	}
}

func TestLatestRegistrationDecidesTheShardInAnyOrder(t *testing.T) {
	t.Parallel()
	c := restoreWithoutPlatform(t)
	backupTime := c.readLastBackupTime()

	// The platform has moved to shard 1 and back, and one agent has missed the second move.
	c.locateRegisteredPlatform("p0", 0, backupTime+2)
	c.locateRegisteredPlatform("p0", 1, backupTime+1)
	c.locateRegisteredPlatform("p0", 0, backupTime+2)

	if shard := c.locateRegisteredPlatform("p0", 1, backupTime+1); shard != 0 {
		t.Errorf("platform p0 is on shard %d, expected 0", shard)
	}
}

func TestRegistrationBeforeTheRestoreDoesNotRevertALaterMove(t *testing.T) {
	t.Parallel()
	c := restoreWithoutPlatform(t)
	backupTime := c.readLastBackupTime()
	require.Value(c.operator.Cluster.RetirePlatform(t.Context(), &umbrav1.RetirePlatformRequest{Platform: "p3"}))
	require.Value(c.operator.Cluster.AddPlatform(t.Context(), &umbrav1.AddPlatformRequest{Platform: "p3", Shard: new(uint32(0))}))

	if shard := c.locateRegisteredPlatform("p3", 1, backupTime+2); shard != 0 {
		t.Errorf("platform p3 is on shard %d, expected 0", shard)
	}
}

func TestAgentWithARegistrationThatTheDirectoryMayLackIsNotToldToMove(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{ShardCount: 2, Platforms: []string{"p0", "p1"}})

	for registeredAt, expected := range []bool{true, false} {
		stream := require.Value(agentpb.NewAgentServiceClient(c.newCaller("agent").connection).OpenSession(t.Context()))
		require.NoError(t, stream.Send(&agentpb.SessionRequest{
			Shard: 1, RegisteredAt: int64(registeredAt), Registrations: []*ledgerpb.Registration{{Cell: "p0-c0", Platform: "p0", Agent: &ledgerpb.Agent{}}},
		}))
		var refusals []*agentpb.RegistrationRefusal
		require.WaitUntil(t, "the registration is refused", func() bool {
			refusals = require.Value(stream.Recv()).Refusals
			return len(refusals) > 0
		})
		if refusals[0].HasPlatformMoved != expected {
			t.Errorf("refusal for registered_at=%d is %v, expected has_platform_moved=%t", registeredAt, refusals[0], expected)
		}
	}
}

func TestFormerShardRetiresTheCellsOfAMovedPlatform(t *testing.T) {
	t.Parallel()
	c, ctx := restoreWithoutPlatform(t), t.Context()
	backupTime := c.readLastBackupTime()
	c.locateRegisteredPlatform("p0", 1, backupTime+2)

	requireCode(t, codes.NotFound, getError(c.operator.Fleet.DrainCell(ctx, &umbrav1.DrainCellRequest{Cell: "p0-c0"})))
	c.publishCells("p0")
	if cells := collectAll(c.operator.ListCells(ctx, "")); len(cells) != 2 || cells[0].Shard != 1 || cells[1].Shard != 1 {
		t.Errorf("cells = %v, expected only the two of shard 1", cells)
	}
	require.Value(umbrav1.NewBackupServiceClient(c.operator).FinishRestore(ctx, &umbrav1.FinishRestoreRequest{Force: true}))

	require.WaitUntil(t, "shard 0 has no cell", func() bool {
		result, err := c.nodes["s0"].server.shards.Query(ctx, 0, &shardpb.Query{Kind: &shardpb.Query_Cells{}, PageSize: 1})
		return err == nil && len(result.Cells) == 0
	})
}

func TestPlatformWithOnlyTelemetryReturnsToItsShardAfterTheRestore(t *testing.T) {
	t.Parallel()
	c := restoreWithoutPlatform(t)
	backupTime, _ := c.readLostPeriod(1)
	require.Value(umbrav1.NewBackupServiceClient(c.operator).FinishRestore(t.Context(), &umbrav1.FinishRestoreRequest{Force: true}))
	c.publishCells("p4")

	if shard := c.locateRegisteredPlatform("p4", 1, backupTime+1); shard != 1 {
		t.Errorf("platform p4 is on shard %d, expected 1", shard)
	}
}

// An agent that lacks its saved history and its ledger's identity sends this request, even if its cells have data.
func TestMovedPlatformReturnsToItsShardIfItsAgentNamesNone(t *testing.T) {
	t.Parallel()
	c := restoreWithoutPlatform(t)

	response := require.Value(agentpb.NewAgentServiceClient(c.newCaller("agent").connection).LocatePlatforms(t.Context(), &agentpb.LocatePlatformsRequest{Platforms: []string{"p2"}}))

	var violation error
	if shard := response.Shards[0]; shard != 1 {
		violation = fmt.Errorf("platform p2 is on shard %d, expected 1", shard)
	}
	require.ExpectedFailure(t, "restore-reverts-platform-move", violation)
}

// registerWithLedger returns the refusal of p0-c0, whose data belongs to joined, by shardID, or nil once it has its schedule.
func (c *testCluster) registerWithLedger(shardID uint32, joined *ledgerpb.LedgerIdentity) *agentpb.RegistrationRefusal {
	stream := require.Value(agentpb.NewAgentServiceClient(c.newCaller("agent").connection).OpenSession(c.t.Context()))
	require.NoError(c.t, stream.Send(&agentpb.SessionRequest{
		Shard: shardID, Registrations: []*ledgerpb.Registration{{Cell: "p0-c0", Platform: "p0", Agent: &ledgerpb.Agent{}, Ledger: joined}},
	}))
	for {
		if response := require.Value(stream.Recv()); len(response.Refusals) > 0 {
			return response.Refusals[0]
		} else if len(response.Updates) > 0 {
			return nil
		}
	}
}

func TestShardThatHasKeptAMovedPlatformRefusesTheCellsWithDataOfTheOther(t *testing.T) {
	t.Parallel()
	c := restoreWithoutPlatform(t)
	joined := &ledgerpb.LedgerIdentity{Shard: 1, LedgerId: 1, JoinedAt: c.readLastBackupTime() + 1}
	// A cell with a new disk joins first, and the restore is finished, so the platform no longer returns to shard 1.
	if refusal := c.registerWithLedger(0, nil); refusal != nil {
		t.Fatalf("refusal = %v, expected none", refusal)
	}
	require.Value(umbrav1.NewBackupServiceClient(c.operator).FinishRestore(t.Context(), &umbrav1.FinishRestoreRequest{Force: true}))

	refusal := c.registerWithLedger(c.locateRegisteredPlatform("p0", 1, joined.JoinedAt), joined)

	if !strings.Contains(refusal.GetMessage(), "belongs to shard 1") {
		t.Errorf("refusal = %v, expected one that names shard 1", refusal)
	}
}

func TestCellJoinsAnotherShardAfterTheRetirementOfItsPlatform(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{ShardCount: 2, Platforms: []string{"p0", "p1"}})
	joined := &ledgerpb.LedgerIdentity{Shard: 0, LedgerId: 1, JoinedAt: time.Now().Add(-time.Minute).UnixMilli()}
	require.Value(c.operator.Cluster.RetirePlatform(t.Context(), &umbrav1.RetirePlatformRequest{Platform: "p0"}))
	require.Value(c.operator.Cluster.AddPlatform(t.Context(), &umbrav1.AddPlatformRequest{Platform: "p0", Shard: new(uint32(1))}))

	if refusal := c.registerWithLedger(1, joined); refusal != nil {
		t.Errorf("refusal = %v, expected none", refusal)
	}
}
