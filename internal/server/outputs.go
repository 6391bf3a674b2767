package server

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"strings"
	"unicode/utf8"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/server/submission"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

const outputPrefix = driver.OutputDirectoryName + "/"

// outputService continues in logs.go.
type outputService struct {
	umbrav1.UnimplementedOutputServiceServer
	*dataRelay
}

// findTaskData returns a task and its object, which is nil if it has no data.
func (s *dataRelay) findTaskData(ctx context.Context, key *ledgerpb.TaskKey) (*ledgerpb.Task, *storedObject, error) {
	result, shard, err := s.submissions.QueryTask(ctx, key, &shardpb.Query{Kind: &shardpb.Query_Task{Task: key}})
	if err != nil {
		return nil, nil, err
	}
	task := result.Tasks[0]
	if !ledger.IsFinished(task) && ledger.NeedsObject(task.Spec) && task.SubmittedAt < result.PendingRestoreTime {
		return nil, nil, submission.PendingRestoreError{Task: task}
	}
	object, err := s.queryObject(ctx, shard, &shardpb.Query{Kind: &shardpb.Query_Object{Object: task.Id}})
	if err == nil && object == nil && ledger.IsFinished(task) && len(task.Checkpoint.GetContent().GetResultTree()) > 0 {
		err = explainMissingData(task)
	}
	return task, object, err
}

// explainMissingData returns the error for a finished task whose object no longer exists.
func explainMissingData(task *ledgerpb.Task) error {
	if task.Failure == ledger.CheckpointDestroyedFailure {
		return status.Errorf(codes.DataLoss, "every copy of the outputs and logs of task %q was destroyed", task.RequestId)
	}
	return status.Errorf(codes.NotFound, "the outputs and logs of task %q have expired", task.RequestId)
}

// fileVisitor takes a file with its name, which lacks the prefix of its path.
type fileVisitor func(name string, file checkpoint.FileInfo) error

// openTaskTree returns one of a task's acknowledged trees, and visits its
// files below prefix. The tree is nil if the task has none.
func (s *dataRelay) openTaskTree(ctx context.Context, key *ledgerpb.TaskKey, kind checkpoint.TreeKind, prefix string, visit fileVisitor) (*checkpoint.RemoteTree, error) {
	tree, err := s.openTree(ctx, kind, func() (*storedObject, error) {
		task, object, err := s.findTaskData(ctx, key)
		if err == nil && kind == checkpoint.StateTree && (object == nil || !object.KeepsState || len(object.Content.GetStateTree()) == 0) {
			err = status.Errorf(codes.FailedPrecondition, "task %q has no state to download: only a program that failed or was rejected "+
				"after a checkpoint keeps one, and its status is %s", key.RequestId, strings.TrimPrefix(task.Status.String(), "STATUS_"))
		}
		return object, err
	})
	if tree == nil {
		return nil, err
	}
	if err := visitFilesBelow(tree, prefix, visit); err != nil {
		tree.Close()
		return nil, convertCellError(ctx, err)
	}
	return tree, nil
}

// fileSelection is a ListOutputsRequest or a ReadOutputsRequest.
type fileSelection interface {
	GetCheckpointState() bool
	GetFailureFiles() bool
}

// openTaskFiles opens a task's outputs, or the state or the failure files that it keeps, and visits their files. The tree may be nil.
func (s *dataRelay) openTaskFiles(ctx context.Context, key *ledgerpb.TaskKey, selection fileSelection, visit fileVisitor) (*checkpoint.RemoteTree, error) {
	kind, prefix := checkpoint.ResultTree, outputPrefix
	switch {
	case selection.GetFailureFiles() && selection.GetCheckpointState():
		return nil, status.Error(codes.InvalidArgument, "failure_files excludes checkpoint_state")
	case selection.GetFailureFiles():
		prefix = driver.FailureDirectoryName + "/"
	case selection.GetCheckpointState():
		kind, prefix = checkpoint.StateTree, ""
		if task, _, err := s.findTaskData(ctx, key); err != nil {
			return nil, err
		} else if ledger.HasProcessLayout(task.Spec) {
			prefix = ledger.ProcessFilesDirectory + "/"
		}
	}
	return s.openTaskTree(ctx, key, kind, prefix, func(name string, file checkpoint.FileInfo) error { return visit(escapeInvalidUTF8(name), file) })
}

