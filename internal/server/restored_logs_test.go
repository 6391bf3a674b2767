package server

import (
	"strings"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

func TestLogsNameARestoreThatHasLackedADisk(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	c.publishCells("p0")
	require.Value(c.tenant.Submit(ctx, "job", newSpecWithEnvironment("")))
	file := c.createBackup()
	c.destroyServer("s0")
	c.restoreServers(file, nil, "s0")
	c.forceRecoveryToFinish()
	require.Value(c.tenant.Submit(ctx, "later", newSpecWithEnvironment("")))

	for requestID, expectedCount := range map[string]int{"job": 1, "later": 0} {
		var losses string
		require.NoError(t, c.tenant.ReadLogs(ctx, "", requestID, false, func(response *umbrav1.ReadLogsResponse) error {
			losses += response.Loss
			return nil
		}))
		if strings.Count(losses, "may be incomplete") != expectedCount {
			t.Errorf("losses of %s = %q, expected %d", requestID, losses, expectedCount)
		}
	}
}
