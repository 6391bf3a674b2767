package exec

import (
	"fmt"
	"strings"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestOverheadOfSmallFilesCountsOnlyForNewTasks(t *testing.T) {
	for mode, isCounted := range map[umbrav1.CheckpointMode]bool{
		umbrav1.CheckpointMode_CHECKPOINT_MODE_UNSPECIFIED: false,
		umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT:    true,
	} {
		j := startScript(t, "head -c 600000 /dev/zero | split -a 3 -b 300", func(spec *ledgerpb.Spec) { spec.StateBytes, spec.CheckpointMode = 1_000_000, mode })
		if exit := <-j.exits; strings.Contains(exit.Failure, "state_bytes=1000000") != isCounted || !isCounted && exit.Failure != "" {
			t.Errorf("%s: exit = %+v, expected a violation of state_bytes: %t", mode, exit, isCounted)
		}
	}
}

// Without a delegated cgroup, 0.1.0 did not count socket buffers.
func TestTaskOfFirstReleaseKeepsItsMemoryAccounting(t *testing.T) {
	j := startScript(t, "umbra buffer", func(spec *ledgerpb.Spec) {
		spec.MemoryBytes, spec.CheckpointMode = 32<<20, umbrav1.CheckpointMode_CHECKPOINT_MODE_UNSPECIFIED
	})
	var err error
	if exit := <-j.exits; exit.Failure != "" {
		err = fmt.Errorf("exit = %+v, expected that socket buffers do not count", exit)
	}
	require.ExpectedFailure(t, "accepted-job-exceeds-new-limits", err)
}
