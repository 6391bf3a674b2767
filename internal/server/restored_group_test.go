package server

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// submitToGroups adds member to several groups, so that each shard is the home of some.
func (c *testCluster) submitToGroups(groupPrefix, member, platform, dependency string) (err error) {
	const groupCount = 16
	for index := range groupCount {
		spec := newTestSpec(10, platform)
		spec.Group = fmt.Sprint(groupPrefix, index)
		if dependency != "" {
			spec.DependsOn, spec.Platforms = []string{spec.Group + dependency}, nil
		}
		err = errors.Join(err, getError(c.tenant.Submit(c.t.Context(), spec.Group+member, spec)))
	}
	return err
}

// loseGroupPointers submits the member "first" of each group to shard 1, and then recovers shard 0 from its earlier state.
func (c *testCluster) loseGroupPointers(groupPrefixes ...string) {
	home, oldData := c.nodes["s0"].config, c.t.TempDir()
	c.killServer("s0")
	require.NoError(c.t, os.CopyFS(oldData, os.DirFS(home.DataDirectory)))
	c.startServer("s0")
	for _, groupPrefix := range groupPrefixes {
		require.NoError(c.t, c.submitToGroups(groupPrefix, "first", "p1", ""))
	}
	c.destroyServer("s0")
	c.killServer("s1") // Its cache may have the pointers.
	require.NoError(c.t, errors.Join(os.CopyFS(home.DataDirectory, os.DirFS(oldData)), RecoverShard(c.t.Context(), home, 0)))
	c.startServer("s0")
	c.startServer("s1")
}

func TestGroupKeepsItsShardAfterItsHomeHasLostThePointer(t *testing.T) {
	t.Parallel()
	c, ctx := startTwoShards(t), t.Context()
	c.loseGroupPointers("chain", "fork", "early")

	require.NoError(t, c.submitToGroups("chain", "second", "", "first"))
	require.NoError(t, c.submitToGroups("early", "independent", "p0", ""))
	require.Value(umbrav1.NewBackupServiceClient(c.operator).FinishRestore(ctx, &umbrav1.FinishRestoreRequest{Force: true}))

	require.NoError(t, c.submitToGroups("chain", "third", "", "second"))
	require.NoError(t, c.submitToGroups("fork", "independent", "p0", ""))
	require.NoError(t, c.submitToGroups("fork", "second", "", "first"))
	require.NoError(t, c.submitToGroups("early", "third", "", "independent"))
	require.NoError(t, c.submitToGroups("early", "second", "", "first"))
}

func TestGroupKeepsItsShardAfterItsSlotHasLeftARecoveredHome(t *testing.T) {
	t.Parallel()
	c, ctx := startTwoShards(t), t.Context()
	c.addShard(2, []string{"s1"}, "p4", "p5", "p6", "p7")
	c.loseGroupPointers("moved")

	require.Value(c.operator.Cluster.RebalanceSlots(ctx, &umbrav1.RebalanceSlotsRequest{}))
	require.WaitUntil(t, "the move has ended", func() bool {
		current := c.nodes["s0"].server.loadView()
		return slices.Contains(current.Slots, 2) && len(current.PreviousSlots) == 0
	})

	require.NoError(t, c.submitToGroups("moved", "independent", "p0", ""))
	require.NoError(t, c.submitToGroups("moved", "second", "", "first"))
}
