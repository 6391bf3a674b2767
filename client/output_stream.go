package client

import (
	"context"
	"fmt"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

// StreamOutput writes the named file of the task that source selects, from offset on and across server failures. It returns
// the SHA-256 digest of the whole file in hexadecimal, and does not verify that. With the file's size as offset, it transfers only the digest.
func (c *Client) StreamOutput(ctx context.Context, source *umbrav1.ReadOutputsRequest, name string, offset int64, writer io.Writer) (digest string, err error) {
	open := func(ctx context.Context, server grpc.ClientConnInterface) (umbrav1.OutputService_ReadOutputsClient, error) {
		request := proto.CloneOf(source)
		request.IncludeSha256, request.Ranges = true, []*umbrav1.OutputRange{{Name: name, Offset: offset}}
		return umbrav1.NewOutputServiceClient(server).ReadOutputs(ctx, request, c.token)
	}
	err = followResumableStream(ctx, c, open, func(piece *umbrav1.ReadOutputsResponse) error {
		if piece.Offset != offset {
			return fmt.Errorf("the server sent output %q at offset %d, expected %d", piece.Name, piece.Offset, offset)
		}
		offset, digest = offset+int64(len(piece.Data)), piece.Sha256
		_, err := writer.Write(piece.Data)
		return err
	})
	return digest, err
}
