package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestIntermediatePublisherDoesNotLockOutItsSuccessor(t *testing.T) {
	s := newTestShard(t, 1, 1)
	publishAs := func(publisher string, incarnation uint64, validity int64) (holder string) {
		publication := s.newPublication("p0-c0", 2000)
		publication.Telemetry.Publisher, publication.Telemetry.PublisherIncarnation, publication.Telemetry.ValidUntil = publisher, incarnation, s.now+validity
		s.tryCommand(newPublishCommand(publication))
		s.advance(second + handoverDelay)
		return s.state.Cell("p0-c0").Record.Telemetry.Publisher
	}
	expectEqual(t, "publisher", publishAs("original", 10, second), "original")
	expectEqual(t, "publisher", publishAs("intermediate", 20, second), "intermediate")
	expectEqual(t, "publisher", publishAs("successor", 30, hour), "successor")

	publishAs("intermediate", 20, hour)

	var lockoutErr error
	if holder := publishAs("successor", 30, hour); holder != "successor" {
		lockoutErr = fmt.Errorf("publisher = %q, expected the successor, whose telemetry never expired", holder)
	}
	require.ExpectedFailure(t, "former-publisher-takes-cell", lockoutErr)
}
