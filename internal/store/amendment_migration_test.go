package store

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestUpgradeGivesNoRevisionALaterSpec(t *testing.T) {
	deadlines := []int64{1000, 1000, 2000, 2000, 3000, 3000}
	for feedFloor := range uint64(len(deadlines)) {
		config := Config{FS: vfs.NewMem()}
		f := openFixture(t, config)
		task := &ledgerpb.Task{Id: 1, Tenant: "a", RequestId: "task", Status: pending, Decision: &ledgerpb.Decision{Version: 1},
			Spec: &ledgerpb.Spec{Deadline: deadlines[0], Exec: &umbrav1.ExecJob{Command: []string{strings.Repeat("x", ledger.MaxInlineSpecBytes)}}}}
		for _, deadline := range deadlines {
			task = ledger.CopyMessage(task)
			if task.Revision++; deadline != task.Spec.Deadline {
				ledger.ReviseSpec(task).Original = &ledgerpb.Amendment{Deadline: deadlines[0]}
				task.Spec.Deadline = deadline
			}
			f.commitOmittingSpec(task, false)
		}
		require.NoError(t, require.Value(f.OpenSnapshot()).Close())
		// Commit c299a07 wrote neither the rows of amendments nor their sequence.
		progress := require.Value(f.readProgress())
		progress.AmendmentSequence, progress.FeedFloor = 0, feedFloor
		require.NoError(t, errors.Join(
			f.db.Set(makeNumberKey(tableProgress), require.Value(encodeRecord(progress)), pebble.NoSync),
			f.db.DeleteRange(makeNumberKey(tableSpecs, 1, 0), makeNumberKey(tableSpecs, 2), pebble.NoSync),
			f.db.DeleteRange(makeNumberKey(tableFeed), makeNumberKey(tableFeed, feedFloor+1), pebble.NoSync),
		))
		f.close()

		f = openFixture(t, config)

		for _, transaction := range require.Value(f.ReadFeed(t.Context(), feedFloor)) {
			task := transaction.Tasks[0]
			_, err := f.RestoreSpec(task)
			// Only revision 3 has the deadline of revision 4.
			if isDiscarded := feedFloor == 3 && task.Revision == 4; isDiscarded != errors.Is(err, ErrCursorExpired) || !isDiscarded && task.Spec.Deadline != deadlines[task.Revision-1] {
				t.Errorf("with feed_floor=%d, revision %d has deadline=%d and the error %v", feedFloor, task.Revision, task.Spec.Deadline, err)
			}
		}
	}
}
