package exec_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/gvisor"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
)

func (t jobTest) requireEngine() {
	_, err := gvisor.Find()
	sandboxtest.SkipIfUnavailable(t, err)
}

func (t jobTest) getTask(requestID string) *umbrav1.Task {
	return require.Value(t.cluster.Tenant.Tasks.GetTask(t.Context(), &umbrav1.GetTaskRequest{RequestId: requestID})).Task
}

func testProcessMode(t jobTest) {
	t.requireEngine()
	spec := newScriptSpec(`exec 3> out; seen=$(umbra job epoch)
		for count in 1 2 3; do
			echo $count >&3; echo $count | umbra job commit-output --name part-$count -; echo "at $count"
			while test $(umbra job epoch) = $seen; do sleep 0.2; done; seen=$(umbra job epoch)
		done`)
	spec.CheckpointMode, spec.OutputPaths = umbrav1.CheckpointMode_CHECKPOINT_MODE_PROCESS, []string{"out"}
	t.submit("memory", spec)

	drained := t.waitForLog("memory", "at 1")
	t.runCommand("cell", "drain", drained)
	agent := t.cluster.FindProcess(t.waitForLog("memory", "at 2"))
	t.runCommand("cell", "restore", drained)
	agent.Kill()
	require.NoError(t, agent.Start(t.Context()))
	agent = t.cluster.FindProcess(t.waitForLog("memory", "at 3"))
	agent.Kill()
	require.NoError(t, os.RemoveAll(agent.DataDirectory))
	require.NoError(t, agent.Start(t.Context()))

	task, directory := t.waitForState("memory", umbrav1.TaskState_TASK_STATE_SUCCEEDED), t.downloadOutputs("memory")
	t.requireFile(filepath.Join(directory, "out"), []byte("1\n2\n3\n"))
	for count := 1; count <= 3; count++ {
		t.requireFile(filepath.Join(directory, fmt.Sprint("part-", count)), fmt.Appendln(nil, count))
	}
	if task.CheckpointMode != umbrav1.CheckpointMode_CHECKPOINT_MODE_PROCESS || task.CheckpointFailure != "" || task.MoveCount != 1 {
		t.Errorf("task = %v, expected process mode, no failure and one move", task)
	}
	t.submit("memory", task.Spec)
	if text := t.runCommand("cell", "get", drained); !strings.Contains(text, "runsc version") {
		t.Errorf("the cell does not show its engine:\n%s", text)
	}
}

func testProcessModeFallback(t jobTest) {
	t.requireEngine()
	// Only the first instance writes "lost", and it cannot be saved from before it reads its epoch.
	// Every image, that of the call or a periodic one, therefore has the same two files.
	spec := newScriptSpec(`first_epoch=$(umbra job epoch); exec 3> scratch; head -c 3M /dev/zero >&3; echo kept > state; umbra job checkpoint
		rm scratch
		if test $(umbra job epoch) != $first_epoch; then exit 3; fi
		echo lost > state; echo overwritten; sleep 600`)
	spec.CheckpointMode, spec.CheckpointInterval = umbrav1.CheckpointMode_CHECKPOINT_MODE_PROCESS, durationpb.New(2*time.Second)
	spec.StateBytes = 4 << 20 // This leaves no room for a copy of the removed file.
	t.submit("unsavable", spec)
	require.WaitUntil(t, "the task names the file", func() bool { return strings.Contains(t.getTask("unsavable").CheckpointFailure, "scratch") })
	cell := t.waitForLog("unsavable", "overwritten")

	t.runCommand("cell", "drain", cell)
	require.WaitUntil(t, "the move is aborted", func() bool { return strings.Contains(t.getTask("unsavable").CheckpointFailure, "move was aborted") })
	t.runCommand("cell", "restore", cell)
	agent := t.cluster.FindProcess(cell)
	agent.Kill()
	require.NoError(t, agent.Start(t.Context()))

	task, directory := t.waitForState("unsavable", umbrav1.TaskState_TASK_STATE_FAILED), t.TempDir()
	if task.GetExitCode() != 3 || task.MoveCount != 0 {
		t.Errorf("task = %v, expected no move, and the job to continue from its call", task)
	}
	t.runCommand("task", "outputs", "unsavable", "--tenant", task.Tenant, "--state", "--output", directory)
	t.requireFile(filepath.Join(directory, "state"), []byte("kept\n"))
	if entries := require.Value(os.ReadDir(directory)); len(entries) != 2 || entries[0].Name() != "scratch" {
		t.Errorf("the state has %v, expected only the job's files", entries)
	}
}
