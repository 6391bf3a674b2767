package client

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"google.golang.org/grpc"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

// MaxOutputRanges bounds ReadOutputsRequest.Ranges.
const MaxOutputRanges = 10_000

// maxBatchNameBytes keeps a ReadOutputsRequest within the server's limit on messages.
const maxBatchNameBytes = 4 << 20

// ListOutputs returns the files of a task's committed outputs in order of name.
func (c *Client) ListOutputs(ctx context.Context, tenant, requestID string) ([]*umbrav1.OutputFile, error) {
	return c.listFiles(ctx, &umbrav1.ListOutputsRequest{Tenant: tenant, RequestId: requestID})
}

// ListOutputsWithDirectories is ListOutputs, and adds each empty directory, with a name that ends in "/".
func (c *Client) ListOutputsWithDirectories(ctx context.Context, tenant, requestID string) ([]*umbrav1.OutputFile, error) {
	return c.listFiles(ctx, &umbrav1.ListOutputsRequest{Tenant: tenant, RequestId: requestID, IncludeEmptyDirectories: true})
}

// ListStateFiles is ListOutputs for the last checkpoint of a program that failed or was rejected.
func (c *Client) ListStateFiles(ctx context.Context, tenant, requestID string) ([]*umbrav1.OutputFile, error) {
	return c.listFiles(ctx, &umbrav1.ListOutputsRequest{Tenant: tenant, RequestId: requestID, CheckpointState: true})
}

// ListFailureFiles is ListOutputs for the files that a failed task has kept by its failure paths.
func (c *Client) ListFailureFiles(ctx context.Context, tenant, requestID string) ([]*umbrav1.OutputFile, error) {
	return c.listFiles(ctx, &umbrav1.ListOutputsRequest{Tenant: tenant, RequestId: requestID, FailureFiles: true})
}

func (c *Client) listFiles(ctx context.Context, request *umbrav1.ListOutputsRequest) (outputs []*umbrav1.OutputFile, err error) {
	for request.AfterName = new(""); ; request.AfterName = &outputs[len(outputs)-1].Name {
		var page *umbrav1.ListOutputsResponse
		if err := c.resumeTransfer(ctx, func(server grpc.ClientConnInterface, _ func()) (err error) {
			page, err = umbrav1.NewOutputServiceClient(server).ListOutputs(ctx, request, c.token)
			return err
		}); err != nil {
			return nil, err
		}
		if outputs = append(outputs, page.Outputs...); !page.HasMore {
			return outputs, nil
		}
	}
}

// DownloadOutputs writes outputs, which are from ListOutputs or ListOutputsWithDirectories, below directory.
// A file appears only once it matches its digest. A later call transfers nothing
// for a file that still does, and continues a partial one. Calls for the same
// task and directory may overlap, also across processes.
func (c *Client) DownloadOutputs(ctx context.Context, tenant, requestID string, outputs []*umbrav1.OutputFile, directory string, onProgress ProgressFunc) error {
	return c.downloadFiles(ctx, tenant, requestID, outputs, directory, &outputDownload{onProgress: onProgress})
}

// DownloadStateFiles is DownloadOutputs for files from ListStateFiles.
func (c *Client) DownloadStateFiles(ctx context.Context, tenant, requestID string, files []*umbrav1.OutputFile, directory string, onProgress ProgressFunc) error {
	return c.downloadFiles(ctx, tenant, requestID, files, directory, &outputDownload{onProgress: onProgress, isState: true})
}

// DownloadFailureFiles is DownloadOutputs for files from ListFailureFiles.
func (c *Client) DownloadFailureFiles(ctx context.Context, tenant, requestID string, files []*umbrav1.OutputFile, directory string, onProgress ProgressFunc) error {
	return c.downloadFiles(ctx, tenant, requestID, files, directory, &outputDownload{onProgress: onProgress, isFailure: true})
}

