package sandbox

import (
	"fmt"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// It does not exhaust the budget, which would shrink the pipes of other tests.
func TestJobsHaveSeparateBudgetsForPipes(t *testing.T) {
	t.Parallel()
	var userIDs [2]string
	for index := range userIDs {
		p := startUntilReady(t, "print('ready'); time.sleep(600)")
		userIDs[index] = findStatusField(readText(getProcDirectory(p.findCommandID())+"/status"), "Uid")
	}

	var violation error
	if userIDs[0] == userIDs[1] {
		violation = fmt.Errorf("both jobs have the user IDs %s, by which the kernel counts fs.pipe-user-pages-soft", userIDs[0])
	}
	require.ExpectedFailure(t, "jobs-share-pipe-budget", violation)
}

func TestFootprintCoversTheMemoryOfASave(t *testing.T) {
	const memoryBytes = 1 << 30
	spec := &ledgerpb.Spec{Exec: &umbrav1.ExecJob{}, CheckpointMode: umbrav1.CheckpointMode_CHECKPOINT_MODE_PROCESS, MemoryBytes: memoryBytes}

	reservedBytes := ledger.GetInstanceFootprint(spec).Get(timeline.Memory)

	var violation error
	if limitBytes := (Spec{MemoryBytes: memoryBytes, Engine: &Engine{}}).computeKernelMemoryLimit(true); limitBytes > reservedBytes {
		violation = fmt.Errorf("a save may take %d bytes, expected at most the reserved %d", limitBytes, reservedBytes)
	}
	require.ExpectedFailure(t, "save-memory-unreserved", violation)
}
