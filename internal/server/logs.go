package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/peer"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/driver/joblog"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/submission"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

const (
	// A follower polls a running job's cell logPollsPerQuery times, and then reads
	// the task again to learn of a move or of its end.
	logPollInterval  = 100 * time.Millisecond
	logPollsPerQuery = 5
	logPrefix        = driver.LogDirectoryName + "/"

	missingLogsLoss = "has none: its disk was full, it lost power before it synced them, or the instance never ran"
)

// logRelay streams one task's logs. They come from the cells that keep unsaved logs, and then
// from the running instance if it answers, or else from the acknowledged result. All hold the files of
// earlier instances too, and the positions keep anything from being sent twice.
type logRelay struct {
	*dataRelay
	key     *ledgerpb.TaskKey
	follow  bool
	stream  umbrav1.OutputService_ReadLogsServer
	cursors []*logCursor
	// relayedContent is the last acknowledged version that has been read.
	relayedContent *ledgerpb.Content
	// relayedUnsavedEpoch is the last epoch whose unsaved logs have been read, or named as lost.
	relayedUnsavedEpoch uint64
	hasCheckedRestores  bool
}

type logCursor struct {
	name     string
	stream   umbrav1.LogStream
	position joblog.Position
}

func newLogCursor(name string, stream umbrav1.LogStream, position *umbrav1.LogPosition) *logCursor {
	return &logCursor{name, stream, joblog.Position{Epoch: position.GetEpoch(), Offset: max(0, position.GetOffset())}}
}

func (s *outputService) ReadLogs(request *umbrav1.ReadLogsRequest, stream umbrav1.OutputService_ReadLogsServer) error {
	ctx := stream.Context()
	key, err := getCaller(ctx).resolveTaskKey(request.Tenant, request.RequestId)
	if err != nil {
		return err
	}
	relay := &logRelay{dataRelay: s.dataRelay, key: key, follow: request.Follow, stream: stream, cursors: []*logCursor{
		newLogCursor(joblog.Stdout, umbrav1.LogStream_LOG_STREAM_STDOUT, request.StdoutPosition),
		newLogCursor(joblog.Stderr, umbrav1.LogStream_LOG_STREAM_STDERR, request.StderrPosition),
	}}
	for {
		isFinished, err := relay.relayAvailable(ctx)
		// A follower outlasts an outage of the cells, however long the task does.
		if isFinished || !request.Follow || err != nil && status.Code(err) != codes.Unavailable {
			return err
		}
		if err := stream.Send(&umbrav1.ReadLogsResponse{}); err != nil {
			return err
		}
	}
}

// relayAvailable sends what has been written since the cursors. For a follower
// it takes about logPollsPerQuery intervals, unless the task has finished.
func (r *logRelay) relayAvailable(ctx context.Context) (isFinished bool, err error) {
	task, object, err := r.findTaskData(ctx, r.key)
	if r.follow && errors.As(err, &submission.PendingRestoreError{}) && wait.Sleep(ctx, logPollsPerQuery*logPollInterval) {
		return false, err
	}
	if err != nil {
		return true, err
	}
	if object == nil && task.Spec.GetExec() != nil && ledger.IsFinished(task) && task.Epoch != 0 {
		return true, explainMissingData(task)
	}
	if err := r.reportLostDisks(ctx, task); err != nil {
		return true, err
	}
	if object != nil && task.Spec.Exec != nil {
		if err := r.relayUnsaved(ctx, task, object); err != nil {
			wait.Sleep(ctx, logPollInterval)
			return ledger.IsFinished(task), err
		}
		pollCount := 1
		if r.follow {
			pollCount = logPollsPerQuery
		}
		var instanceErr error
		if ledger.IsStarted(task) {
			if _, instanceErr = r.relayInstance(ctx, object, task.Cell, task.Epoch, task.Epoch, pollCount); instanceErr == nil {
				return false, nil
			}
			if !r.follow && r.hasInstanceEnded(ctx, task) {
				return r.relayAvailable(ctx)
			}
		}
		if ledger.CompareVersions(object.Content, r.relayedContent) > 0 {
			// A newer version may follow an instance whose unsaved logs this record does not name yet.
			err = r.relayAcknowledged(ctx, object.Content.Epoch)
			if err == nil {
				r.relayedContent = object.Content
			}
		}
		// An instance that has not started yet has no logs.
		if err == nil && !r.follow && instanceErr != nil && !errors.Is(instanceErr, checkpoint.ErrNotFound) {
			err = r.sendLoss("any logs of epoch %d after its last checkpoint are only on cell %s, which does not serve them now: %v", task.Epoch, task.Cell, instanceErr)
		}
	}
	isFinished = ledger.IsFinished(task)
	if !isFinished && r.follow && !wait.Sleep(ctx, logPollsPerQuery*logPollInterval) {
		err = status.FromContextError(ctx.Err()).Err()
	}
	return isFinished, err
}

