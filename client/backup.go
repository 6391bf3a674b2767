package client

import (
	"context"
	"errors"
	"io"
	"os"

	"google.golang.org/grpc"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

// DownloadBackup replaces the content of file with a backup of the cluster. A backup cannot be resumed,
// so each retry starts again, and the retry timeout counts from the first failure.
func (c *Client) DownloadBackup(ctx context.Context, file *os.File) error {
	return c.resumeTransfer(ctx, func(server grpc.ClientConnInterface, _ func()) error {
		if err := file.Truncate(0); err != nil {
			return err
		}
		destination := io.NewOffsetWriter(file, 0)
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := umbrav1.NewBackupServiceClient(server).CreateBackup(ctx, &umbrav1.CreateBackupRequest{}, c.token)
		for err == nil {
			var response *umbrav1.CreateBackupResponse
			if response, err = stream.Recv(); errors.Is(err, io.EOF) {
				return nil
			} else if err == nil {
				_, err = destination.Write(response.Data)
			}
		}
		return err
	})
}
