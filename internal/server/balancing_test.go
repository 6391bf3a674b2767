package server

import (
	"context"
	"errors"
	"slices"
	"testing"

	"google.golang.org/grpc"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/cluster/slot"
)

// The test stands for a slow server by keeping a submission waiting on it.
func TestSlotsLeaveASaturatedShardWithoutAnOperator(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 2, provision.Options{ReplicaCount: 1}), t.Context()
	c.publishCells("p0", "p1")
	c.addShard(1, []string{"s1"}, "p2", "p3")
	require.Value(c.operator.RebalanceSlots(ctx))
	requests := listNumberedRequests(200)
	c.submitAll(requests)

	pool := c.nodes["s1"].server.admission.submissions
	pool.Adjust("flooding", maxSubmissions/2)
	go pool.Acquire(ctx, "flooding", 1, 0) //nolint:errcheck // It ends with the test.

	// A second balancer has a round at each check, so that the test need not wait for 30 of the server's own.
	first := c.nodes["s0"].server
	balancer := &loadBalancer{directoryCache: first.directoryCache, isLeader: first.leadsFirstShard}
	require.WaitUntil(t, "shard 0 has taken slots of shard 1", func() bool {
		balancer.balanceShards(ctx)
		shard := require.Value(c.operator.Cluster.GetCluster(ctx, &umbrav1.GetClusterRequest{})).Shards[0]
		return shard.SlotCount > slot.Count/2 && c.nodes["s0"].server.loadView().CountMovingSlots() == 0
	})
	c.submitAll(requests)
	c.requireEachTaskOnce(len(requests))
}

func TestLeaderLeavesASaturatedServerWithoutAnOperator(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 3, provision.Options{}), t.Context()
	c.publishCells("p0", "p1")
	c.addShard(1, []string{"s0", "s1", "s2"}, "p2", "p3")
	hasLeaderCount := func(count int) func(*umbrav1.GetClusterResponse) bool {
		return func(cluster *umbrav1.GetClusterResponse) bool {
			first, second := cluster.Shards[0].Leader, cluster.Shards[1].Leader
			return first != "" && second != "" && len(slices.Compact([]string{first, second})) == count
		}
	}
	c.waitForStatus("one server leads both shards", hasLeaderCount(1))
	requests := listNumberedRequests(200)
	c.submitAll(requests)
	saturated := c.nodes["s0"].server
	versionBefore := saturated.loadView().SlotTableVersion

	saturated.admission.submissions.Adjust("flooding", maxSubmissions/2)
	go saturated.admission.submissions.Acquire(ctx, "flooding", 1, 0) //nolint:errcheck // It ends with the test.
	c.waitForStatus("each shard has a leader of its own", func(cluster *umbrav1.GetClusterResponse) bool {
		c.submitAll(requests)
		return hasLeaderCount(2)(cluster)
	})
	if version := saturated.loadView().SlotTableVersion; version != versionBefore {
		t.Errorf("SlotTableVersion = %d, expected %d, since the move of a leader comes first", version, versionBefore)
	}
	c.requireEachTaskOnce(len(requests))
}

// blockedBackupStream blocks each Send until ctx ends.
type blockedBackupStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s blockedBackupStream) Context() context.Context { return s.ctx }

func (s blockedBackupStream) Send(*umbrav1.CreateBackupResponse) error {
	<-s.ctx.Done()
	return s.ctx.Err()
}

func TestSlotsMoveOnlyAfterABackupHasEnded(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 2, provision.Options{ReplicaCount: 1}), t.Context()
	c.publishCells("p0", "p1")
	c.addShard(1, []string{"s1"}, "p2", "p3")
	require.Value(c.operator.RebalanceSlots(ctx))
	first, saturated := c.nodes["s0"].server, c.nodes["s1"].server
	versionBefore := first.loadView().SlotTableVersion
	backupCtx, endBackup := context.WithCancel(context.WithValue(ctx, callerKey{}, &caller{role: roleOperator, claims: &auth.Claims{}}))
	defer endBackup()
	service := &backupService{directoryCache: saturated.directoryCache, ledgerClock: saturated.ledgerClock, lifetime: ctx}
	go service.CreateBackup(nil, blockedBackupStream{ctx: backupCtx}) //nolint:errcheck // endBackup cancels it.
	require.WaitUntil(t, "the backup has its lease", func() bool { return errors.Is(first.checkNoBackup(ctx), errBackupInProgress) })

	saturated.admission.submissions.Adjust("flooding", maxSubmissions/2)
	go saturated.admission.submissions.Acquire(ctx, "flooding", 1, 0) //nolint:errcheck // It ends with the test.
	require.WaitUntil(t, "shard 1 is saturated", func() bool {
		loads := saturated.loadMonitor.ListLoads()
		return len(loads) == 1 && loads[0].Saturation > 0.75
	})
	balancer := &loadBalancer{directoryCache: first.directoryCache, isLeader: first.leadsFirstShard}
	for range 100 {
		balancer.balanceShards(ctx)
	}
	if version := first.loadView().SlotTableVersion; version != versionBefore {
		t.Fatalf("SlotTableVersion = %d during the backup, expected %d", version, versionBefore)
	}

	endBackup()
	require.WaitUntil(t, "slots have moved", func() bool {
		balancer.balanceShards(ctx)
		return first.loadView().SlotTableVersion > versionBefore
	})
}
