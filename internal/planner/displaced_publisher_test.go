package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// publishAs publishes p0-c0, expects it to be bound to expectedHolder, and advances beyond a validity of one second.
func (s *testShard) publishAs(publisher string, powerWatts, validity int64, expectedHolder string) {
	s.Helper()
	publication := s.newPublication("p0-c0", powerWatts)
	publication.Telemetry.Publisher, publication.Telemetry.ValidUntil = publisher, s.now+validity
	s.tryCommand(newPublishCommand(publication))
	expectEqual(s, "publisher", s.state.Cell("p0-c0").Record.Telemetry.Publisher, expectedHolder)
	s.advance(second + handoverDelay)
}

func TestDisplacedPublisherTakesItsCellBackUntilAnOperatorFreesIt(t *testing.T) {
	s := newTestShard(t, 1, 1)
	for _, publisher := range []string{"first", "first", "first", "second", "second"} {
		s.publishAs(publisher, 2000, second, publisher)
	}
	s.publishAs("third", 500, hour, "third")
	s.publishAs("second", 2000, hour, "second")
	s.publishAs("third", 500, hour, "second")
	s.publishAs("first", 2000, 0, "second")
	s.publishAs("first", 2000, hour, "first")
	s.publishAs("second", 2000, hour, "first")
	s.publishAs("third", 2000, hour, "first")

	s.publishAs(OperatorPublisher, 2000, second, OperatorPublisher)
	s.publishAs("third", 2000, hour, "third")
	s.publishAs("first", 500, hour, "third")
}

func TestIntermediatePublisherDoesNotLockOutItsSuccessor(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.publishAs("original", 2000, second, "original")
	s.publishAs("intermediate", 2000, second, "intermediate")
	s.publishAs("successor", 2000, hour, "successor")
	s.publishAs("intermediate", 2000, hour, "successor")
	s.publishAs("successor", 2000, hour, "successor")
	s.publishAs("intermediate", 500, hour, "successor")
}

func TestCutDecidesBetweenPublishersOfEqualTenure(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.publishAs("hardware", 2000, second, "hardware")
	s.publishAs("other", 2000, hour, "other")
	s.publishAs("hardware", 500, hour, "hardware")
	s.publishAs("other", 2000, hour, "hardware")
}

func TestEstablishedPublisherKeepsItsCell(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.publishAs("original", 2000, 3*hour, "original")
	s.advance(2 * hour)
	s.publishAs("original", 2000, second, "original")
	s.publishAs("successor", 2000, 3*hour, "successor")
	s.advance(establishedTenure)
	s.publishAs("successor", 2000, hour, "successor")
	s.publishAs("original", 500, hour, "successor")
}

func TestTenureOfAPublisherThatAnEarlierReleaseBoundCountsFromTheUpgrade(t *testing.T) {
	const now = 100 * hour
	for publicationCount, expectedTenure := range []int64{0, 0, minute} {
		telemetry := &pb.Telemetry{Publisher: "earlier"}
		for index := range int64(publicationCount) {
			telemetry = addTenures(now+index*minute, &pb.Telemetry{Publisher: "earlier"}, telemetry)
		}
		telemetry = addTenures(now+hour, &pb.Telemetry{Publisher: "successor"}, telemetry)
		expectEqual(t, "tenure", findFormerPublisher(telemetry, "earlier").Tenure, expectedTenure)
	}
}

func TestReplacedPublisherDoesNotTakeTheCellFromANewSuccessor(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.publishAs("replaced", 2000, second, "replaced")
	s.publishAs("replaced", 2000, second, "replaced")
	s.publishAs("successor", 500, hour, "successor")
	publication := s.newPublication("p0-c0", 2000)
	publication.Telemetry.Publisher = "replaced"

	var err error
	if refusal := s.tryCommand(newPublishCommand(publication)).Refusal; refusal != pb.Refusal_REFUSAL_WRONG_PUBLISHER {
		err = fmt.Errorf("refusal = %v, expected REFUSAL_WRONG_PUBLISHER", refusal)
	}
	require.ExpectedFailure(t, "replaced-publisher-returns", err)
}
