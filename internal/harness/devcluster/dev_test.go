package devcluster_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

// startCommand starts a process that the test's end kills. The channel closes when it has exited.
func startCommand(t *testing.T, argv ...string) (*exec.Cmd, <-chan struct{}) {
	command, exited := exec.Command(argv[0], argv[1:]...), make(chan struct{})
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	go func() { _ = command.Wait(); close(exited) }()
	t.Cleanup(func() { _ = command.Process.Signal(syscall.SIGTERM); <-exited })
	return command, exited
}

func waitForConfig(t *testing.T, directory string) (config *client.Config, tenant *client.Client) {
	require.WaitUntil(t, "cluster.json exists", func() bool {
		config, _ = client.LoadConfig(filepath.Join(directory, devcluster.ConfigFileName))
		return config != nil
	})
	tenant, err := client.New(config, client.Options{Token: config.TenantTokens["example"]})
	require.NoError(t, err)
	t.Cleanup(func() { tenant.Close() })
	return config, tenant
}

func runTask(t *testing.T, tenant *client.Client, requestID string) {
	_, err := tenant.Submit(t.Context(), requestID, &umbrav1.TaskSpec{
		PowerWatts: 100, Duration: durationpb.New(200 * time.Millisecond), Deadline: timestamppb.New(time.Now().Add(time.Hour)),
		Driver: &umbrav1.TaskSpec_Synthetic{Synthetic: &umbrav1.SyntheticJob{}},
	})
	require.NoError(t, err)
	require.WaitUntil(t, requestID+" succeeds", func() bool {
		response, _ := tenant.Tasks.GetTask(t.Context(), &umbrav1.GetTaskRequest{RequestId: requestID})
		return response.GetTask().GetState() == umbrav1.TaskState_TASK_STATE_SUCCEEDED
	})
}

// isRunning is false for a process that has exited, even if nothing has reaped it.
func isRunning(process client.Process) bool {
	_, err := os.Readlink(filepath.Join("/proc", strconv.Itoa(process.PID), "exe"))
	return err == nil
}

func TestDevRestartsFromArgvAndResumes(t *testing.T) {
	t.Parallel()
	binary, directory := clustertest.BuildBinary(t), t.TempDir()
	dev, devExited := startCommand(t, binary, "dev", "--data-dir", directory, "--platforms", "2", "--cells-per-platform", "2", "--servers", "1", "--cells-per-process", "2")
	config, tenant := waitForConfig(t, directory)
	if info, err := os.Stat(filepath.Join(directory, devcluster.ConfigFileName)); err != nil || info.Mode().Perm() != 0o600 || len(config.Processes) != 4 {
		t.Fatalf("cluster.json = %v, %v with %d processes, expected mode 0600 and 4 processes", info, err, len(config.Processes))
	}
	runTask(t, tenant, "first")
	if output, _ := exec.Command(binary, "dev", "--data-dir", directory).CombinedOutput(); !strings.Contains(string(output), "in use") {
		t.Errorf("a second umbra dev printed %q, expected that the directory is in use", output)
	}

	server := config.Processes[0]
	require.NoError(t, syscall.Kill(server.PID, syscall.SIGKILL))
	require.WaitUntil(t, "the server is gone", func() bool { return errors.Is(syscall.Kill(server.PID, 0), syscall.ESRCH) })
	_, serverExited := startCommand(t, server.Argv...)
	runTask(t, tenant, "after-restart")

	require.NoError(t, dev.Process.Signal(syscall.SIGINT))
	<-devExited
	<-serverExited
	if !dev.ProcessState.Success() || slices.ContainsFunc(config.Processes, isRunning) {
		t.Fatalf("umbra dev ended with %s, expected success and no process left", dev.ProcessState)
	}
	if output, _ := exec.Command(binary, "dev", "--data-dir", directory, "--platforms", "3").CombinedOutput(); !strings.Contains(string(output), "created with 2") {
		t.Errorf("another --platforms printed %q, expected a refusal", output)
	}

	dev, _ = startCommand(t, binary, "dev", "--data-dir", directory)
	config, _ = waitForConfig(t, directory)
	runTask(t, tenant, "after-resume")
	_, err := tenant.Tasks.GetTask(t.Context(), &umbrav1.GetTaskRequest{RequestId: "first"})
	require.NoError(t, err)

	require.NoError(t, dev.Process.Kill())
	require.WaitUntil(t, "the processes of a killed umbra dev are gone", func() bool { return !slices.ContainsFunc(config.Processes, isRunning) })
}