// reportLostDisks names, once, a restore that may lack every trace of an instance of task.
func (r *logRelay) reportLostDisks(ctx context.Context, task *ledgerpb.Task) error {
	if r.hasCheckedRestores || task.Spec.GetExec() == nil || !ledger.HasRaisedEpoch(task) {
		return nil
	}
	_, shard, err := r.submissions.QueryTask(ctx, r.key, &shardpb.Query{Kind: &shardpb.Query_Task{Task: r.key}})
	if err != nil {
		return err
	}
	result, err := r.shards.Query(ctx, shard, &shardpb.Query{Kind: &shardpb.Query_Settings{Settings: ledger.LostDiskPrefix}})
	if err != nil {
		return err
	}
	r.hasCheckedRestores = true
	restoreTime := ledger.FindRestoreWithLostLogs(task, result.Settings)
	if restoreTime == 0 || slices.ContainsFunc(r.cursors, func(c *logCursor) bool { return c.position.Epoch >= uint64(restoreTime) }) {
		return nil
	}
	return r.sendLoss("any logs from before the restore at %s may be incomplete: a cell's disk was lost with the servers, and the task may have run there",
		time.UnixMilli(restoreTime).UTC().Format(time.RFC3339))
}

// hasInstanceEnded reports whether the ledger no longer shows the instance of task, an earlier record.
func (r *logRelay) hasInstanceEnded(ctx context.Context, task *ledgerpb.Task) bool {
	latest, _, err := r.findTaskData(ctx, r.key)
	return err == nil && (!ledger.IsStarted(latest) || latest.Epoch != task.Epoch)
}

func (r *logRelay) sendLoss(format string, arguments ...any) error {
	return r.stream.Send(&umbrav1.ReadLogsResponse{Loss: fmt.Sprintf(format, arguments...)})
}

// relayInstance sends the logs that a cell has of the instance with the given epoch,
// up to those of lastEpoch, and looks for more pollCount-1 times. loss is that of describeLogLoss.
func (r *logRelay) relayInstance(ctx context.Context, object *storedObject, cell string, epoch, lastEpoch uint64, pollCount int) (loss string, _ error) {
	tree, err := r.newTransport().OpenLogs(ctx, object.getPeer(cell), checkpoint.ObjectID(object.Id), epoch, peer.RelayPriority)
	if err != nil {
		return "", err
	}
	defer tree.Close()
	for range pollCount {
		fileSizes, err := listFileSizes(tree, "")
		if err == nil && !joblog.HasEpoch(fileSizes, epoch) {
			err = checkpoint.ErrNotFound
		}
		if err == nil {
			err = r.relaySegments(tree, "", fileSizes, lastEpoch)
		}
		if err != nil || pollCount == 1 {
			return describeLogLoss(fileSizes, epoch), err
		}
		wait.Sleep(ctx, logPollInterval)
	}
	return "", nil
}

// describeLogLoss says why a cell with the files of fileSizes may lack lines of epoch. It returns "" if none is missing.
func describeLogLoss(fileSizes map[string]int64, epoch uint64) string {
	switch {
	case joblog.IsRestored(fileSizes, epoch):
		return missingLogsLoss
	case joblog.HasCrashed(fileSizes, epoch):
		return "crashed or lost power, so the last of them may be missing"
	default:
		return ""
	}
}

func (r *logRelay) relayAcknowledged(ctx context.Context, lastEpoch uint64) error {
	fileSizes := map[string]int64{}
	tree, err := r.openTaskTree(ctx, r.key, checkpoint.ResultTree, logPrefix, collectSizes(fileSizes))
	if tree == nil {
		return err
	}
	defer tree.Close()
	return convertCellError(ctx, r.relaySegments(tree, logPrefix, fileSizes, lastEpoch))
}

