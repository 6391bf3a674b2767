package main

import (
	"context"
	"io"
	"path"
	"strings"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/cmd/umbra/internal/objectstore"
)

// outputExporter streams files of tasks to the objects below destination. selection says which kind of file.
type outputExporter struct {
	cluster     *connection
	destination objectstore.Location
	selection   *umbrav1.ReadOutputsRequest
}

// exportFiles is client.DownloadOutputs with a directory that is relative to the destination. It omits empty directories.
func (e outputExporter) exportFiles(ctx context.Context, tenant, requestID string, outputs []*umbrav1.OutputFile, directory string, _ client.ProgressFunc) error {
	source := proto.CloneOf(e.selection)
	source.Tenant, source.RequestId = tenant, requestID
	_, err := callConcurrently(len(outputs), func(index int) (*umbrav1.OutputFile, error) {
		output := outputs[index]
		if strings.HasSuffix(output.Name, "/") {
			return nil, nil
		}
		return nil, e.destination.Join(path.Join(directory, output.Name)).Put(ctx, output.SizeBytes, func(offset int64, writer io.Writer) (string, error) {
			return e.cluster.StreamOutput(ctx, source, output.Name, offset, writer)
		})
	})
	return err
}
