package exec_test

import (
	"path/filepath"
	"strings"

	"google.golang.org/grpc/codes"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

func (t jobTest) runCommand(arguments ...string) string {
	t.Helper()
	output, err := t.cluster.RunCommand(t, arguments...)
	require.NoError(t, err)
	return output
}

func testRepeatedFailures(t jobTest) {
	spec := newScriptSpec(`if test $UMBRA_EPOCH = 1; then sleep 0.1; touch model; umbra job checkpoint; fi; test $UMBRA_EPOCH -gt 3; test -e model`)
	spec.MaxAttempts = 3
	t.submit("failures", spec)
	if task := t.waitForState("failures", umbrav1.TaskState_TASK_STATE_SUCCEEDED); task.FailedAttempts != 2 {
		t.Errorf("failed_attempts = %d, expected 2", task.FailedAttempts)
	}
}

func testFailedTaskDownloads(t jobTest) {
	spec := newScriptSpec(`echo saved > progress; echo other > $(printf 'caf\351'); umbra job checkpoint; echo torn > progress; echo done > report`)
	spec.OutputPaths = []string{"missing", "report"}
	t.submit("incomplete", spec)
	if task := t.waitForState("incomplete", umbrav1.TaskState_TASK_STATE_FAILED); !strings.Contains(task.Failure, "missing") {
		t.Errorf("failure = %q, expected it to name the missing path", task.Failure)
	}
	t.requireFile(filepath.Join(t.downloadOutputs("incomplete"), "report"), []byte("done\n"))
	directory := t.TempDir()
	t.runCommand("task", "outputs", "incomplete", "--tenant", clustertest.TenantName, "--state", "--output", directory)
	t.requireFile(filepath.Join(directory, "progress"), []byte("saved\n"))
	t.requireFile(filepath.Join(directory, "caf%E9"), []byte("other\n"))

	t.submit("complete", newScriptSpec("touch state; umbra job checkpoint"))
	t.waitForState("complete", umbrav1.TaskState_TASK_STATE_SUCCEEDED)
	_, err := t.cluster.Tenant.ListStateFiles(t.Context(), "", "complete")
	t.requireCode(err, codes.FailedPrecondition)
}

func testOversizedState(t jobTest) {
	spec := newScriptSpec(`echo cause | tee error.log; truncate -s 1100G map; umbra job checkpoint; echo continued`)
	spec.FailurePaths = []string{"error.log"}
	t.submit("oversized", spec)
	task := t.waitForState("oversized", umbrav1.TaskState_TASK_STATE_FAILED)
	if logs := t.readLogs("oversized", false); !strings.Contains(task.Failure, "file sizes exceed") || logs != "cause\n" {
		t.Errorf("failure = %q, logs = %q, expected the limit and the first line", task.Failure, logs)
	}
	directory := t.TempDir()
	t.runCommand("task", "outputs", "oversized", "--tenant", clustertest.TenantName, "--failure-files", "--output", directory)
	t.requireFile(filepath.Join(directory, "error.log"), []byte("cause\n"))
}

func testLogsOfDrainedCell(t jobTest) {
	t.submit("drained", newScriptSpec("echo first; umbra job checkpoint; echo last; sleep 600"))
	cell := t.waitForLog("drained", "last")
	_, err := t.cluster.Tenant.Tasks.CancelTask(t.Context(), &umbrav1.CancelTaskRequest{RequestId: "drained"})
	require.NoError(t, err)
	t.runCommand("cell", "drain", cell)
	agent := t.cluster.FindProcess(cell)
	require.WaitUntil(t, "the cell has no copy", func() bool {
		response, err := t.cluster.Operator.Fleet.GetCell(t.Context(), &umbrav1.GetCellRequest{Cell: cell})
		return err == nil && response.Cell.CopyCount == 0
	})
	if logs := t.readLogs("drained", false); logs != "first\nlast\n" {
		t.Errorf("logs = %q, expected both lines", logs)
	}

	agent.Kill()
	var logs, loss string
	require.NoError(t, t.cluster.Tenant.ReadLogs(t.Context(), "", "drained", false, func(piece *umbrav1.ReadLogsResponse) error {
		logs, loss = logs+string(piece.Data), loss+piece.Loss
		return nil
	}))
	if logs != "first\n" || !strings.Contains(loss, cell) {
		t.Errorf("logs = %q, loss = %q, expected the checkpointed line and the name of the cell", logs, loss)
	}
	require.NoError(t, agent.Start(t.Context()))
	t.runCommand("cell", "restore", cell)
}

func testLogsOfPreemptedJob(t jobTest) {
	spec := newScriptSpec(`echo "epoch $UMBRA_EPOCH"; if test $UMBRA_EPOCH = 1; then sleep 600; fi`)
	spec.PowerWatts, spec.ForbidSuspension, spec.Priority, spec.Platforms = 1_500, true, umbrav1.Priority_PRIORITY_BATCH, []string{"p0"}
	t.submit("preempted", spec)
	t.waitForLog("preempted", "epoch 1")
	for _, requestID := range []string{"critical-1", "critical-2", "critical-3"} {
		t.runCommand("task", "submit", "--tenant", clustertest.TenantName, "--id", requestID, "--power", "1500W", "--duration", "3s",
			"--deadline", "5s", "--priority", "critical", "--platform", "p0", "--synthetic")
	}
	t.waitForState("preempted", umbrav1.TaskState_TASK_STATE_SUCCEEDED)
	if logs := t.readLogs("preempted", false); !strings.HasPrefix(logs, "epoch 1\nepoch ") {
		t.Errorf("logs = %q, expected a line of each instance", logs)
	}
}
