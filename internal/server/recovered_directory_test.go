package server

import (
	"fmt"
	"os"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/durationpb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/enroll/enrollpb"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

// recoverWithoutChanges calls change while s0 is down, and recovers shards on s0. s1 and s2 stay down, with only their credentials.
func (c *testCluster) recoverWithoutChanges(change func(), shards ...uint32) {
	for _, shardID := range shards {
		require.WaitUntil(c.t, "s0 leads, and so has every entry", func() bool {
			return getError(c.operator.Cluster.TransferLeadership(c.t.Context(), &umbrav1.TransferLeadershipRequest{Shard: shardID, Server: "s0"})) == nil
		})
	}
	c.killServer("s0")
	change()
	for _, name := range []string{"s1", "s2"} {
		require.WaitUntil(c.t, name+" has the directory", func() bool { return getError(c.nodes[name].server.readDirectory(c.t.Context())) == nil })
	}
	c.destroyServer("s1")
	c.destroyServer("s2")
	for _, shardID := range shards {
		require.NoError(c.t, RecoverShard(c.t.Context(), c.nodes["s0"].config, shardID))
	}
	c.startServer("s0")
}

func (c *testCluster) forceRecoveryToFinish() {
	require.Value(umbrav1.NewBackupServiceClient(c.operator).FinishRestore(c.t.Context(), &umbrav1.FinishRestoreRequest{Force: true}))
}

func TestForcedRecoveryKeepsTheRevocationsOfBothHistories(t *testing.T) {
	t.Parallel()
	for _, lostCount := range []int{1, 2, 3} {
		t.Run(fmt.Sprint(lostCount, " of 4 lost"), func(t *testing.T) {
			t.Parallel()
			c, ctx := startTestCluster(t, 3, provision.Options{}), t.Context()
			revokeTokens := func(count int) {
				for range count {
					token := require.Value(c.operator.Tokens.CreateToken(ctx, &umbrav1.CreateTokenRequest{Role: umbrav1.Role_ROLE_MONITOR}))
					require.Value(c.operator.Tokens.RevokeToken(ctx, &umbrav1.RevokeTokenRequest{Id: token.Info.Id}))
				}
			}
			c.recoverWithoutChanges(func() { revokeTokens(lostCount) }, 0)
			revokeTokens(4 - lostCount)

			c.startServer("s1")

			for _, name := range []string{"s0", "s1"} {
				require.WaitUntil(t, name+" has every revocation", func() bool {
					current := c.nodes[name].server.loadView()
					return len(current.RevokedTokens) == 4 && !current.HasUncommittedMerge()
				})
			}
		})
	}
}

func TestLostSlotTableDoesNotReturnAfterTheFinishOfARecovery(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 3, provision.Options{}), t.Context()
	c.publishCells("p0", "p1")
	c.addShard(1, []string{"s0", "s1", "s2"}, "p2", "p3")
	requests := listNumberedRequests(30)
	c.submitAll(requests)
	c.recoverWithoutChanges(func() {
		require.Value(c.operator.Cluster.RebalanceSlots(ctx, &umbrav1.RebalanceSlotsRequest{}))
		require.WaitUntil(t, "the move has ended", func() bool {
			current, err := c.nodes["s1"].server.readView(ctx)
			return err == nil && len(current.PreviousSlots) == 0
		})
	}, 0, 1)
	c.forceRecoveryToFinish()

	c.startServer("s1")

	require.WaitUntil(t, "the copies agree", func() bool {
		return c.nodes["s0"].server.loadView().Revision == c.nodes["s1"].server.loadView().Revision
	})
	for _, request := range requests {
		requireCode(t, codes.OK, getError(c.tenant.Tasks.GetTask(ctx, &umbrav1.GetTaskRequest{RequestId: request.RequestId})))
	}
}

func TestShardOfTheLostHistoryReturnsAfterTheFinishOfARecovery(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 3, provision.Options{}), t.Context()
	c.joinServer("s3")
	c.publishCells("p0", "p1")
	requests := listNumberedRequests(30)
	c.submitAll(requests)
	waitForMove := func(name string) {
		require.WaitUntil(t, "the move has ended", func() bool {
			current, err := c.nodes[name].server.readView(ctx)
			return err == nil && current.ShardCount == 2 && len(current.PreviousSlots) == 0
		})
	}
	c.recoverWithoutChanges(func() {
		c.addShard(1, []string{"s3"}, "p2", "p3")
		require.Value(c.operator.Cluster.RebalanceSlots(ctx, &umbrav1.RebalanceSlotsRequest{}))
		waitForMove("s3")
		c.killServer("s3")
	}, 0)
	c.forceRecoveryToFinish()

	c.startServer("s3")

	waitForMove("s0")
	for _, request := range requests {
		requireCode(t, codes.OK, getError(c.tenant.Tasks.GetTask(ctx, &umbrav1.GetTaskRequest{RequestId: request.RequestId})))
	}
}

