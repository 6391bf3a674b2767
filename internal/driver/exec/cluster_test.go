package exec_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/exec"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

// TestJobsOnCluster runs its cases one after another, because some disturb a cell.
func TestJobsOnCluster(t *testing.T) {
	_, sandboxErr := exec.New(exec.Config{})
	sandboxtest.SkipIfUnavailable(t, sandboxErr)
	cluster := clustertest.StartWithEngine(t, devcluster.NewShape(2, 3))
	for _, test := range []struct {
		name string
		run  func(jobTest)
	}{
		{"upload and download resume", testTransfersResume},
		{"upload with another digest is discarded", testWrongDigest},
		{"artifacts are private and pinned", testArtifactAccess},
		{"failed attempt is retried from its checkpoint", testRetry},
		{"failure that names a file in another encoding is reported", testInvalidFileName},
		{"record lists only the last of many outputs", testManyOutputs},
		{"overrun is extended up to max_duration", testOverrun},
		{"cooperating job moves from its last checkpoint", testCooperatingMove},
		{"job that was moved before its first call starts again", testMoveBeforeFirstCall},
		{"job that was moved before its only call makes it", testMoveBeforeOnlyCall},
		{"undeclared job gives the result of an undisturbed run", testUndeclaredModeAfterMove},
		{"job in process mode keeps its memory through a drain, a crash and a lost disk", testProcessMode},
		{"job that cannot be saved delays a drain, and falls back after a crash", testProcessModeFallback},
		{"cell regains its engine after a failed trial", testEngineRecovery},
		{"automatic job keeps its state and its staged outputs", testAutomaticModeAfterMove},
		{"signalled job saves before its move", testStopSignal},
		{"busy job is held to its reservation", testCoreLimit},
		{"cancelled job keeps its logs", testCancelledLogs},
		{"job keeps its checkpoint through repeated failures", testRepeatedFailures},
		{"failed task leaves its state and its other outputs", testFailedTaskDownloads},
		{"job whose state cannot be saved keeps its failure files", testOversizedState},
		{"preempted job keeps its logs", testLogsOfPreemptedJob},
		{"drained cell keeps logs, and their loss is named", testLogsOfDrainedCell},
		{"logs continue after the agent is killed", testAgentRestart},
		{"logs of a moved job survive its receiver's power loss", testLogsAfterPowerLoss},
		{"logs continue after a lost disk", testLogsAfterLostDisk},
		{"upload survives the loss of its cell and its server", testUploadFailover},
	} {
		t.Run(test.name, func(t *testing.T) { test.run(jobTest{t, cluster}) })
	}
}

type jobTest struct {
	*testing.T
	cluster *clustertest.Cluster
}

func (t jobTest) requireCode(err error, expected codes.Code) {
	t.Helper()
	if status.Code(err) != expected {
		t.Fatalf("error = %v, expected code %s", err, expected)
	}
}

func newScriptSpec(script string) *umbrav1.TaskSpec {
	return &umbrav1.TaskSpec{
		PowerWatts: 100, Duration: durationpb.New(2 * time.Minute), Deadline: timestamppb.New(time.Now().Add(time.Hour)),
		Driver:         &umbrav1.TaskSpec_Exec{Exec: &umbrav1.ExecJob{Command: []string{"sh", "-ec", script}}},
		CheckpointMode: umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT,
	}
}

func (t jobTest) submit(requestID string, spec *umbrav1.TaskSpec) {
	t.Helper()
	_, err := t.cluster.Tenant.Submit(t.Context(), requestID, spec)
	require.NoError(t, err)
}

func (t jobTest) waitForState(requestID string, expected umbrav1.TaskState) *umbrav1.Task {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	task, err := t.cluster.Tenant.Wait(ctx, "", requestID, nil)
	if err != nil || task.State != expected {
		t.Fatalf("task = %v, error = %v, expected state %s", task, err, expected)
	}
	return task
}

