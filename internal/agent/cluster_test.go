package agent_test

import (
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/driver/exec"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
	"github.com/kobalt-orbital/umbra/internal/history"
)

func chooseFreeAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	return listener.Addr().String()
}

func corruptPacks(t *testing.T, storeDirectory string) {
	paths, err := filepath.Glob(filepath.Join(storeDirectory, "*", "*.pack"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		content[20] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
}

// startClusterWithResult returns three cells that each hold the result of the task "job".
func startClusterWithResult(t *testing.T) *clustertest.Cluster {
	cluster := clustertest.Start(t, devcluster.NewShape(3, 1))
	_, err := cluster.Tenant.Submit(t.Context(), "job", &umbrav1.TaskSpec{
		PowerWatts: 10, Duration: durationpb.New(100 * time.Millisecond), Deadline: timestamppb.New(time.Now().Add(time.Hour)),
		StateBytes: 1 << 16, Driver: &umbrav1.TaskSpec_Synthetic{Synthetic: &umbrav1.SyntheticJob{}},
	})
	require.NoError(t, err)
	_, err = cluster.Tenant.Wait(t.Context(), "", "job", nil)
	require.NoError(t, err)
	return cluster
}

func TestResultWithoutAnyCopyIsReportedAsLost(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithResult(t)
	cells := []string{"p0-c0", "p1-c0", "p2-c0"}
	for _, cell := range cells {
		cluster.FindProcess(cell).Kill()
	}
	for _, cell := range cells {
		require.NoError(t, os.RemoveAll(cluster.FindProcess(cell).DataDirectory))
		require.NoError(t, cluster.FindProcess(cell).Start(t.Context()))
	}
	require.WaitUntil(t, "listing the outputs gives data_loss", func() bool {
		_, err := cluster.Tenant.ListOutputs(t.Context(), "", "job")
		return status.Code(err) == codes.DataLoss
	})
}

func TestRestartedAgentRepairsCorruptCopyAndDeletesUnlistedData(t *testing.T) {
	t.Parallel()
	process := startClusterWithResult(t).FindProcess("p1-c0")
	process.Kill()
	storeDirectory := filepath.Join(process.DataDirectory, "cells", "p1-c0", "store")
	listed, err := checkpoint.NewStore(storeDirectory).ListObjects()
	if require.NoError(t, err); len(listed) != 1 {
		t.Fatalf("stored objects = %v, expected the job's result", listed)
	}
	isIntact := func() bool { return checkpoint.NewStore(storeDirectory).Scrub(t.Context(), listed[0]) == nil }
	if corruptPacks(t, storeDirectory); isIntact() {
		t.Fatal("the copy is intact after its packs were changed")
	}
	require.NoError(t, os.Mkdir(filepath.Join(storeDirectory, "999999"), 0o700))
	metricsAddress := chooseFreeAddress(t)
	process.Argv = append(process.Argv, "--scrub-interval", "500ms", "--metrics-listen", metricsAddress)
	require.NoError(t, process.Start(t.Context()))

	require.WaitUntil(t, "the copy is repaired, and nothing else is stored", func() bool {
		ids, _ := checkpoint.NewStore(storeDirectory).ListObjects()
		return slices.Equal(ids, listed) && isIntact()
	})
	require.WaitUntil(t, "the metrics count a fetch", func() bool {
		response, err := http.Get("http://" + metricsAddress + "/metrics")
		require.NoError(t, err)
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return strings.Contains(string(text), `umbra_agent_operation_duration_seconds_count{operation="fetch",status="ok"}`)
	})
}

func TestProgramsStopWithoutSensorAndResumeOnlyWithIt(t *testing.T) {
	t.Parallel()
	_, sandboxErr := exec.New(exec.Config{})
	sandboxtest.SkipIfUnavailable(t, sandboxErr)
	cluster := clustertest.Start(t, devcluster.NewShape(2, 1))
	platforms := [...]string{"p0", "p1"}
	for _, platform := range platforms {
		_, err := cluster.Tenant.Submit(t.Context(), platform, &umbrav1.TaskSpec{
			PowerWatts: 10, Duration: durationpb.New(10 * time.Minute), Deadline: timestamppb.New(time.Now().Add(time.Hour)), Platforms: []string{platform},
			Driver: &umbrav1.TaskSpec_Exec{Exec: &umbrav1.ExecJob{Command: []string{"sh", "-c", "while sleep 0.01; do echo >> steps.$UMBRA_EPOCH; done"}}},
		})
		require.NoError(t, err)
	}
	countSteps := func() (stepCounts [len(platforms)]int) {
		for index, platform := range platforms {
			paths, _ := filepath.Glob(filepath.Join(cluster.FindProcess(platform+"-c0").DataDirectory, "cells/*/jobs/*/state/steps.1"))
			for _, path := range paths {
				content, _ := os.ReadFile(path)
				stepCounts[index] = len(content)
			}
		}
		return stepCounts
	}
	waitForSteps := func(previous [len(platforms)]int) {
		require.WaitUntil(t, "the first instance of each job runs", func() bool {
			stepCounts := countSteps()
			return stepCounts[0] > previous[0] && stepCounts[1] > previous[1]
		})
	}
	waitForSteps(countSteps())

	simulator, pausedAgent := cluster.FindProcess("simulator"), cluster.FindProcess("p1-c0")
	pausedAgent.SendSignal(syscall.SIGSTOP)
	simulator.SendSignal(syscall.SIGSTOP)
	time.Sleep(history.GracePeriod)
	expected := countSteps()
	pausedAgent.SendSignal(syscall.SIGCONT)
	time.Sleep(time.Second)
	actual := countSteps()
	simulator.SendSignal(syscall.SIGCONT)

	if actual != expected {
		t.Errorf("step counts under the running and the paused agent = %v, expected them to stay at %v", actual, expected)
	}
	waitForSteps(actual)
}
