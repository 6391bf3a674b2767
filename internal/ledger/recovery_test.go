package ledger

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestCheckPointsKeepsOneChain(t *testing.T) {
	newVersion := func(epoch, sequence uint64) *ledgerpb.Checkpoint {
		return &ledgerpb.Checkpoint{Content: &ledgerpb.Content{Epoch: epoch, Sequence: sequence}}
	}
	addPoint := func(task *ledgerpb.Task, point *ledgerpb.Checkpoint) {
		task.Recovery.Points, task.Recovery.LastVersion = append(task.Recovery.Points, point), point.Content
	}
	// The instance of epoch 2 is to resume from the point 1/5, and has saved nothing yet.
	old := &ledgerpb.Task{Status: ledgerpb.Status_STATUS_STARTED, Epoch: 2, Checkpoint: newVersion(1, 1), Recovery: &ledgerpb.Recovery{}}
	addPoint(old, newVersion(1, 5))
	for name, test := range map[string]struct {
		change   func(task *ledgerpb.Task)
		expected error
	}{
		"a point of the current epoch": {func(task *ledgerpb.Task) { addPoint(task, newVersion(2, 6)) }, nil},
		"a checkpoint that replaces the points": {func(task *ledgerpb.Task) {
			task.Checkpoint, task.Recovery.Points = newVersion(2, 6), nil
		}, nil},
		"a branch discarded with a new epoch":   {func(task *ledgerpb.Task) { task.Epoch, task.Recovery.Points = 3, nil }, nil},
		"a branch discarded within the epoch":   {func(task *ledgerpb.Task) { task.Recovery.Points = nil }, ErrEpochMismatch},
		"a point of a fenced instance":          {func(task *ledgerpb.Task) { addPoint(task, newVersion(1, 6)) }, ErrEpochMismatch},
		"a checkpoint before the last point":    {func(task *ledgerpb.Task) { task.Checkpoint = newVersion(1, 4) }, ErrVersionMismatch},
		"a checkpoint that leaves older points": {func(task *ledgerpb.Task) { task.Checkpoint = newVersion(2, 6) }, ErrVersionMismatch},
		"a discarded point that returns": {func(task *ledgerpb.Task) {
			task.Recovery.Points = append([]*ledgerpb.Checkpoint{newVersion(1, 3)}, task.Recovery.Points...)
		}, ErrVersionMismatch},
		"a point that omits its outputs": {func(task *ledgerpb.Task) {
			point := newVersion(2, 6)
			point.OutputCount = 1
			addPoint(task, point)
		}, ErrVersionMismatch},
	} {
		task := proto.CloneOf(old)
		test.change(task)

		if err := checkPoints(old, task); !errors.Is(err, test.expected) {
			t.Errorf("%s: error = %v, expected %v", name, err, test.expected)
		}
	}
}
