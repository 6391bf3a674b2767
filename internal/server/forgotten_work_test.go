package server

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

func TestRestoreKeepsATaskThatWasSubmittedAfterTheBackup(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	file := c.createBackup()
	require.Value(c.tenant.Submit(t.Context(), "later", newTestSpec(10)))
	c.destroyServer("s0")

	c.restoreServers(file, nil, "s0")
	c.forceRecoveryToFinish()

	require.ExpectedFailure(t, "restore-lacks-later-calls", getError(c.tenant.Tasks.GetTask(t.Context(), &umbrav1.GetTaskRequest{RequestId: "later"})))
}