func (c *Client) downloadFiles(ctx context.Context, tenant, requestID string, outputs []*umbrav1.OutputFile, directory string, download *outputDownload) error {
	found, err := c.Tasks.GetTask(ctx, &umbrav1.GetTaskRequest{Tenant: tenant, RequestId: requestID})
	if err != nil {
		return err
	}
	task := found.Task
	if err := os.MkdirAll(directory, 0o777); err != nil {
		return err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	lock, err := lockDownload(root, task.Tenant, task.RequestId)
	if err != nil {
		return err
	}
	defer lock.release()
	download.task = task
	for _, output := range outputs {
		if name, isDirectory := strings.CutSuffix(output.Name, "/"); isDirectory {
			if err := root.MkdirAll(name, 0o777); err != nil {
				return err
			}
			continue
		}
		file, err := openFileDownload(lock, output.Name, output.SizeBytes, task.Tenant, task.RequestId, output.Name)
		if err != nil {
			return err
		}
		download.queued = append(download.queued, file)
		download.doneBytes += file.offset
		download.totalBytes += output.SizeBytes
	}
	for len(download.queued) > 0 {
		if err := download.transferBatch(ctx, c); err != nil {
			return err
		}
	}
	return nil
}

// outputDownload is the state of DownloadOutputs.
type outputDownload struct {
	task                  *umbrav1.Task
	onProgress            ProgressFunc
	isState, isFailure    bool
	doneBytes, totalBytes int64
	// pending holds the unfinished files of the present batch, and queued those of later ones.
	pending, queued []*fileDownload
}

func (d *outputDownload) transferBatch(ctx context.Context, c *Client) error {
	count := 0
	for byteCount := 0; count < min(len(d.queued), MaxOutputRanges) && byteCount < maxBatchNameBytes; count++ {
		byteCount += len(d.queued[count].name)
	}
	d.pending, d.queued = d.queued[:count], d.queued[count:]
	err := followResumableStream(ctx, c,
		func(ctx context.Context, server grpc.ClientConnInterface) (umbrav1.OutputService_ReadOutputsClient, error) {
			return umbrav1.NewOutputServiceClient(server).ReadOutputs(ctx, d.newRequest(), c.token)
		}, d.writePiece)
	for err == nil && len(d.pending) > 0 {
		err = d.finishFile("")
	}
	return err
}

func (d *outputDownload) newRequest() *umbrav1.ReadOutputsRequest {
	request := &umbrav1.ReadOutputsRequest{Tenant: d.task.Tenant, RequestId: d.task.RequestId, IncludeSha256: true, CheckpointState: d.isState, FailureFiles: d.isFailure}
	for _, file := range d.pending {
		request.Ranges = append(request.Ranges, &umbrav1.OutputRange{Name: file.name, Offset: file.offset})
	}
	return request
}

func (d *outputDownload) writePiece(piece *umbrav1.ReadOutputsResponse) error {
	for len(d.pending) > 0 && piece.Name != d.pending[0].name {
		if err := d.finishFile(""); err != nil {
			return err
		}
	}
	if len(d.pending) == 0 || piece.Offset != d.pending[0].offset {
		return fmt.Errorf("the server sent output %q at offset %d out of order", piece.Name, piece.Offset)
	}
	if piece.Sha256 != "" {
		return d.finishFile(piece.Sha256)
	}
	if err := d.pending[0].appendData(piece.Data); err != nil {
		return err
	}
	d.doneBytes += int64(len(piece.Data))
	d.onProgress.report(d.doneBytes, d.totalBytes)
	return nil
}

// finishFile completes the first pending file, or queues it again if earlier bytes on disk were wrong.
func (d *outputDownload) finishFile(expectedSHA256 string) error {
	file := d.pending[0]
	d.pending = d.pending[1:]
	if file.offset != file.sizeBytes {
		return fmt.Errorf("the server ended output %q at offset %d, expected %d", file.name, file.offset, file.sizeBytes)
	}
	err := file.finish(expectedSHA256)
	if errors.Is(err, errStaleContent) {
		d.doneBytes -= file.sizeBytes
		d.queued = append(d.queued, file)
		return nil
	}
	return err
}

// ReadLogs passes a task's stdout and stderr to consume, each in order and once,
// across moves and server failures. With follow, it returns when the task has finished.
// A response with Loss, and no data, names logs that are missing at its position.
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
				if response.Loss == "" {
					return nil
				}
			}
			return consume(response)
		})
}
