package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/cmd/umbra/internal/taskfile"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

type failingWriter struct{ err error }

func (w failingWriter) Write([]byte) (int, error) { return 0, w.err }

func TestRunBehavesLikeLocalCommand(t *testing.T) {
	sandboxtest.SkipIfUnavailable(t, sandbox.Probe(false, nil))
	t.Setenv("UMBRA_CONFIG", clustertest.Start(t, devcluster.NewShape(1, 1)).ConfigPath)
	t.Setenv("UMBRA_TOKEN", "")
	t.Setenv("UMBRA_TENANT", "example")
	binary := clustertest.BuildBinary(t)

	t.Run("streams and exit status", func(t *testing.T) {
		result := executeCommand(t, "", "run", "--", "sh", "-c", "echo result; echo warning >&2; exit 42")
		if result.exitCode != 42 || result.stdout != "result\n" || !strings.HasPrefix(result.stderr, "warning\n") {
			t.Errorf("result = %+v, expected the job's streams and exit status 42", result)
		}
		for _, exitCode := range []int{exitUsage, exitInterrupted} {
			result := executeCommand(t, "", "run", "--", "sh", "-c", fmt.Sprint("exit ", exitCode))
			if result.exitCode != exitCode || !strings.Contains(result.stderr, "FAILED") || strings.Contains(result.stderr, "--help") {
				t.Errorf("result = %+v, expected only the failure of the task, and exit status %d", result, exitCode)
			}
		}
		expectCommand(t, "run --power 1MW -- true", exitTaskFailed, "too large")
	})
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGHUP} {
		t.Run(unix.SignalName(signal)+" cancels", func(t *testing.T) {
			id := unix.SignalName(signal)
			command := exec.CommandContext(t.Context(), "env", "--default-signal", binary, "run", "--id", id, "--", "sh", "-c", "echo started; sleep 3000")
			stdout := bufio.NewReader(require.Value(command.StdoutPipe()))
			require.NoError(t, command.Start())
			require.Value(stdout.ReadString('\n'))
			expectCommand(t, "run --id "+id+" -- true", exitFailure, "another spec")
			expectCommand(t, "task get "+id, 0, "RUNNING")

			require.NoError(t, command.Process.Signal(signal))

			if err := command.Wait(); command.ProcessState.ExitCode() != exitInterrupted {
				t.Errorf("Wait error = %v, expected exit status %d", err, exitInterrupted)
			}
			expectCommand(t, "task get "+id, 0, "CANCELLED")
		})
	}
	t.Run("closed pipe cancels", func(t *testing.T) {
		pipeline := binary + " run --id piped -- sh -c 'while echo line; do sleep 0.1; done' | head -1"

		require.NoError(t, exec.CommandContext(t.Context(), "sh", "-c", pipeline).Run())

		expectCommand(t, "task get piped", 0, "CANCELLED")
	})
	t.Run("signal cancels while the pipe is full", func(t *testing.T) {
		ctx, interrupt := context.WithCancel(t.Context())
		reader, stdout := io.Pipe()
		defer reader.Close()
		go func() {
			_, _ = reader.Read(make([]byte, 1)) // The rest of the write stays blocked.
			interrupt()
		}()

		exitCode := runCommand(ctx, []string{"run", "--id", "blocked", "--", "sh", "-c", "echo started; sleep 3000"}, nil, stdout, stdout)

		if exitCode != exitInterrupted {
			t.Errorf("exit code = %d, expected %d", exitCode, exitInterrupted)
		}
		expectCommand(t, "task get blocked", 0, "CANCELLED")
	})
	t.Run("SIGPIPE of a socket does not cancel", func(t *testing.T) {
		command := exec.CommandContext(t.Context(), binary, "run", "--", "sh", "-c", "echo started; sleep 2")
		stdout := bufio.NewReader(require.Value(command.StdoutPipe()))
		require.NoError(t, command.Start())
		require.Value(stdout.ReadString('\n'))

		require.NoError(t, command.Process.Signal(syscall.SIGPIPE))

		require.NoError(t, command.Wait())
	})
	t.Run("other failure neither cancels nor invites a second run", func(t *testing.T) {
		for flags, expectedCode := range map[string]int{"--id outage": exitUnavailable, "--group unnamed": exitFailure} {
			var stderr strings.Builder
			// This error ends the stream of logs at once, with the exit code of an outage.
			stdout := failingWriter{context.DeadlineExceeded}

			exitCode := runCommand(t.Context(), append(strings.Fields("run "+flags+" -- sh -c"), "echo started; sleep 3000"), nil, stdout, &stderr)

			if exitCode != expectedCode || !strings.Contains(stderr.String(), "was not cancelled") {
				t.Errorf("%s: exit code = %d with stderr %q, expected %d", flags, exitCode, stderr.String(), expectedCode)
			}
		}
		expectCommand(t, "task get outage", 0, "RUNNING")
		expectCommand(t, "task list --group unnamed", 0, "RUNNING")
	})
	t.Run("truncated standard output fails", func(t *testing.T) {
		arguments := []string{"run", "--id", "verbose", "--", "head", "-c", "20000000", "/dev/zero"}
		executeCommand(t, "", arguments...)

		// The job has finished, so its cells keep only the end of its log.
		result := executeCommand(t, "", arguments...)

		if result.exitCode != exitFailure || !strings.Contains(result.stderr, "standard output are missing") {
			t.Errorf("exit code = %d with stderr %q, expected a failure", result.exitCode, result.stderr)
		}
	})
	t.Run("unchanged output is new", func(t *testing.T) {
		t.Chdir(t.TempDir())
		oldTime := time.Now().Add(-time.Hour)
		require.NoError(t, os.WriteFile("result", nil, 0o600))
		require.NoError(t, os.Chtimes("result", oldTime, oldTime))

		expectCommand(t, "run --output result -- touch result", 0, "")

		if modTime := require.Value(os.Stat("result")).ModTime(); !modTime.After(oldTime) {
			t.Errorf("modification time = %v, expected that of the download", modTime)
		}
	})
	t.Run("output behind an escaping symlink is refused before the job runs", func(t *testing.T) {
		t.Chdir(t.TempDir())
		require.NoError(t, errors.Join(os.Symlink(t.TempDir(), "build"), os.Mkdir("local", 0o700), os.Symlink("local", "inside")))

		for _, output := range []string{"build/x", "build", "build/*/x"} {
			expectCommand(t, "run --id escaping --output "+output+" -- true", exitUsage, "symlink")
		}
		if result := executeCommand(t, "", "run", "--id", "escaping", "--output", "inside/x", "--", "sh", "-c", "mkdir inside; touch inside/x"); result.exitCode != 0 {
			t.Errorf("result = %+v, expected a success", result)
		}
	})
	t.Run("tenant defaults", func(t *testing.T) {
		getSpec := func(id string, flags ...string) *umbrav1.TaskSpec {
			expectCommand(t, fmt.Sprintf("run --id %s %s -- true", id, strings.Join(flags, " ")), 0, "")
			task := &umbrav1.Task{}
			require.NoError(t, protojson.Unmarshal([]byte(executeCommand(t, "", "task", "get", id, "--json").stdout), task))
			return task.Spec
		}
		expectSpec := func(spec *umbrav1.TaskSpec, expected string) {
			t.Helper()
			if actual := fmt.Sprint(spec.PowerWatts, spec.Duration.AsDuration(), spec.MemoryBytes, spec.StateBytes); actual != expected {
				t.Errorf("power, duration, memory and state = %s, expected %s", actual, expected)
			}
		}
		expectCommand(t, "tenant defaults --power 250W --duration 30m --image missing-image", 0, "250W")
		expectCommand(t, "run -- true", exitUsage, "missing-image")
		expectCommand(t, "tenant defaults --memory 500MB --state 20MB --image=", 0, "250W")

		expectSpec(getSpec("defaulted"), "250 30m0s 500000000 20000000")
		expectSpec(getSpec("overridden", "--power 60W --state 1MB"), "60 30m0s 500000000 1000000")
		expectSpec(getSpec("limited", "--max-duration 1m"), "250 1m0s 500000000 20000000")
		expectSpec(getSpec("loosely-limited", "--max-duration 20h"), "250 30m0s 500000000 20000000")

		expectCommand(t, "tenant defaults --power 0 --duration 0s --memory 0 --state 0", 0, "")
		expectSpec(getSpec("cleared"), fmt.Sprint("100 10m0s ", 1<<30, 64<<20))
	})
	t.Run("make", func(t *testing.T) {
		makefile := require.Value(filepath.Abs("../../examples/make/Makefile"))
		t.Chdir(t.TempDir())
		t.Setenv("PATH", filepath.Dir(binary)+":"+os.Getenv("PATH"))
		for name, content := range map[string]string{"a.txt": "one two", "b.txt": "one two", "c.txt": "x y z"} {
			require.NoError(t, os.WriteFile(name, []byte(content), 0o600))
		}
		_, err := exec.LookPath("make")
		sandboxtest.SkipIfUnavailable(t, err)

		output, err := exec.CommandContext(t.Context(), "make", "-j3", "-f", makefile).CombinedOutput()

		if total, _ := os.ReadFile("total"); err != nil || string(total) != "7\n" {
			t.Errorf("total = %q with error %v, expected 7; output: %s", total, err, output)
		}
	})
}

