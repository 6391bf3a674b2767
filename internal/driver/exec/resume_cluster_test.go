package exec_test

import (
	"fmt"
	"path/filepath"
	"strings"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

// downloadOutputs returns a directory with the task's outputs.
func (t jobTest) downloadOutputs(requestID string) (directory string) {
	directory = t.TempDir()
	outputs, err := t.cluster.Tenant.ListOutputs(t.Context(), "", requestID)
	require.NoError(t, err)
	require.NoError(t, t.cluster.Tenant.DownloadOutputs(t.Context(), "", requestID, outputs, directory, nil))
	return directory
}

func testUndeclaredModeAfterMove(t jobTest) {
	spec := newScriptSpec(`for line in 1 2 3; do echo $line >> out
		if test $UMBRA_EPOCH$line = 12; then echo appended; sleep 600; fi; done`)
	spec.OutputPaths = []string{"out"}
	spec.CheckpointMode = umbrav1.CheckpointMode_CHECKPOINT_MODE_UNSPECIFIED
	t.submit("append", spec)
	t.moveFrom(t.waitForLog("append", "appended"), "append")
	t.requireFile(filepath.Join(t.downloadOutputs("append"), "out"), []byte("1\n2\n3\n"))
	if mode := t.waitForState("append", umbrav1.TaskState_TASK_STATE_SUCCEEDED).CheckpointMode; mode != umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT {
		t.Errorf("checkpoint_mode = %s, expected explicit", mode)
	}
}

func testAutomaticModeAfterMove(t jobTest) {
	spec := newScriptSpec(`# Nothing about an umbra job depends on this text.
		step=$(cat step 2>/dev/null || echo 0); echo "from $step"
		while test $step -lt 4; do
			step=$((step + 1))
			curl -fsS --unix-socket $UMBRA_SOCKET -X PUT -d $step http://umbra/outputs/part-$step
			echo $step > next; mv next step
			if test $UMBRA_EPOCH$step = 13; then echo staged; sleep 600; fi
		done; umbra job checkpoint`)
	spec.CheckpointMode = umbrav1.CheckpointMode_CHECKPOINT_MODE_AUTOMATIC
	t.submit("automatic", spec)
	t.moveFrom(t.waitForLog("automatic", "staged"), "automatic")
	directory := t.downloadOutputs("automatic")
	for step := 1; step <= 4; step++ {
		t.requireFile(filepath.Join(directory, fmt.Sprint("part-", step)), fmt.Append(nil, step))
	}
	if logs := t.readLogs("automatic", false); logs != "from 0\nstaged\nfrom 3\n" {
		t.Errorf("logs = %q, expected one resume, from step 3", logs)
	}
}

func testStopSignal(t jobTest) {
	for requestID, test := range map[string]struct {
		handler, mode, gracePeriod, expected string
	}{
		"calls":   {"sleep 1; echo saved > state; umbra job checkpoint; exit 0", "explicit", "10m", "saved"},
		"exits":   {"sleep 1; echo saved > state; exit 0", "automatic", "10m", "saved"},
		"ignores": {"echo unsaved > state", "explicit", "1s", "nothing"},
	} {
		script := `if test $UMBRA_EPOCH != 1; then echo "found $(cat state || echo nothing)"; exit; fi
			trap 'echo signalled; ` + test.handler + `' USR1; echo working; while :; do sleep 0.05 || true; done`
		_, err := t.cluster.RunCommand(t, "task", "submit", "--tenant", clustertest.TenantName, "--id", requestID, "--power", "10W", "--duration", "2m", "--deadline", "1h",
			"--checkpoints", test.mode, "--stop-signal", "USR1", "--stop-grace-period", test.gracePeriod, "--", "sh", "-ec", script)
		require.NoError(t, err)
		t.moveFrom(t.waitForLog(requestID, "working"), requestID)
		task, logs := t.waitForState(requestID, umbrav1.TaskState_TASK_STATE_SUCCEEDED), t.readLogs(requestID, false)
		if !strings.HasPrefix(logs, "working\nsignalled\nfound "+test.expected+"\n") || task.MoveCount != 1 || task.FailedAttempts != 0 {
			t.Errorf("%s: logs = %q, task = %v, expected one move after the signal, and the state %q", requestID, logs, task, test.expected)
		}
	}
}
