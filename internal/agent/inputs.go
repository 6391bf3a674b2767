package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"

	"google.golang.org/grpc"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/agent/peer"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// stageInputs copies the task's inputs to directory. It continues whatever an
// earlier call for the same task left there, so it is cheap once they are complete.
func stageInputs(ctx context.Context, servers grpc.ClientConnInterface, cell string, task *ledgerpb.Task, directory string, limiter *checkpoint.Limiter) error {
	if len(task.Spec.Inputs) == 0 {
		return nil
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	for index, input := range task.Spec.Inputs {
		request := &agentpb.ReadInputRequest{
			Cell: cell, Task: &ledgerpb.TaskKey{Tenant: task.Tenant, RequestId: task.RequestId}, InputIndex: uint32(index),
		}
		file, err := openInputFile(root, input.Path)
		if err == nil {
			err = errors.Join(completeInput(ctx, agentpb.NewInputServiceClient(servers), request, input.SizeBytes, file, limiter), file.Close())
		}
		if err != nil {
			return fmt.Errorf("stage input %q: %w", input.Artifact, err)
		}
	}
	return nil
}

// openInputFile creates a file that the job can read, whichever user it is and
// whatever the umask. Inputs may be programs, so it is executable.
func openInputFile(root *os.Root, name string) (*os.File, error) {
	if err := root.MkdirAll(path.Dir(name), 0o755); err != nil {
		return nil, err
	}
	file, err := root.OpenFile(name, os.O_WRONLY|os.O_CREATE, 0o755)
	if err != nil {
		return nil, err
	}
	for ; name != "."; name = path.Dir(name) {
		if err := root.Chmod(name, 0o755); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return file, nil
}

func completeInput(ctx context.Context, inputs agentpb.InputServiceClient, request *agentpb.ReadInputRequest, sizeBytes int64, file *os.File, limiter *checkpoint.Limiter) error {
	offset, err := file.Seek(0, io.SeekEnd)
	if err != nil || offset == sizeBytes {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request.Offset = offset
	stream, err := inputs.ReadInput(ctx, request)
	if err != nil {
		return err
	}
	for offset < sizeBytes {
		response, err := stream.Recv()
		if err != nil {
			return fmt.Errorf("at offset %d of %d: %w", offset, sizeBytes, err)
		}
		if err := limiter.Wait(ctx, peer.ComputePriority(core.PurposeFetch, 0), len(response.Data)); err != nil {
			return err
		}
		if _, err := file.Write(response.Data); err != nil {
			return err
		}
		offset += int64(len(response.Data))
	}
	return nil
}