func (t jobTest) readLogs(requestID string, follow bool) string {
	var text strings.Builder
	err := t.cluster.Tenant.ReadLogs(t.Context(), "", requestID, follow, func(piece *umbrav1.ReadLogsResponse) error {
		text.Write(piece.Data)
		return nil
	})
	if err != nil {
		t.Error(err)
	}
	return text.String()
}

// waitForLog returns the task's cell once its logs contain text.
func (t jobTest) waitForLog(requestID, text string) (cell string) {
	require.WaitUntil(t, "the log has "+text, func() bool { return strings.Contains(t.readLogs(requestID, false), text) })
	response, err := t.cluster.Tenant.Tasks.GetTask(t.Context(), &umbrav1.GetTaskRequest{RequestId: requestID})
	require.NoError(t, err)
	return response.Task.Cell
}

func (t jobTest) requireFile(path string, expected []byte) {
	t.Helper()
	if actual, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("%s has %d bytes that differ from the %d expected; error = %v", path, len(actual), len(expected), err)
	}
}

// requireResume interrupts a transfer half way, and checks that the next call continues it.
func (t jobTest) requireResume(transfer func(context.Context, client.ProgressFunc) error) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var interruptedBytes, resumedBytes int64
	t.requireCode(transfer(ctx, func(doneBytes, totalBytes int64) {
		if interruptedBytes == 0 && doneBytes >= totalBytes/4 {
			interruptedBytes = doneBytes
			cancel()
		}
	}), codes.Canceled)
	require.NoError(t, transfer(t.Context(), func(doneBytes, _ int64) {
		if resumedBytes == 0 {
			resumedBytes = doneBytes
		}
	}))
	if resumedBytes < interruptedBytes {
		t.Errorf("transfer resumed at %d bytes, expected at least %d", resumedBytes, interruptedBytes)
	}
}