func TestRunCancelsATaskWhoseSubmissionWasInTransitAtTheSignal(t *testing.T) {
	config := require.Value(client.LoadConfig(clustertest.Start(t, devcluster.NewShape(1, 1)).ConfigPath))
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	delivered := make(chan struct{})
	// The server gets the submission 300 ms after the signal, whether or not its caller still waits.
	delaySubmission := func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if !strings.Contains(method, "Submit") {
			return invoke(ctx, method, request, reply, conn, options...)
		}
		interrupt()
		result := make(chan error, 1)
		time.AfterFunc(300*time.Millisecond, func() {
			err := invoke(context.WithoutCancel(ctx), method, request, reply, conn, options...)
			if result <- err; err == nil {
				close(delivered)
			}
		})
		select {
		case err := <-result:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	cluster := &connection{config: config, token: config.OperatorToken, tenant: "example"}
	cluster.Client = require.Value(client.New(config, client.Options{Token: cluster.token, DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(delaySubmission)}}))
	defer cluster.Close()
	request := &taskfile.Task{RequestID: "late", Spec: &umbrav1.TaskSpec{Driver: &umbrav1.TaskSpec_Synthetic{Synthetic: &umbrav1.SyntheticJob{}}}}
	request.Spec.PowerWatts, request.Spec.Duration, request.Spec.Deadline = 10, durationpb.New(time.Hour), timestamppb.New(time.Now().Add(24*time.Hour))
	command := &cobra.Command{}
	command.SetContext(ctx)

	err := runTask(command, cluster, request)

	<-delivered
	task := require.Value(cluster.Tasks.GetTask(t.Context(), &umbrav1.GetTaskRequest{Tenant: "example", RequestId: "late"})).Task
	if !errors.Is(err, context.Canceled) || task.State != umbrav1.TaskState_TASK_STATE_CANCELLED {
		t.Errorf("error = %v, state = %s, expected a cancellation", err, task.State)
	}
}
