package backup_test

import (
	"path/filepath"
	"testing"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

func TestJobThatSucceededAfterTheBackupStaysSucceeded(t *testing.T) {
	c := testCluster{clustertest.Start(t, devcluster.NewShape(2, 2)), t}
	c.run("cluster", "pause")
	c.submit("job", 1500*time.Millisecond)
	backupPath := filepath.Join(t.TempDir(), "ledger.backup")
	c.run("backup", "create", backupPath)
	c.run("cluster", "resume")
	hasEnded := func(task *umbrav1.Task) bool {
		return task.State == umbrav1.TaskState_TASK_STATE_SUCCEEDED || task.State == umbrav1.TaskState_TASK_STATE_FAILED
	}
	before := c.waitForTask("job", "ends", hasEnded)

	c.restoreServers(backupPath)

	after := c.waitForTask("job", "has its outcome again", hasEnded)
	if after.State != umbrav1.TaskState_TASK_STATE_SUCCEEDED || after.Checkpoint.GetOutputCount() != before.Checkpoint.GetOutputCount() {
		t.Errorf("task = %v, expected the success and the outputs of %v", after, before)
	}
}
