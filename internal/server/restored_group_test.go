package server

import (
	"errors"
	"fmt"
	"os"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestGroupKeepsItsShardAfterItsHomeHasLostThePointer(t *testing.T) {
	t.Parallel()
	// Each shard is the home of some of the groups.
	const groupCount = 16
	c, ctx := startTwoShards(t), t.Context()
	submitToGroups := func(groupPrefix, member, platform, dependency string) (err error) {
		for index := range groupCount {
			spec := newTestSpec(10, platform)
			spec.Group = fmt.Sprint(groupPrefix, index)
			if dependency != "" {
				spec.DependsOn, spec.Platforms = []string{spec.Group + dependency}, nil
			}
			err = errors.Join(err, getError(c.tenant.Submit(ctx, spec.Group+member, spec)))
		}
		return err
	}
	home, oldData := c.nodes["s0"].config, t.TempDir()
	c.killServer("s0")
	require.NoError(t, os.CopyFS(oldData, os.DirFS(home.DataDirectory)))
	c.startServer("s0")
	require.NoError(t, errors.Join(submitToGroups("chain", "first", "p1", ""), submitToGroups("fork", "first", "p1", ""), submitToGroups("early", "first", "p1", "")))
	c.destroyServer("s0")
	c.killServer("s1") // Its cache may have the pointers.
	require.NoError(t, errors.Join(os.CopyFS(home.DataDirectory, os.DirFS(oldData)), RecoverShard(ctx, home, 0)))
	c.startServer("s0")
	c.startServer("s1")

	require.NoError(t, submitToGroups("chain", "second", "", "first"))
	require.NoError(t, submitToGroups("early", "independent", "p0", ""))
	require.Value(umbrav1.NewBackupServiceClient(c.operator).FinishRestore(ctx, &umbrav1.FinishRestoreRequest{Force: true}))

	require.NoError(t, submitToGroups("chain", "third", "", "second"))
	require.NoError(t, submitToGroups("fork", "independent", "p0", ""))
	require.NoError(t, submitToGroups("fork", "second", "", "first"))
	require.NoError(t, submitToGroups("early", "third", "", "independent"))
	require.ExpectedFailure(t, "restore-splits-group", submitToGroups("early", "second", "", "first"))
}