// escapeInvalidUTF8 replaces each byte of path that is not UTF-8, which no protobuf string can hold, by %XX.
func escapeInvalidUTF8(path string) string {
	if utf8.ValidString(path) {
		return path
	}
	var escaped strings.Builder
	for len(path) > 0 {
		character, length := utf8.DecodeRuneInString(path)
		if character == utf8.RuneError && length == 1 {
			fmt.Fprintf(&escaped, "%%%02X", path[0])
		} else {
			escaped.WriteRune(character)
		}
		path = path[length:]
	}
	return escaped.String()
}

func visitFilesBelow(tree *checkpoint.RemoteTree, prefix string, visit fileVisitor) error {
	return tree.VisitFiles(func(file checkpoint.FileInfo) error {
		if name, isBelow := strings.CutPrefix(file.Path, prefix); isBelow {
			return visit(name, file)
		}
		return nil
	})
}

// collectSizes returns a visitor that adds each file to fileSizes.
func collectSizes(fileSizes map[string]int64) fileVisitor {
	return func(name string, file checkpoint.FileInfo) error {
		fileSizes[name] = file.Size
		return nil
	}
}

// listFileSizes returns the sizes of the files below prefix, by path without it.
func listFileSizes(tree *checkpoint.RemoteTree, prefix string) (map[string]int64, error) {
	fileSizes := map[string]int64{}
	return fileSizes, visitFilesBelow(tree, prefix, collectSizes(fileSizes))
}

func (s *outputService) ReadOutputs(request *umbrav1.ReadOutputsRequest, stream umbrav1.OutputService_ReadOutputsServer) error {
	ctx := stream.Context()
	key, err := getCaller(ctx).resolveTaskKey(request.Tenant, request.RequestId)
	if err != nil {
		return err
	}
	var checker convert.Checker
	checker.CheckCount("ranges", len(request.Ranges), client.MaxOutputRanges)
	if checker.Err() != nil || len(request.Ranges) == 0 {
		return checker.Err()
	}
	files := map[string]checkpoint.FileInfo{}
	for _, requested := range request.Ranges {
		files[requested.Name] = checkpoint.FileInfo{}
	}
	tree, err := s.openTaskFiles(ctx, key, request, func(name string, file checkpoint.FileInfo) error {
		if _, isRequested := files[name]; isRequested {
			files[name] = file
		}
		return nil
	})
	if err != nil {
		return err
	}
	if tree != nil {
		defer tree.Close()
	}
	for _, requested := range request.Ranges {
		file := files[requested.Name]
		if file.Path == "" {
			return status.Errorf(codes.NotFound, "task %q has no committed output %.300q", key.RequestId, requested.Name)
		}
		offset := checker.CheckRange("ranges.offset", requested.Offset, file.Size)
		if checker.Err() != nil {
			return checker.Err()
		}
		if err := sendOutput(stream, tree, file.Path, requested.Name, offset, request.IncludeSha256); err != nil {
			return convertCellError(ctx, err)
		}
	}
	return nil
}

func sendOutput(stream umbrav1.OutputService_ReadOutputsServer, tree *checkpoint.RemoteTree, path, name string, offset int64, includesSHA256 bool) error {
	sendPiece := func(data []byte) error {
		piece := &umbrav1.ReadOutputsResponse{Name: name, Offset: offset, Data: bytes.Clone(data)}
		offset += int64(len(data))
		return stream.Send(piece)
	}
	if !includesSHA256 {
		return tree.ReadFile(path, offset, sendPiece)
	}
	digest, err := tree.ReadFileAndSHA256(path, offset, sendPiece)
	if err != nil {
		return err
	}
	return stream.Send(&umbrav1.ReadOutputsResponse{Name: name, Offset: offset, Sha256: hex.EncodeToString(digest)})
}
