package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// runRamp lowers the limit of p0-c0 from 2,000 W by 8 W in each of stepCount seconds.
func (s *testShard) runRamp(stepCount int64) {
	for step := range stepCount {
		s.publish("p0-c0", 2000-8*(step+1))
		s.advance(second)
	}
}

func TestRampRevisesEachShedJobAtMostTwice(t *testing.T) {
	t.Parallel()
	s := newTestShard(t, 1, 1)
	for index := range int64(130) {
		s.submit(fmt.Sprint("job", index), 15+index%25, hour+index*minute, 20*hour, withMinPower(15))
	}
	sumRevisions := func() (revisionCount uint64, slowedCount uint64) {
		for _, task := range s.state.Tasks() {
			revisionCount += task.Revision
			if ledger.IsSlowed(task, s.now) {
				slowedCount++
			}
		}
		return revisionCount, slowedCount
	}
	revisionsBefore, _ := sumRevisions()

	s.runRamp(88)

	if revisionCount, slowedCount := sumRevisions(); slowedCount < 15 || revisionCount-revisionsBefore > 2*slowedCount {
		t.Errorf("the ramp made %d revisions for %d slowed jobs, expected at least 15 jobs and at most 2 revisions for each", revisionCount-revisionsBefore, slowedCount)
	}
}

func TestHeadroomOfARampReturnsAfterItsEnd(t *testing.T) {
	t.Parallel()
	s := newTestShard(t, 1, 1)
	s.submitMany("job", 9, 200, hour, 20*hour, withMinPower(10))
	s.runRamp(30)
	expectEqual(t, "power is free during the ramp", s.state.Cell("p0-c0").Timeline.At(s.now).Free().Power > 100*watt, true)

	s.advance(4 * second)

	expectEqual(t, "free power", s.state.Cell("p0-c0").Timeline.At(s.now).Free().Power, 0)
}

func TestJobGivesUpTheHeadroomOfARampBeforeItsProfile(t *testing.T) {
	t.Parallel()
	s := newTestShard(t, 1, 1)
	s.submit("job", 1790, hour, 2*hour, withMinPower(1700))
	for step := range int64(5) {
		s.publish("p0-c0", 2000-8*(step+1))
		s.settle()
		for _, task := range s.state.Tasks() {
			expectEqual(t, "uncovered work", lifecycle.ComputeUncoveredWork(task), 0)
		}
		s.advance(second)
	}
}
