package client

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path"
	"slices"
	"time"

	"google.golang.org/grpc"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

// MaxOutputRanges bounds ReadOutputsRequest.Ranges.
const MaxOutputRanges = 10_000

// ListOutputs returns a task's committed outputs in order of name.
func (c *Client) ListOutputs(ctx context.Context, tenant, requestID string) (outputs []*umbrav1.OutputFile, err error) {
	err = c.resumeTransfer(ctx, func(server grpc.ClientConnInterface, _ func()) error {
		request := &umbrav1.ListOutputsRequest{Tenant: tenant, RequestId: requestID}
		response, err := umbrav1.NewOutputServiceClient(server).ListOutputs(ctx, request, c.token)
		outputs = response.GetOutputs()
		return err
	})
	return outputs, err
}

// DownloadOutputs writes outputs, which are from ListOutputs, below directory.
// A file appears only once it is complete, with the task's submission as its
// modification time. A later call skips the files that still have that time and
// their size, and continues a partial one.
func (c *Client) DownloadOutputs(ctx context.Context, tenant, requestID string, outputs []*umbrav1.OutputFile, directory string, onProgress ProgressFunc) error {
	found, err := c.Tasks.GetTask(ctx, &umbrav1.GetTaskRequest{Tenant: tenant, RequestId: requestID})
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o777); err != nil {
		return err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	download := &outputDownload{root: root, task: found.Task, modifiedAt: stampTask(found.Task), onProgress: onProgress}
	for _, output := range outputs {
		download.totalBytes += output.SizeBytes
	}
	for batch := range slices.Chunk(outputs, MaxOutputRanges) {
		if err := download.plan(batch); err != nil {
			return err
		}
		err := followResumableStream(ctx, c,
			func(ctx context.Context, server grpc.ClientConnInterface) (umbrav1.OutputService_ReadOutputsClient, error) {
				return umbrav1.NewOutputServiceClient(server).ReadOutputs(ctx, download.newRequest(), c.token)
			}, download.writePiece)
		if err != nil {
			return err
		}
		if len(download.pending) > 0 {
			return fmt.Errorf("the server ended output %q at offset %d", download.pending[0].Name, download.pending[0].offset)
		}
	}
	return nil
}

// stampTask returns the task's submission time, with a hash of its key as the
// nanoseconds below a millisecond, since a batch of tasks shares that time.
func stampTask(task *umbrav1.Task) time.Time {
	checksum := crc32.ChecksumIEEE(fmt.Appendf(nil, "%q%q", task.Tenant, task.RequestId))
	return task.SubmittedAt.AsTime().Add(time.Duration(checksum) % time.Millisecond)
}

// outputDownload is the state of DownloadOutputs.
type outputDownload struct {
	root                  *os.Root
	task                  *umbrav1.Task
	modifiedAt            time.Time
	onProgress            ProgressFunc
	doneBytes, totalBytes int64
	pending               []*pendingOutput
}

type pendingOutput struct {
	*umbrav1.OutputFile
	partialName string
	offset      int64
}

// plan makes the outputs that lack content pending, and completes the others.
func (d *outputDownload) plan(outputs []*umbrav1.OutputFile) error {
	for _, output := range outputs {
		if info, err := d.root.Stat(output.Name); err == nil && info.Size() == output.SizeBytes && info.ModTime().Equal(d.modifiedAt) {
			d.doneBytes += output.SizeBytes
			continue
		}
		next := &pendingOutput{OutputFile: output, partialName: formatPartialName(d.task.Tenant, d.task.RequestId, d.modifiedAt.UnixNano(), output.Name)}
		if info, err := d.root.Stat(next.partialName); err == nil {
			next.offset = info.Size()
			d.doneBytes += next.offset
		}
		if next.offset < output.SizeBytes {
			d.pending = append(d.pending, next)
		} else if err := d.appendData(next, nil); err != nil {
			return err
		}
	}
	return nil
}

func (d *outputDownload) newRequest() *umbrav1.ReadOutputsRequest {
	request := &umbrav1.ReadOutputsRequest{Tenant: d.task.Tenant, RequestId: d.task.RequestId}
	for _, output := range d.pending {
		request.Ranges = append(request.Ranges, &umbrav1.OutputRange{Name: output.Name, Offset: output.offset})
	}
	return request
}

func (d *outputDownload) writePiece(piece *umbrav1.ReadOutputsResponse) error {
	if len(d.pending) == 0 || piece.Name != d.pending[0].Name || piece.Offset != d.pending[0].offset {
		return fmt.Errorf("the server sent output %q at offset %d out of order", piece.Name, piece.Offset)
	}
	output := d.pending[0]
	err := d.appendData(output, piece.Data)
	if output.offset >= output.SizeBytes {
		d.pending = d.pending[1:]
	}
	return err
}

// appendData extends an output's partial file, and renames it once it is complete.
func (d *outputDownload) appendData(output *pendingOutput, data []byte) error {
	file, err := d.root.OpenFile(output.partialName, os.O_WRONLY|os.O_CREATE, 0o666)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, output.offset)
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	output.offset += int64(len(data))
	d.doneBytes += int64(len(data))
	d.onProgress.report(d.doneBytes, d.totalBytes)
	if output.offset < output.SizeBytes {
		return nil
	}
	if err := errors.Join(d.root.MkdirAll(path.Dir(output.Name), 0o777), d.root.Chtimes(output.partialName, time.Time{}, d.modifiedAt)); err != nil {
		return err
	}
	return d.root.Rename(output.partialName, output.Name)
}

// ReadLogs passes a task's stdout and stderr to consume, each in order and once,
// across moves and server failures. With follow, it returns when the task has finished.
func (c *Client) ReadLogs(ctx context.Context, tenant, requestID string, follow bool, consume func(*umbrav1.ReadLogsResponse) error) error {
	request := &umbrav1.ReadLogsRequest{Tenant: tenant, RequestId: requestID, Follow: follow}
	return followResumableStream(ctx, c,
		func(ctx context.Context, server grpc.ClientConnInterface) (umbrav1.OutputService_ReadLogsClient, error) {
			return umbrav1.NewOutputServiceClient(server).ReadLogs(ctx, request, c.token)
		},
		func(response *umbrav1.ReadLogsResponse) error {
			switch response.Stream {
			case umbrav1.LogStream_LOG_STREAM_STDOUT:
				request.StdoutPosition = response.End
			case umbrav1.LogStream_LOG_STREAM_STDERR:
				request.StderrPosition = response.End
			default:
				return nil
			}
			return consume(response)
		})
}
