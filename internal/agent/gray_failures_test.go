package agent_test

import (
	"fmt"
	"os"
	osexec "os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/exec"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/fault"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

const victim = "p0-c0"

type faultyCluster struct {
	*clustertest.Cluster
	t *testing.T
}

func startFaultyCluster(t *testing.T, shape devcluster.Shape) faultyCluster {
	t.Parallel()
	if _, err := exec.New(exec.Config{}); err != nil {
		sandboxtest.SkipIfUnavailable(t, err)
	}
	return faultyCluster{clustertest.Start(t, shape), t}
}

func (c faultyCluster) submitScript(requestID, script string, edit func(*umbrav1.TaskSpec)) {
	spec := &umbrav1.TaskSpec{
		PowerWatts: 10, Duration: durationpb.New(2 * time.Second), Deadline: timestamppb.New(time.Now().Add(time.Minute)),
		Driver: &umbrav1.TaskSpec_Exec{Exec: &umbrav1.ExecJob{Command: []string{"sh", "-c", script}}},
	}
	edit(spec)
	_, err := c.Tenant.Submit(c.t.Context(), requestID, spec)
	require.NoError(c.t, err)
}

func (c faultyCluster) waitForTask(requestID string, expected umbrav1.TaskState) *umbrav1.Task {
	c.t.Helper()
	task, err := c.Tenant.Wait(c.t.Context(), "", requestID, nil)
	if require.NoError(c.t, err); task.State != expected {
		c.t.Fatalf("task = %v, expected %v", task, expected)
	}
	return task
}

// runPrograms runs count short programs. Every fifth prefers the victim.
func (c faultyCluster) runPrograms(prefix string, count int) {
	c.t.Helper()
	for index := range count {
		c.submitScript(fmt.Sprint(prefix, index), "sleep 1; echo done", func(spec *umbrav1.TaskSpec) {
			if index%5 == 0 {
				spec.Cells = []string{victim}
			}
		})
	}
	for index := range count {
		c.waitForTask(fmt.Sprint(prefix, index), umbrav1.TaskState_TASK_STATE_SUCCEEDED)
	}
}

func (c faultyCluster) waitForVictim(description string, condition func(*umbrav1.Cell) bool) {
	c.t.Helper()
	require.WaitUntil(c.t, description, func() bool {
		response, err := c.Operator.Fleet.GetCell(c.t.Context(), &umbrav1.GetCellRequest{Cell: victim})
		return err == nil && condition(response.Cell)
	})
}

func (c faultyCluster) waitForOutput(expected string, arguments ...string) {
	c.t.Helper()
	require.WaitUntil(c.t, fmt.Sprintf("umbra %s prints %q", arguments, expected), func() bool {
		output, _ := c.RunCommand(c.t, arguments...)
		return strings.Contains(output, expected)
	})
}

func (c faultyCluster) setFault(state fault.State, names ...string) {
	for _, name := range names {
		require.NoError(c.t, c.FindProcess(name).GetController().SetState(c.t.Context(), state))
	}
}

func isReady(cell *umbrav1.Cell) bool { return cell.State == umbrav1.CellState_CELL_STATE_READY }

func TestCellWithBlockedSyncIsQuarantined(t *testing.T) {
	c := startFaultyCluster(t, devcluster.NewShape(2, 3))
	c.runPrograms("before-", 6)
	c.setFault(fault.State{SyncDelay: time.Hour}, victim)
	startedAt := time.Now()
	c.runPrograms("during-", 30)
	t.Logf("30 programs succeeded after %v", time.Since(startedAt))
	c.waitForOutput("QUARANTINED", "cell", "list")
	c.waitForOutput("has not completed a sync", "cell", "get", victim)

	_, err := c.Operator.Fleet.DrainCell(t.Context(), &umbrav1.DrainCellRequest{Cell: victim})
	require.NoError(t, err)
	c.waitForVictim("the drain has ended", func(cell *umbrav1.Cell) bool { return cell.JobCount+cell.CopyCount == 0 })
	_, err = c.Operator.Fleet.RestoreCell(t.Context(), &umbrav1.RestoreCellRequest{Cell: victim})
	require.NoError(t, err)

	c.setFault(fault.State{}, victim)
	c.waitForVictim("the cell has returned", isReady)
	c.runPrograms("after-", 1)
	if task := c.waitForTask("after-0", umbrav1.TaskState_TASK_STATE_SUCCEEDED); task.Cell != victim {
		t.Errorf("cell of a later task = %s, expected %s", task.Cell, victim)
	}
}

func TestFailureWithStateLimitAboveFreeSpaceIsRetriedOnlyTwice(t *testing.T) {
	c := startFaultyCluster(t, devcluster.NewShape(2, 2))
	var disk syscall.Statfs_t
	require.NoError(t, syscall.Statfs(c.FindProcess(victim).DataDirectory, &disk))
	stateBytes := int64(disk.Blocks) * disk.Frsize
	for _, process := range c.Processes {
		if process.Role == devcluster.RoleAgent {
			process.Stop()
			process.Argv = append(process.Argv, "--storage", fmt.Sprint(10*stateBytes))
			require.NoError(t, process.Start(t.Context()))
		}
	}
	c.runPrograms("before-", 8)
	c.submitScript("failing", "echo diagnosis; exit 2", func(spec *umbrav1.TaskSpec) {
		spec.StateBytes, spec.Deadline = stateBytes, timestamppb.New(time.Now().Add(1000*time.Hour))
	})
	c.runPrograms("during-", 8)
	// Each restart ends one epoch and begins another.
	if task := c.waitForTask("failing", umbrav1.TaskState_TASK_STATE_FAILED); task.GetExitCode() != 2 || task.Epoch != 5 {
		t.Errorf("task = %v, expected exit_code=2 and epoch=5", task)
	}
	c.waitForOutput("diagnosis", "task", "logs", "--tenant", clustertest.TenantName, "failing")
}

func TestSecondAgentIsRefusedUntilFirstDies(t *testing.T) {
	c := startFaultyCluster(t, devcluster.NewShape(2, 2))
	c.submitScript("long", "sleep 6", func(spec *umbrav1.TaskSpec) {
		spec.Cells, spec.Duration = []string{victim}, durationpb.New(10*time.Second)
	})
	first, directory := c.FindProcess(victim), t.TempDir()
	argv := slices.Clone(first.Argv)
	credentialsIndex := slices.Index(argv, "--credentials-dir") + 1
	require.NoError(t, os.CopyFS(filepath.Join(directory, "--credentials-dir"), os.DirFS(argv[credentialsIndex])))
	for _, flag := range []string{"--credentials-dir", "--data-dir", "--fault-socket"} {
		argv[slices.Index(argv, flag)+1] = filepath.Join(directory, flag)
	}
	second := osexec.CommandContext(t.Context(), argv[0], argv[1:]...)
	require.NoError(t, second.Start())
	t.Cleanup(func() { _ = second.Wait() })

	c.waitForOutput("duplicate agent: address=", "cell", "list")
	if task := c.waitForTask("long", umbrav1.TaskState_TASK_STATE_SUCCEEDED); task.Epoch != 1 {
		t.Errorf("epoch = %d, expected 1", task.Epoch)
	}
	c.runPrograms("during-", 5)
	c.waitForVictim("the first agent keeps the cell", func(cell *umbrav1.Cell) bool { return cell.Incarnation == 1 && isReady(cell) })

	first.Kill()
	c.waitForVictim("the second agent has the cell", func(cell *umbrav1.Cell) bool {
		return cell.Incarnation == 2 && cell.DuplicateAgent == "" && isReady(cell) && !cell.SensorLost
	})
	c.runPrograms("after-", 5)
}

func TestClusterRecoversFromStepOfAllClocks(t *testing.T) {
	c := startFaultyCluster(t, devcluster.NewShape(2, 2))
	servers := []string{"server-0", "server-1", "server-2"}
	// probeLedgerTime returns, after a second, how far ledger time is ahead.
	probeLedgerTime := func(requestID string) time.Duration {
		time.Sleep(time.Second)
		task, err := c.Tenant.Submit(t.Context(), requestID, &umbrav1.TaskSpec{
			PowerWatts: 1, Duration: durationpb.New(time.Second), Deadline: timestamppb.New(time.Now().Add(time.Hour)),
			Driver: &umbrav1.TaskSpec_Synthetic{Synthetic: &umbrav1.SyntheticJob{}},
		})
		require.NoError(t, err)
		return time.Until(task.Decision.DecidedAt.AsTime())
	}
	c.submitScript("spanning", "sleep 8", func(spec *umbrav1.TaskSpec) { spec.Duration = durationpb.New(10 * time.Second) })
	c.setFault(fault.State{ClockOffset: time.Hour}, servers...)
	c.waitForOutput("clock has stepped by +3600 s", "cluster", "status")
	// The cells' clocks hold the step back for longer than the 15 s for which the servers alone would.
	for index, end := 0, time.Now().Add(18*time.Second); time.Now().Before(end); index++ {
		if probeLedgerTime(fmt.Sprint("held-", index)) > time.Minute {
			t.Fatal("the ledger has followed a step that every cell contradicts")
		}
	}
	c.setFault(fault.State{}, servers...)
	c.waitForTask("spanning", umbrav1.TaskState_TASK_STATE_SUCCEEDED)

	// A step that lasts, and that the cells share, reaches the ledger.
	cells := []string{"p0-c0", "p0-c1", "p1-c0", "p1-c1"}
	c.setFault(fault.State{ClockOffset: 2 * time.Minute}, append(cells, servers...)...)
	for index, hasStep := 0, false; !hasStep; index++ {
		hasStep = probeLedgerTime(fmt.Sprint("probe-", index)) > time.Minute
	}
	for _, name := range servers {
		c.FindProcess(name).Kill()
	}
	for _, name := range servers {
		require.NoError(t, c.FindProcess(name).Start(t.Context()))
	}
	c.runPrograms("after-", 5)
	c.FindProcess(victim).Kill()
	c.waitForVictim("the dead cell is lost", func(cell *umbrav1.Cell) bool { return cell.State == umbrav1.CellState_CELL_STATE_LOST })
}