func testTransfersResume(t jobTest) {
	tenant, directory, content := t.cluster.Tenant, t.TempDir(), make([]byte, 24<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	t.requireResume(func(ctx context.Context, onProgress client.ProgressFunc) error {
		_, err := tenant.UploadArtifact(ctx, "", "data", bytes.NewReader(content), int64(len(content)), onProgress)
		return err
	})
	_, err := tenant.UploadArtifact(t.Context(), "", "empty", bytes.NewReader(nil), 0, nil)
	require.NoError(t, err)
	t.requireResume(func(ctx context.Context, onProgress client.ProgressFunc) error {
		_, err := tenant.DownloadArtifact(ctx, "", "data", filepath.Join(directory, "artifact"), onProgress)
		return err
	})
	t.requireFile(filepath.Join(directory, "artifact"), content)

	spec := newScriptSpec(`cp -r "$UMBRA_INPUT_DIR/nested" copy`)
	spec.Inputs = []*umbrav1.Input{{Artifact: "data", Path: "nested/data"}, {Artifact: "empty", Path: "nested/empty"}}
	spec.OutputPaths = []string{"copy"}
	t.submit("copy", spec)
	t.waitForState("copy", umbrav1.TaskState_TASK_STATE_SUCCEEDED)
	outputs, err := tenant.ListOutputs(t.Context(), "", "copy")
	require.NoError(t, err)
	t.requireResume(func(ctx context.Context, onProgress client.ProgressFunc) error {
		return tenant.DownloadOutputs(ctx, "", "copy", outputs, directory, onProgress)
	})
	t.requireFile(filepath.Join(directory, "copy/data"), content)
	t.requireFile(filepath.Join(directory, "copy/empty"), nil)
}

func testWrongDigest(t jobTest) {
	artifacts := umbrav1.NewArtifactServiceClient(t.cluster.Tenant)
	_, err := artifacts.CreateArtifact(t.Context(), &umbrav1.CreateArtifactRequest{Name: "wrong", SizeBytes: 1, Sha256: strings.Repeat("0", 64)})
	require.NoError(t, err)
	_, err = artifacts.UploadArtifact(t.Context(), &umbrav1.UploadArtifactRequest{Name: "wrong", Data: []byte("x")})
	t.requireCode(err, codes.InvalidArgument)
	spec := newScriptSpec("true")
	spec.Inputs = []*umbrav1.Input{{Artifact: "wrong"}}
	_, err = t.cluster.Tenant.Submit(t.Context(), "incomplete-input", spec)
	t.requireCode(err, codes.InvalidArgument)
	_, err = artifacts.DeleteArtifact(t.Context(), &umbrav1.DeleteArtifactRequest{Name: "wrong"})
	require.NoError(t, err)
}

func testArtifactAccess(t jobTest) {
	tenant, other := t.cluster.Tenant, t.cluster.Operator.WithToken(t.cluster.Config.TenantTokens["example"])
	artifact, err := tenant.UploadArtifact(t.Context(), "", "private", strings.NewReader("secret"), 6, nil)
	require.NoError(t, err)
	_, err = tenant.UploadArtifact(t.Context(), "", "private", strings.NewReader("other!"), 6, nil)
	t.requireCode(err, codes.AlreadyExists)
	spec := newScriptSpec("cat /umbra/inputs/private; sleep 600")
	spec.Inputs = []*umbrav1.Input{{Artifact: "private"}}
	t.submit("reader", spec)
	_, err = umbrav1.NewArtifactServiceClient(tenant).DeleteArtifact(t.Context(), &umbrav1.DeleteArtifactRequest{Name: "private"})
	t.requireCode(err, codes.FailedPrecondition)
	_, err = tenant.Tasks.CancelTask(t.Context(), &umbrav1.CancelTaskRequest{RequestId: "reader"})
	require.NoError(t, err)

	_, err = other.Submit(t.Context(), "reader", spec)
	t.requireCode(err, codes.InvalidArgument)
	_, err = other.ListOutputs(t.Context(), "", "reader")
	t.requireCode(err, codes.NotFound)
	_, err = other.DownloadArtifact(t.Context(), clustertest.TenantName, "private", filepath.Join(t.TempDir(), "file"), nil)
	t.requireCode(err, codes.PermissionDenied)
	created, err := umbrav1.NewArtifactServiceClient(other).CreateArtifact(t.Context(),
		&umbrav1.CreateArtifactRequest{Name: "private", SizeBytes: 6, Sha256: artifact.Sha256})
	if err != nil || created.Artifact.Complete || len(artifact.Holders) != 3 {
		t.Errorf("holders = %v; another tenant's artifact with the same digest = %v, error = %v", artifact.Holders, created, err)
	}
}

func testRetry(t jobTest) {
	spec := newScriptSpec(`echo attempt >> attempts; umbra job checkpoint; wc -l < attempts; echo lost > report; exit 3`)
	spec.MaxAttempts, spec.OutputPaths = 2, []string{"report"}
	t.submit("retry", spec)
	task := t.waitForState("retry", umbrav1.TaskState_TASK_STATE_FAILED)
	outputs, err := t.cluster.Tenant.ListOutputs(t.Context(), "", "retry")
	require.NoError(t, err)
	if logs := t.readLogs("retry", false); task.GetExitCode() != 3 || task.FailedAttempts != 2 || len(outputs) != 0 || logs != "1\n2\n" {
		t.Errorf("task = %v, outputs = %v, logs = %q", task, outputs, logs)
	}
}

func testInvalidFileName(t jobTest) {
	spec := newScriptSpec(`mkdir out; ln -s /nonexistent out/$(printf 'caf\351')`)
	spec.OutputPaths = []string{"out"}
	t.submit("latin-1", spec)
	if task := t.waitForState("latin-1", umbrav1.TaskState_TASK_STATE_FAILED); !strings.Contains(task.Failure, "caf") {
		t.Errorf("failure = %q, expected it to name the file", task.Failure)
	}
}

func testManyOutputs(t jobTest) {
	spec := newScriptSpec(`mkdir out; cd out; seq 1000 1099 | xargs touch; umbra job commit-output *; seq 2000 2099 | xargs touch; rm 1*`)
	spec.OutputPaths = []string{"out"}
	t.submit("many", spec)
	checkpoint := t.waitForState("many", umbrav1.TaskState_TASK_STATE_SUCCEEDED).Checkpoint
	outputs, err := t.cluster.Tenant.ListOutputs(t.Context(), "", "many")
	require.NoError(t, err)
	if listed := checkpoint.NewOutputs; len(outputs) != 200 || checkpoint.OutputCount != 200 || len(listed) != 64 || listed[63].Name != "out/2099" {
		t.Errorf("%d outputs and checkpoint = %v, expected 200, of which it lists the last 64", len(outputs), checkpoint)
	}
}

func testOverrun(t jobTest) {
	for requestID, script := range map[string]string{"extended": "sleep 2", "unlimited": "sleep 4", "endless": "echo started; sleep 600"} {
		spec := newScriptSpec(script)
		spec.Duration, spec.MaxDuration = durationpb.New(500*time.Millisecond), durationpb.New(time.Minute)
		switch requestID {
		case "endless":
			spec.MaxDuration = durationpb.New(2 * time.Second)
		case "unlimited":
			spec.MaxDuration = nil
		}
		t.submit(requestID, spec)
	}
	t.waitForState("unlimited", umbrav1.TaskState_TASK_STATE_SUCCEEDED)
	if task := t.waitForState("extended", umbrav1.TaskState_TASK_STATE_SUCCEEDED); task.EnergyWattHours*3600 < 100 {
		t.Errorf("energy_watt_hours = %v, expected more than one second at 100 W", task.EnergyWattHours)
	}
	task := t.waitForState("endless", umbrav1.TaskState_TASK_STATE_FAILED)
	if logs := t.readLogs("endless", false); !strings.Contains(task.Failure, "max_duration") || logs != "started\n" {
		t.Errorf("failure = %q, logs = %q", task.Failure, logs)
	}
}

func testCooperatingMove(t jobTest) {
	t.submit("cooperating", newScriptSpec(`if test -e state; then cat state; exit; fi
		echo consistent > state; umbra job checkpoint; echo torn > state; echo waiting; sleep 600`))
	t.moveFrom(t.waitForLog("cooperating", "waiting"), "cooperating")
	if logs := t.readLogs("cooperating", false); logs != "waiting\nconsistent\n" {
		t.Errorf("logs = %q", logs)
	}
}

// The next instance would find the step done, and never call.
func testMoveBeforeOnlyCall(t jobTest) {
	t.submit("single", newScriptSpec(`if test -e step; then exit; fi; touch step
		if test $UMBRA_EPOCH = 1; then echo rendering; sleep 600; fi
		echo | umbra job commit-output --name frame -`))
	t.moveFrom(t.waitForLog("single", "rendering"), "single")
	if outputs, err := t.cluster.Tenant.ListOutputs(t.Context(), "", "single"); err != nil || len(outputs) != 1 {
		t.Errorf("outputs = %v, error = %v, expected the frame", outputs, err)
	}
}

func testCancelledLogs(t jobTest) {
	for requestID, script := range map[string]string{"unsaved": "echo first", "saved": "echo first; umbra job checkpoint"} {
		t.submit(requestID, newScriptSpec(script+"; echo last; sleep 600"))
		agent := t.cluster.FindProcess(t.waitForLog(requestID, "last"))
		_, err := t.cluster.Tenant.Tasks.CancelTask(t.Context(), &umbrav1.CancelTaskRequest{RequestId: requestID})
		require.NoError(t, err)
		require.WaitUntil(t, "the job's directories are removed", func() bool {
			directories, _ := filepath.Glob(filepath.Join(agent.DataDirectory, "cells/*/jobs/*"))
			return len(directories) == 0
		})
		if logs := t.readLogs(requestID, false); logs != "first\nlast\n" {
			t.Errorf("%s: logs = %q, expected both lines", requestID, logs)
		}
	}
}

func testMoveBeforeFirstCall(t jobTest) {
	t.submit("early", newScriptSpec(`step=$(cat step 2>/dev/null || echo 0)
		while test $step -lt 2; do
			step=$((step + 1)); echo $step > step
			if test $UMBRA_EPOCH = 1; then echo rendering; sleep 600; fi
			echo | umbra job commit-output --name frame-$step -
		done`))
	t.moveFrom(t.waitForLog("early", "rendering"), "early")
	outputs, err := t.cluster.Tenant.ListOutputs(t.Context(), "", "early")
	if err != nil || len(outputs) != 2 {
		t.Errorf("outputs = %v, error = %v, expected both frames", outputs, err)
	}
}

// moveFrom drains cell until the task has succeeded elsewhere.
func (t jobTest) moveFrom(cell, requestID string) {
	_, err := t.cluster.RunCommand(t, "cell", "drain", cell)
	require.NoError(t, err)
	t.waitForState(requestID, umbrav1.TaskState_TASK_STATE_SUCCEEDED)
	_, err = t.cluster.RunCommand(t, "cell", "restore", cell)
	require.NoError(t, err)
}

func testAgentRestart(t jobTest) {
	t.submit("restart", newScriptSpec(`if test -e state; then echo resumed $UMBRA_EPOCH; exit; fi
		touch state; echo first; umbra job checkpoint; echo checkpointed >&2; sleep 600`))
	var followed string
	var following sync.WaitGroup
	following.Go(func() { followed = t.readLogs("restart", true) })
	agent := t.cluster.FindProcess(t.waitForLog("restart", "checkpointed"))
	agent.Kill()
	require.NoError(t, agent.Start(t.Context()))
	task := t.waitForState("restart", umbrav1.TaskState_TASK_STATE_SUCCEEDED)
	following.Wait()
	expected := fmt.Sprintf("first\ncheckpointed\nresumed %d\n", task.Epoch)
	if stored := t.readLogs("restart", false); stored != expected || followed != expected {
		t.Errorf("stored logs = %q, followed logs = %q, expected %q", stored, followed, expected)
	}
}

func testUploadFailover(t jobTest) {
	content, path := make([]byte, 3*client.MaxUploadPartBytes), filepath.Join(t.TempDir(), "artifact")
	_, _ = rand.NewChaCha8([32]byte{1}).Read(content)
	var killing sync.Once
	artifact, err := t.cluster.Tenant.UploadArtifact(t.Context(), "", "failover", bytes.NewReader(content), int64(len(content)), func(doneBytes, _ int64) {
		if doneBytes == 0 {
			return
		}
		killing.Do(func() {
			t.cluster.FindProcess("server-0").Kill()
			for _, process := range t.cluster.Processes {
				if staged, _ := filepath.Glob(filepath.Join(process.DataDirectory, "cells/*/store/*/upload")); len(staged) > 0 {
					process.Kill()
					return
				}
			}
			t.Error("no cell has staged the first part")
		})
	})
	if err != nil || len(artifact.Holders) != 3 {
		t.Fatalf("artifact = %v, error = %v", artifact, err)
	}
	_, err = t.cluster.Tenant.DownloadArtifact(t.Context(), "", "failover", path, nil)
	require.NoError(t, err)
	t.requireFile(path, content)
}

// At 7.5 W a core, 1.5 W pay for 1 s of CPU time in 5 s.
func testCoreLimit(t jobTest) {
	spec := newScriptSpec(`start=$(date +%s%N)
		for loop in 1 2 3 4; do
			while read -r nanoseconds rest < /proc/self/schedstat && [ $nanoseconds -lt 250000000 ]; do :; done &
		done
		wait; echo $((($(date +%s%N) - start) / 1000000))`)
	spec.PowerWatts = 1.5
	t.submit("busy", spec)
	t.waitForState("busy", umbrav1.TaskState_TASK_STATE_SUCCEEDED)
	var milliseconds int
	if _, err := fmt.Sscan(t.readLogs("busy", false), &milliseconds); err != nil || milliseconds < 4000 {
		t.Errorf("1 s of CPU time took %d ms (error %v), expected about 5000", milliseconds, err)
	}
}
