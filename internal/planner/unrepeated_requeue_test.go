package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestRestoreKeepsTheRequeueOfAStageWhoseDependencyIsLost(t *testing.T) {
	s := newTestShard(t, 3, 2)
	s.setPolicy(&pb.Policy{TaskRetention: minute})
	s.submit("first", 100, hour, minute, dependingOn())
	s.tryWithFinished(newSubmitCommand("stage", s.newSpec(100, hour, minute, dependingOn("first"))))
	m := newRestoreModel(s, 0)
	// This task replaces the rejected one, which has expired.
	s.submit("first", 100, minute, hour, dependingOn())
	s.tryWithFinished(newRequeueCommand("stage", &pb.Amendment{Deadline: s.now + 10*hour}))
	expectEqual(t, "the stage is blocked", ledger.IsBlocked(s.tasks["stage"]), true)

	m.restoreBackup()
	m.finishRestore(true)

	var violation error
	if stage := s.tasks["stage"]; !ledger.IsBlocked(stage) {
		violation = fmt.Errorf("the stage has status=%v, expected it to be blocked", stage.Status)
	}
	require.ExpectedFailure(t, "restore-loses-stage-requeue", violation)
}
