package simulation

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestCheckerFindsABrokenSpec(t *testing.T) {
	// The job has power until 20 s.
	extendAt := func(now int64) func(*ledgerChecker, *ledgerpb.Task) {
		return func(checker *ledgerChecker, task *ledgerpb.Task) {
			checker.time, task.WorkDone, task.Spec.ForbidSuspension = now, 20_000, true
			task.Reservation = []*ledgerpb.Segment{{Start: now, End: now + 5_000, Power: 1}}
		}
	}
	decideEvery := func(interval int64) func(*ledgerChecker, *ledgerpb.Task) {
		return func(checker *ledgerChecker, task *ledgerpb.Task) {
			for range maxDecisionsPerSecond {
				checker.revisions[task.Id] = append(checker.revisions[task.Id], proto.CloneOf(task))
				task.Revision, task.Decision = task.Revision+1, &ledgerpb.Decision{Version: task.Decision.Version + 1, DecidedAt: task.Decision.DecidedAt + interval}
			}
		}
	}
	for name, test := range map[string]struct {
		edit        func(*ledgerChecker, *ledgerpb.Task)
		isViolation bool
	}{
		"allowed platform":    {func(_ *ledgerChecker, task *ledgerpb.Task) { task.Spec.Platforms = []string{"p0"} }, false},
		"forbidden platform":  {func(_ *ledgerChecker, task *ledgerpb.Task) { task.Spec.Platforms = []string{"p1"} }, true},
		"prompt extension":    {extendAt(20_100), false},
		"resumption":          {extendAt(25_000), true},
		"frequent decisions":  {decideEvery(100), false},
		"decisions in a loop": {decideEvery(1), true},
	} {
		t.Run(name, func(t *testing.T) {
			checker := newContentionFixture().shard
			checker.cells["p0-c0"].Platform = "p0"
			old, task := newRunningTask(9, "running"), newRunningTask(9, "running")
			test.edit(checker, task)

			checker.checkSpec(old, task)

			expectViolation(t, checker, test.isViolation)
		})
	}
}
