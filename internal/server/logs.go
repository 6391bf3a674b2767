package server

import (
	"bytes"
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/joblog"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/wait"
)

const (
	// A follower polls a running job's cell logPollsPerQuery times, and then reads
	// the task again to learn of a move or of its end.
	logPollInterval  = 100 * time.Millisecond
	logPollsPerQuery = 5
	logPrefix        = driver.LogDirectoryName + "/"
)

// logRelay streams one task's logs. They come from the running instance if it
// answers, and otherwise from the acknowledged result. Both hold the files of
// earlier instances too, and the positions keep anything from being sent twice.
type logRelay struct {
	*Server
	key     *ledgerpb.TaskKey
	follow  bool
	stream  umbrav1.OutputService_ReadLogsServer
	cursors []*logCursor
	// relayedContent is the last acknowledged version that has been read.
	relayedContent *ledgerpb.Content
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
	relay := &logRelay{Server: s.Server, key: key, follow: request.Follow, stream: stream, cursors: []*logCursor{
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
	if err != nil {
		return true, err
	}
	if object != nil && task.Spec.Exec != nil {
		if ledger.IsStarted(task) && r.relayRunning(ctx, task, object) == nil {
			return false, nil
		}
		if ledger.IsFinished(task) && task.Status != ledgerpb.Status_STATUS_SUCCEEDED && object.cells[task.Cell].GetLiveness() == ledgerpb.Liveness_LIVENESS_CONNECTED {
			// An instance that was stopped without a result leaves its logs on its cell, which may be moving them just now.
			for range 2 {
				if r.relayRunning(ctx, task, object) == nil {
					return true, nil
				}
			}
		}
		if ledger.CompareVersions(object.Content, r.relayedContent) > 0 {
			if err = r.relayAcknowledged(ctx); err == nil {
				r.relayedContent = object.Content
			}
		}
	}
	if isFinished = ledger.IsFinished(task); !isFinished && r.follow && !wait.Sleep(ctx, logPollsPerQuery*logPollInterval) {
		err = status.FromContextError(ctx.Err()).Err()
	}
	return isFinished, err
}

func (r *logRelay) relayRunning(ctx context.Context, task *ledgerpb.Task, object *storedObject) error {
	tree, err := r.newTransport().OpenLogs(ctx, object.getPeer(task.Cell), checkpoint.ObjectID(task.Id), getRelayPriority())
	if err != nil {
		return err
	}
	defer tree.Close()
	for range logPollsPerQuery {
		fileSizes, err := listFileSizes(tree, "")
		if err == nil && !joblog.HasEpoch(fileSizes, task.Epoch) {
			err = checkpoint.ErrNotFound
		}
		if err == nil {
			err = r.relaySegments(tree, "", fileSizes)
		}
		if err != nil || !r.follow || ledger.IsFinished(task) {
			return err
		}
		wait.Sleep(ctx, logPollInterval)
	}
	return nil
}

func (r *logRelay) relayAcknowledged(ctx context.Context) error {
	tree, fileSizes, err := r.openTaskResult(ctx, r.key, logPrefix)
	if tree == nil {
		return err
	}
	defer tree.Close()
	return convertCellError(ctx, r.relaySegments(tree, logPrefix, fileSizes))
}

func (r *logRelay) relaySegments(tree *checkpoint.RemoteTree, prefix string, fileSizes map[string]int64) error {
	for _, cursor := range r.cursors {
		for _, segment := range joblog.SelectSegments(cursor.name, fileSizes) {
			if segment.End().Compare(cursor.position) <= 0 {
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
	return tree.ReadFile(prefix+segment.FileName(), offset-segment.Start.Offset, func(data []byte) error {
		droppedBytes := offset - sentOffset
		offset += int64(len(data))
		sentOffset, cursor.position = offset, joblog.Position{Epoch: segment.Start.Epoch, Offset: offset}
		return r.stream.Send(&umbrav1.ReadLogsResponse{
			Stream: cursor.stream, Data: bytes.Clone(data), DroppedBytes: droppedBytes,
			End: &umbrav1.LogPosition{Epoch: segment.Start.Epoch, Offset: offset},
		})
	})
}
