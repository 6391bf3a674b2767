package exec

import (
	"context"
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// newUnstartedJob returns a job whose host is itself.
func newUnstartedJob(t *testing.T, mode umbrav1.CheckpointMode, script string) *testJob {
	j := &testJob{t: t, exits: make(chan driver.Exit, 1)}
	spec := &ledgerpb.Spec{StateBytes: 1 << 20, MemoryBytes: 1 << 30, CheckpointMode: mode, Exec: &umbrav1.ExecJob{Command: []string{"sh", "-c", script}}}
	j.Job = driver.Job{
		Task: &ledgerpb.Task{Spec: spec, Epoch: 3}, Host: j,
		StateDirectory: t.TempDir(), ResultDirectory: t.TempDir(), InputDirectory: t.TempDir(), ScratchDirectory: t.TempDir(),
	}
	return j
}

func TestStartCanBeRepeatedAfterEveryShortageOfDescriptors(t *testing.T) {
	d, err := New(Config{})
	sandboxtest.SkipIfUnavailable(t, err)
	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	for descriptorLimit := uint64(0); ; descriptorLimit++ {
		j := newUnstartedJob(t, umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT, "echo started")
		require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptorLimit, Max: limit.Max}))
		j.Instance, err = d.Start(t.Context(), j.Job)
		require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
		if err == nil {
			j.Stop()
			return
		}
		if !driver.IsExhaustion(err) {
			t.Fatalf("limit %d: error = %v, expected one after which the agent tries again", descriptorLimit, err)
		}
		j.Instance, err = d.Start(t.Context(), j.Job)
		require.NoError(t, err)
		j.SetPowerShare(1)
		if j.requireSuccess(); j.readLog("stdout") != "started\n" {
			t.Errorf("limit %d: stdout = %q", descriptorLimit, j.readLog("stdout"))
		}
		j.Stop()
	}
}

// removedHost is the host of an instance that its agent has removed, and has yet to stop.
type removedHost struct {
	*testJob
	called chan struct{}
}

func (h removedHost) RequestCheckpoint(context.Context) error {
	close(h.called)
	return errors.New("the instance has stopped")
}

func TestJobNeverSeesTheFailureOfItsCallDuringAStop(t *testing.T) {
	d, err := New(Config{})
	sandboxtest.SkipIfUnavailable(t, err)
	for _, mode := range []umbrav1.CheckpointMode{umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT, umbrav1.CheckpointMode_CHECKPOINT_MODE_AUTOMATIC} {
		j := newUnstartedJob(t, mode, "umbra checkpoint; echo > continued")
		host := removedHost{j, make(chan struct{})}
		j.Host = host
		j.Instance, err = d.Start(t.Context(), j.Job)
		require.NoError(t, err)
		j.SetPowerShare(1)
		<-host.called
		require.WaitUntil(t, "the job has ended", func() bool { _, hasEnded := j.Instance.(driver.Metered).GetUsage(); return hasEnded })
		time.Sleep(20 * time.Millisecond)
		j.Stop()
		if _, err := os.Stat(j.StateDirectory + "/continued"); err == nil || len(j.exits) > 0 || j.readLog("stdout") != "" {
			t.Errorf("%s: the job continued, or its end was reported as an exit; stdout = %q", mode, j.readLog("stdout"))
		}
	}
}
