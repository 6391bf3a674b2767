package server

import (
	"context"
	"errors"
	"fmt"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// A cell may move an instance's logs into its store during a read, which then fails.
const maxUnsavedLogReads = 3

// relayUnsaved sends the logs of each instance that has ended without a final checkpoint
// or result, with all that precede them. It names those that their cell cannot serve.
func (r *logRelay) relayUnsaved(ctx context.Context, task *ledgerpb.Task, object *storedObject) error {
	unsaved := listUnsavedLogs(task, object)
	for index, logs := range unsaved {
		if logs.Epoch <= r.relayedUnsavedEpoch || slices.ContainsFunc(r.cursors, func(c *logCursor) bool { return c.position.Epoch > logs.Epoch }) {
			continue
		}
		// Saved lines come first: the cell's files were not synced, and the cursors never return to what those lack.
		savedErr := r.relaySaved(ctx, task, object, unsaved[index+1:], logs.Epoch)
		isRelayed, loss := r.relayFromCell(ctx, object, logs)
		if !isRelayed && savedErr != nil {
			return savedErr
		}
		r.relayedUnsavedEpoch = logs.Epoch
		if loss == "" {
			continue
		}
		loss = fmt.Sprintf("any logs of epoch %d after its last checkpoint were only on cell %s, which %s", logs.Epoch, logs.Cell, loss)
		if err := r.stream.Send(&umbrav1.ReadLogsResponse{Loss: loss}); err != nil {
			return err
		}
	}
	return nil
}

// relaySaved sends the lines up to lastEpoch that checkpoints and recovery points have saved. It reads the acknowledged
// version, and then the running instance or the last of laterLogs, which has restored them. It fails only if neither answers.
func (r *logRelay) relaySaved(ctx context.Context, task *ledgerpb.Task, object *storedObject, laterLogs []*ledgerpb.UnsavedLogs, lastEpoch uint64) error {
	err := r.relayAcknowledged(ctx, lastEpoch)
	var cell string
	var epoch uint64
	switch {
	case ledger.IsStarted(task):
		cell, epoch = task.Cell, task.Epoch
	case len(laterLogs) > 0:
		cell, epoch = laterLogs[len(laterLogs)-1].Cell, laterLogs[len(laterLogs)-1].Epoch
	}
	if object.cells[cell].GetLiveness() == ledgerpb.Liveness_LIVENESS_CONNECTED && r.relayInstance(ctx, object, cell, epoch, lastEpoch, 1) == nil {
		return nil
	}
	return err
}

// listUnsavedLogs adds the entry that 0.1.0 only implied, for a task that it cancelled or ended.
func listUnsavedLogs(task *ledgerpb.Task, object *storedObject) []*ledgerpb.UnsavedLogs {
	cell := object.cells[task.Cell]
	if len(object.UnsavedLogs) == 0 && ledger.IsFinished(task) && task.ExitCode == nil && cell.GetLiveness() == ledgerpb.Liveness_LIVENESS_CONNECTED {
		return []*ledgerpb.UnsavedLogs{{Epoch: task.Epoch, Cell: task.Cell, Incarnation: cell.Incarnation}}
	}
	return object.UnsavedLogs
}

// relayFromCell sends the logs that one cell keeps. loss says what is wrong with the
// cell. It is empty, and nothing is relayed, if the cell has none for an entry that is only implied.
func (r *logRelay) relayFromCell(ctx context.Context, object *storedObject, logs *ledgerpb.UnsavedLogs) (isRelayed bool, loss string) {
	switch cell := object.cells[logs.Cell]; {
	case cell == nil:
		return false, "has been retired"
	case cell.Incarnation != logs.Incarnation:
		return false, "has lost its disk"
	case cell.Liveness != ledgerpb.Liveness_LIVENESS_CONNECTED:
		return false, "is not connected"
	}
	var err error
	for range maxUnsavedLogReads {
		err = r.relayInstance(ctx, object, logs.Cell, logs.Epoch, logs.Epoch, 1)
		if err == nil {
			return true, ""
		}
	}
	switch {
	case !errors.Is(err, checkpoint.ErrNotFound):
		return false, "does not serve them: " + err.Error()
	case len(object.UnsavedLogs) == 0:
		return false, ""
	default:
		return false, "has none: it lost power before it synced them, or the instance never ran"
	}
}
