package server

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/convert"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

const outputPrefix = driver.OutputDirectoryName + "/"

// outputService continues in logs.go.
type outputService struct {
	umbrav1.UnimplementedOutputServiceServer
	*Server
}

// findTaskData returns a task and its object, which is nil if it has no data.
func (s *Server) findTaskData(ctx context.Context, key *ledgerpb.TaskKey) (*ledgerpb.Task, *storedObject, error) {
	result, shard, err := s.queryTask(ctx, key, &shardpb.Query{Kind: &shardpb.Query_Task{Task: key}})
	if err != nil {
		return nil, nil, err
	}
	task := result.Tasks[0]
	object, err := s.queryObject(ctx, shard, &shardpb.Query{Kind: &shardpb.Query_Object{Object: task.Id}})
	if err == nil && object == nil && ledger.IsFinished(task) && len(task.Checkpoint.GetContent().GetResultTree()) > 0 {
		err = status.Errorf(codes.NotFound, "the outputs and logs of task %q have expired", key.RequestId)
	}
	return task, object, err
}

// openTaskResult returns a task's acknowledged result tree with the size of each
// file below prefix. The tree is nil if the task has none.
func (s *Server) openTaskResult(ctx context.Context, key *ledgerpb.TaskKey, prefix string) (*checkpoint.RemoteTree, map[string]int64, error) {
	tree, err := s.openResult(ctx, func() (*storedObject, error) {
		_, object, err := s.findTaskData(ctx, key)
		return object, err
	})
	if tree == nil {
		return nil, nil, err
	}
	fileSizes, err := listFileSizes(tree, prefix)
	if err != nil {
		tree.Close()
		return nil, nil, convertCellError(ctx, err)
	}
	return tree, fileSizes, nil
}

// listFileSizes returns the sizes of the files below prefix, by path without it.
func listFileSizes(tree *checkpoint.RemoteTree, prefix string) (map[string]int64, error) {
	files, err := tree.ListFiles()
	fileSizes := map[string]int64{}
	for _, file := range files {
		if name, isBelow := strings.CutPrefix(file.Path, prefix); isBelow {
			fileSizes[name] = file.Size
		}
	}
	return fileSizes, err
}

func (s *outputService) ListOutputs(ctx context.Context, request *umbrav1.ListOutputsRequest) (*umbrav1.ListOutputsResponse, error) {
	key, err := getCaller(ctx).resolveTaskKey(request.Tenant, request.RequestId)
	if err != nil {
		return nil, err
	}
	response := &umbrav1.ListOutputsResponse{}
	tree, fileSizes, err := s.openTaskResult(ctx, key, outputPrefix)
	if tree == nil {
		return response, err
	}
	tree.Close()
	for name, size := range fileSizes {
		response.Outputs = append(response.Outputs, &umbrav1.OutputFile{Name: name, SizeBytes: size})
	}
	slices.SortFunc(response.Outputs, func(a, b *umbrav1.OutputFile) int { return cmp.Compare(a.Name, b.Name) })
	return response, nil
}

func (s *outputService) ReadOutputs(request *umbrav1.ReadOutputsRequest, stream umbrav1.OutputService_ReadOutputsServer) error {
	ctx := stream.Context()
	key, err := getCaller(ctx).resolveTaskKey(request.Tenant, request.RequestId)
	if err != nil {
		return err
	}
	var checker convert.Checker
	if checker.CheckCount("ranges", len(request.Ranges), client.MaxOutputRanges); checker.Err() != nil || len(request.Ranges) == 0 {
		return checker.Err()
	}
	tree, fileSizes, err := s.openTaskResult(ctx, key, outputPrefix)
	if err != nil {
		return err
	}
	if tree != nil {
		defer tree.Close()
	}
	for _, requested := range request.Ranges {
		size, exists := fileSizes[requested.Name]
		if !exists {
			return status.Errorf(codes.NotFound, "task %q has no committed output %.300q", key.RequestId, requested.Name)
		}
		offset := checker.CheckRange("ranges.offset", requested.Offset, size)
		if checker.Err() != nil {
			return checker.Err()
		}
		if err := sendOutput(stream, tree, requested.Name, offset, request.IncludeSha256); err != nil {
			return convertCellError(ctx, err)
		}
	}
	return nil
}

func sendOutput(stream umbrav1.OutputService_ReadOutputsServer, tree *checkpoint.RemoteTree, name string, offset int64, includesSHA256 bool) error {
	sendPiece := func(data []byte) error {
		piece := &umbrav1.ReadOutputsResponse{Name: name, Offset: offset, Data: bytes.Clone(data)}
		offset += int64(len(data))
		return stream.Send(piece)
	}
	if !includesSHA256 {
		return tree.ReadFile(outputPrefix+name, offset, sendPiece)
	}
	digest, err := tree.ReadFileAndSHA256(outputPrefix+name, offset, sendPiece)
	if err != nil {
		return err
	}
	return stream.Send(&umbrav1.ReadOutputsResponse{Name: name, Offset: offset, Sha256: hex.EncodeToString(digest)})
}
