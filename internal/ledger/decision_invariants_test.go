package ledger

import (
	"errors"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestApplyChecksThatADecisionDescribesItsTask(t *testing.T) {
	decide := func(task *pb.Task, kinds ...umbrav1.ChangeKind) {
		task.Decision.Version++
		for _, kind := range kinds {
			task.Decision.Changes = append(task.Decision.Changes, &pb.DecisionChange{Kind: kind})
		}
	}
	for name, test := range map[string]struct {
		edit     func(*pb.Task)
		expected error
	}{
		"restated acceptance":    {func(task *pb.Task) { decide(task) }, nil},
		"deferral within budget": {func(task *pb.Task) { decide(task); task.Decision.Outcome = umbrav1.Outcome_OUTCOME_DEFERRED }, ErrUntrueDecision},
		"silent loss of power":   {func(task *pb.Task) { task.Reservation = nil }, ErrUntrueDecision},
		"silent throttling":      {func(task *pb.Task) { task.Reservation[0].Power, task.Reservation[0].End = 550, 11_000 }, ErrUntrueDecision},
		"unlisted suspension":    {func(task *pb.Task) { decide(task); task.Reservation[0].Start, task.Reservation[0].End = 5_000, 13_000 }, ErrUntrueDecision},
		"unlisted short window":  {func(task *pb.Task) { decide(task); task.Reservation[0].End = 4_000 }, ErrUntrueDecision},
		"listed short window": {func(task *pb.Task) {
			decide(task, umbrav1.ChangeKind_CHANGE_KIND_SHORTER_DURATION)
			task.Reservation[0].End = 4_000
		}, nil},
	} {
		for _, checksDecisions := range []bool{true, false} {
			f := newFixture(t)

			err := f.commit(func() {
				f.transaction.ChecksDecisions = checksDecisions
				task := f.editJob()
				task.Move, task.Spec.Duration = nil, 9_000-startTime
				test.edit(task)
			})

			if checksDecisions && !errors.Is(err, test.expected) || !checksDecisions && err != nil {
				t.Errorf("%s with checks_decisions=%v: error = %v, expected %v with the check and none without", name, checksDecisions, err, test.expected)
			}
		}
	}
}