func TestRecoveryOfShardZeroLowersNoOtherRetentionUntilTheFinish(t *testing.T) {
	t.Parallel()
	const retention = 100 * 24 * time.Hour
	c, ctx := startTestCluster(t, 3, provision.Options{}), t.Context()
	c.joinServer("s3")
	c.addShard(1, []string{"s3"}, "p2")
	c.recoverWithoutChanges(func() {
		require.Value(umbrav1.NewPolicyServiceClient(c.operator).UpdatePolicy(ctx, &umbrav1.UpdatePolicyRequest{
			Policy: &umbrav1.Policy{TaskRetention: durationpb.New(retention), ObjectRetention: durationpb.New(retention)},
		}))
	}, 0)
	server := c.nodes["s0"].server
	expectCopiedRetention := func(expected int64) {
		t.Helper()
		require.WaitUntil(t, "the policy is copied", func() bool {
			return server.escrow.RunChange(func() error { return server.escrow.CopyPolicy(ctx, 2) }) == nil
		})
		if policy := require.Value(server.shards.ReadPolicy(ctx, 1)); policy.TaskRetention != expected || policy.ObjectRetention != expected {
			t.Errorf("policy of shard 1 = %v, expected retentions of %d", policy, expected)
		}
	}

	expectCopiedRetention(retention.Milliseconds())
	c.forceRecoveryToFinish()
	expectCopiedRetention(0)
}

func TestJoinBetweenTwoRecoveriesLeavesItsTokenUnused(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 3, provision.Options{}), t.Context()
	c.addShard(1, []string{"s0", "s1", "s2"}, "p2")
	c.recoverWithoutChanges(func() {}, 0)
	address := c.addNode("s3").address
	var created *umbrav1.CreateJoinTokenResponse
	require.WaitUntil(t, "shard 0 creates a join token", func() bool {
		var err error
		created, err = c.operator.Cluster.CreateJoinToken(ctx, &umbrav1.CreateJoinTokenRequest{Role: umbrav1.NodeRole_NODE_ROLE_SERVER, Name: "s3", Address: address})
		return err == nil
	})
	joinWithNewKey := func(connection grpc.ClientConnInterface) error {
		return getError(enrollpb.NewEnrollServiceClient(connection).Join(ctx, &enrollpb.JoinRequest{PublicKey: require.Value(pki.GenerateKey()).PublicDER}, client.NewTokenOption(created.Token)))
	}
	// This connection does not retry.
	requireCode(t, codes.Unavailable, joinWithNewKey(c.newCaller("anonymous").connection))

	c.killServer("s0")
	require.NoError(t, RecoverShard(ctx, c.nodes["s0"].config, 1))
	c.startServer("s0")
	c.waitUntilReady()

	requireCode(t, codes.OK, joinWithNewKey(c.operator.WithToken(created.Token)))
}

func TestLateServerReturnsItsRemovalOfAReplica(t *testing.T) {
	t.Parallel()
	for _, joinsAgain := range []bool{false, true} {
		t.Run(fmt.Sprint("joins again: ", joinsAgain), func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, 3, provision.Options{})
			removed := c.nodes["s2"].server.credentials.Identity()
			c.recoverWithoutChanges(func() {}, 0)
			// Only the copy of s1 has the removal of s2.
			lateCredentials := c.nodes["s1"].config.CredentialsDirectory
			lost := require.Value(directory.Load(lateCredentials)).Edit()
			lost.Servers, lost.Shards[0].Replicas = lost.Servers[:2], []string{"s0", "s1"}
			lost.RevokeNode(removed, time.Now())
			require.NoError(t, lost.Save(lateCredentials))
			c.forceRecoveryToFinish()
			if joinsAgain {
				node := c.nodes["s2"]
				require.NoError(t, os.RemoveAll(node.config.CredentialsDirectory))
				c.joinNode(&umbrav1.CreateJoinTokenRequest{Role: umbrav1.NodeRole_NODE_ROLE_SERVER, Name: "s2", Address: node.address}, node.config.CredentialsDirectory)
			}
			c.startServer("s2")

			c.startServer("s1")

			require.WaitUntil(t, "the removed certificate is revoked", func() bool {
				current := c.nodes["s0"].server.loadView()
				return current.IsRevoked(removed) && len(current.ListLostRemovals()) == 0
			})
			c.waitUntilConverged()
			if isListed := c.nodes["s0"].server.loadView().FindServer("s2") != nil; isListed != joinsAgain {
				t.Errorf("s2 is listed = %t, expected %t", isListed, joinsAgain)
			}
		})
	}
}
