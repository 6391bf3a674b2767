package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestFailureThatAFullDiskLeftInTheStateCostsNoAttempt(t *testing.T) {
	s := newTestShard(t, 2, 2)
	s.submit("job", 100, second, hour, withSmallState)

	// Only the first cell knows of the shortage. Each later instance restores its effect, and fails the same way.
	suspectedFault := "low on space"
	s.repeatExit("job", func() *pb.ExitReport {
		exit := &pb.ExitReport{ExitCode: 2, SuspectedCellFault: suspectedFault}
		suspectedFault = ""
		return exit
	})

	var violation error
	if count := s.tasks["job"].FailedAttempts; count > 0 {
		violation = fmt.Errorf("failed_attempts=%d, expected 0", count)
	}
	require.ExpectedFailure(t, "full-disk-damages-state", violation)
}
