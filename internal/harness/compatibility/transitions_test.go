package compatibility

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

// resumingScript saves once, logs its stop signal without answering it, and finishes only after a resume.
const resumingScript = `
[ -e saved ] && exec echo resumed
trap 'echo signalled' TERM
touch saved && umbra job checkpoint
while :; do sleep 0.2; done`

// limitMemory restarts the agents with 1 GB of memory, whatever the host has.
func (c storedCluster) limitMemory() {
	for _, process := range c.Processes {
		if process.Role == devcluster.RoleAgent {
			process.Stop()
			process.Argv = append(process.Argv, "--memory", "1GB")
			c.require(process.Start(c.t.Context()))
		}
	}
}

func (c storedCluster) submitProgram(requestID, script string, flags ...string) {
	arguments := []string{"task", "submit", "--tenant", clustertest.TenantName, "--id", requestID, "--power", "10W", "--deadline", "2100-01-01T00:00:00Z"}
	c.run(append(append(arguments, flags...), "--checkpoints", "explicit", "--", "sh", "-c", script)...)
}

func (c storedCluster) readLogs(requestID string) string {
	return c.run("task", "logs", requestID, "--tenant", clustertest.TenantName)
}

// TestRecordTransitions stores an eviction, a move and an overrun that are in progress.
func TestRecordTransitions(t *testing.T) {
	if *release == "" {
		t.Skip("pass -record RELEASE to add a release's data")
	}
	c := startCluster(t)
	c.limitMemory()
	require.WaitUntil(t, "the cells have registered their memory", func() bool {
		spec := newSpec(time.Minute)
		spec.MemoryBytes = 2e9
		plan, err := c.Tenant.Tasks.PlanTask(t.Context(), &umbrav1.PlanTaskRequest{Spec: spec})
		return err == nil && plan.Decision.Outcome == umbrav1.Outcome_OUTCOME_REJECTED
	})
	c.run("cluster", "policy", "--task-retention", "3650d", "--object-retention", "3650d")
	signalFlags := []string{"--duration", "2h", "--stop-signal", "TERM", "--stop-grace-period", "2m"}
	c.submitProgram("evicted", resumingScript, append(signalFlags, "--platform", "p0", "--memory", "700MB", "--priority", "batch")...)
	c.submitProgram("moving", resumingScript, append(signalFlags, "--cell", "p1-c0", "--memory", "100MB")...)
	c.submitProgram("overrunning", resumingScript, "--duration", "1s", "--platform", "p2", "--memory", "100MB")
	require.WaitUntil(t, "every job has a checkpoint, and one overruns", func() bool {
		overrunning := c.getTask("overrunning")
		return c.getTask("evicted").Checkpoint != nil && c.getTask("moving").Checkpoint != nil &&
			overrunning.Checkpoint != nil && time.Since(overrunning.StartedAt.AsTime()) > 5*time.Second
	})
	c.submitProgram("evicting", "true", "--duration", "1m", "--platform", "p0", "--memory", "700MB", "--priority", "critical", "--deadline", "4m")
	c.run("cell", "drain", "p1-c0")
	require.WaitUntil(t, "two jobs have their stop signal", func() bool {
		return strings.Contains(c.readLogs("evicted"), "signalled") && strings.Contains(c.readLogs("moving"), "signalled")
	})
	t.Log(c.run("task", "list", "--tenant", clustertest.TenantName))
	c.recordData(t.TempDir(), filepath.Join("testdata", "transitions", *release+".zip"))
}

func TestEvictionMoveAndOverrunOfEveryReleaseFinish(t *testing.T) {
	paths := require.Value(filepath.Glob("testdata/transitions/*.zip"))
	if len(paths) == 0 {
		t.Fatal("found no archive, expected at least one release")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			c.limitMemory()
			c.run("backup", "verify", filepath.Join(c.openRecording(path), "ledger.backup"))

			require.WaitUntil(t, "the evicting task, whose deadline has passed, is rejected", func() bool {
				return c.getTask("evicting").State == umbrav1.TaskState_TASK_STATE_REJECTED
			})
			for _, requestID := range []string{"evicted", "moving", "overrunning"} {
				require.WaitUntil(t, requestID+" succeeds", func() bool { return c.getTask(requestID).State == umbrav1.TaskState_TASK_STATE_SUCCEEDED })
				if logs := c.readLogs(requestID); !strings.Contains(logs, "resumed") {
					t.Errorf("logs of %s = %q, expected it to resume from its checkpoint", requestID, logs)
				}
			}
		})
	}
}