func (r *logRelay) relaySegments(tree *checkpoint.RemoteTree, prefix string, fileSizes map[string]int64, lastEpoch uint64) error {
	for _, cursor := range r.cursors {
		for _, segment := range joblog.SelectSegments(cursor.name, fileSizes) {
			if segment.End().Compare(cursor.position) <= 0 || segment.Start.Epoch > lastEpoch {
				continue
			}
			if err := r.relaySegment(tree, prefix, segment, cursor); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *logRelay) relaySegment(tree *checkpoint.RemoteTree, prefix string, segment joblog.Segment, cursor *logCursor) error {
	var sentOffset int64
	if cursor.position.Epoch == segment.Start.Epoch {
		sentOffset = cursor.position.Offset
	}
	offset := max(sentOffset, segment.Start.Offset)
	sendData := func(data []byte) error {
		droppedBytes := offset - sentOffset
		offset += int64(len(data))
		sentOffset, cursor.position = offset, joblog.Position{Epoch: segment.Start.Epoch, Offset: offset}
		return r.stream.Send(&umbrav1.ReadLogsResponse{
			Stream: cursor.stream, Data: bytes.Clone(data), DroppedBytes: droppedBytes,
			End: &umbrav1.LogPosition{Epoch: segment.Start.Epoch, Offset: offset},
		})
	}
	if segment.Size > 0 {
		err := tree.ReadFile(prefix+segment.FileName(), offset-segment.Start.Offset, sendData)
		if !errors.Is(err, checkpoint.ErrNotFound) || !isRotatedOut(tree, prefix, segment) {
			return err
		}
	}
	if offset = segment.End().Offset; offset == sentOffset {
		return nil
	}
	return sendData(nil)
}

// isRotatedOut reports whether the writer has dropped segment for later ones since it was listed.
func isRotatedOut(tree *checkpoint.RemoteTree, prefix string, segment joblog.Segment) bool {
	fileSizes, err := listFileSizes(tree, prefix)
	segments := joblog.SelectSegments(segment.Stream, fileSizes)
	index := slices.IndexFunc(segments, func(kept joblog.Segment) bool { return kept.Size > 0 })
	return err == nil && index >= 0 && segments[index].Start.Compare(segment.Start) > 0
}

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
		if index == 0 && len(unsaved) >= ledger.MaxUnsavedLogs && r.relayedUnsavedEpoch < logs.Epoch-1 {
			r.relayedUnsavedEpoch = logs.Epoch - 1
			if err := r.sendLoss("any logs before epoch %d that no checkpoint saved were dropped: only those of %d instances are kept", logs.Epoch, len(unsaved)); err != nil {
				return err
			}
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
		if err := r.sendLoss("any logs of epoch %d after its last checkpoint were only on cell %s, which %s", logs.Epoch, logs.Cell, loss); err != nil {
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
	if object.cells[cell].GetLiveness() == ledgerpb.Liveness_LIVENESS_CONNECTED {
		if _, err := r.relayInstance(ctx, object, cell, epoch, lastEpoch, 1); err == nil {
			return nil
		}
	}
	return err
}

// hasImpliedLogs reports whether the object names no epoch of unsaved logs, as release 0.1.0 never did.
func hasImpliedLogs(object *storedObject) bool {
	return !slices.ContainsFunc(object.UnsavedLogs, func(logs *ledgerpb.UnsavedLogs) bool { return logs.Epoch != 0 })
}

// listUnsavedLogs returns the object's entries that have an epoch, or else the one that release 0.1.0 implied for a task that it cancelled or ended.
func listUnsavedLogs(task *ledgerpb.Task, object *storedObject) []*ledgerpb.UnsavedLogs {
	if hasImpliedLogs(object) && ledger.IsFinished(task) && task.ExitCode == nil {
		if index := slices.IndexFunc(object.UnsavedLogs, func(logs *ledgerpb.UnsavedLogs) bool { return logs.Cell == task.Cell }); index >= 0 {
			return []*ledgerpb.UnsavedLogs{{Epoch: task.Epoch, Cell: task.Cell, Incarnation: object.UnsavedLogs[index].Incarnation}}
		}
		if replica := ledger.FindReplica(object.Object, task.Cell); replica != nil {
			return []*ledgerpb.UnsavedLogs{{Epoch: task.Epoch, Cell: task.Cell, Incarnation: replica.Incarnation}}
		}
	}
	return slices.DeleteFunc(slices.Clone(object.UnsavedLogs), func(logs *ledgerpb.UnsavedLogs) bool { return logs.Epoch == 0 })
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
		if loss, err = r.relayInstance(ctx, object, logs.Cell, logs.Epoch, logs.Epoch, 1); err == nil {
			return true, loss
		}
	}
	switch {
	case !errors.Is(err, checkpoint.ErrNotFound):
		return false, "does not serve them: " + err.Error()
	case hasImpliedLogs(object):
		return false, ""
	default:
		return false, missingLogsLoss
	}
}
