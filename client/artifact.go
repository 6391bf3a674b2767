package client

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"

	"google.golang.org/grpc"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

// MaxUploadPartBytes bounds UploadArtifactRequest.Data.
const MaxUploadPartBytes = 2 << 20

// ProgressFunc is told how many bytes of a transfer are done. It may be nil.
type ProgressFunc func(doneBytes, totalBytes int64)

func (f ProgressFunc) report(doneBytes, totalBytes int64) {
	if f != nil {
		f(doneBytes, totalBytes)
	}
}

func computeSHA256(content io.Reader) (string, error) {
	hasher := sha256.New()
	_, err := io.Copy(hasher, content)
	return hex.EncodeToString(hasher.Sum(nil)), err
}

// UploadArtifact stores content under name, and returns once it has three
// verified copies. It continues an earlier upload of the same content, and does
// nothing if that is complete. tenant may be empty for a tenant's token.
func (c *Client) UploadArtifact(ctx context.Context, tenant, name string, content io.ReaderAt, sizeBytes int64, onProgress ProgressFunc) (*umbrav1.Artifact, error) {
	digest, err := computeSHA256(io.NewSectionReader(content, 0, sizeBytes))
	if err != nil {
		return nil, err
	}
	created, err := umbrav1.NewArtifactServiceClient(c).CreateArtifact(ctx,
		&umbrav1.CreateArtifactRequest{Tenant: tenant, Name: name, SizeBytes: sizeBytes, Sha256: digest})
	if err != nil {
		return nil, err
	}
	artifact := created.Artifact
	request := &umbrav1.UploadArtifactRequest{Tenant: tenant, Name: name}
	part := make([]byte, min(sizeBytes, MaxUploadPartBytes))
	err = c.resumeTransfer(ctx, func(server grpc.ClientConnInterface, reportProgress func()) error {
		for !artifact.Complete {
			response, err := umbrav1.NewArtifactServiceClient(server).UploadArtifact(ctx, request, c.token)
			if err != nil {
				return err
			}
			reportProgress()
			onProgress.report(response.NextOffset, sizeBytes)
			artifact, request.Offset = response.Artifact, response.NextOffset
			request.Data = part[:max(0, min(int64(len(part)), sizeBytes-request.Offset))]
			if _, err := io.ReadFull(io.NewSectionReader(content, request.Offset, sizeBytes), request.Data); err != nil {
				return fmt.Errorf("read content at offset %d: %w", request.Offset, err)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return artifact, nil
}

// DownloadArtifact writes an artifact to path, which appears only once it is
// complete and matches its digest. It continues an earlier download.
func (c *Client) DownloadArtifact(ctx context.Context, tenant, name, path string, onProgress ProgressFunc) (*umbrav1.Artifact, error) {
	found, err := umbrav1.NewArtifactServiceClient(c).GetArtifact(ctx, &umbrav1.GetArtifactRequest{Tenant: tenant, Name: name})
	if err != nil {
		return nil, err
	}
	artifact := found.Artifact
	file, err := os.OpenFile(filepath.Join(filepath.Dir(path), formatPartialName(artifact.Sha256)), os.O_RDWR|os.O_CREATE, 0o666)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	offset, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	err = followResumableStream(ctx, c,
		func(ctx context.Context, server grpc.ClientConnInterface) (umbrav1.ArtifactService_ReadArtifactClient, error) {
			request := &umbrav1.ReadArtifactRequest{Tenant: tenant, Name: name, Offset: offset}
			return umbrav1.NewArtifactServiceClient(server).ReadArtifact(ctx, request, c.token)
		},
		func(response *umbrav1.ReadArtifactResponse) error {
			count, err := file.Write(response.Data)
			offset += int64(count)
			onProgress.report(offset, artifact.SizeBytes)
			return err
		})
	if err != nil {
		return nil, err
	}
	digest, err := computeSHA256(io.NewSectionReader(file, 0, offset))
	if err == nil && digest != artifact.Sha256 {
		err = errors.Join(fmt.Errorf("downloaded content has sha256 %s, expected %s", digest, artifact.Sha256), os.Remove(file.Name()))
	}
	if err != nil {
		return nil, err
	}
	return artifact, os.Rename(file.Name(), path)
}

// formatPartialName returns the name of the unfinished download of the content
// that identity stands for.
func formatPartialName(identity ...any) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%#v", identity))
	return fmt.Sprintf(".umbra-%x.partial", digest[:16])
}

// ListArtifacts yields a tenant's artifacts in order of name.
func (c *Client) ListArtifacts(ctx context.Context, tenant string) iter.Seq2[*umbrav1.Artifact, error] {
	return iteratePages(ctx, func(ctx context.Context, pageToken string) ([]*umbrav1.Artifact, string, error) {
		page, err := umbrav1.NewArtifactServiceClient(c).ListArtifacts(ctx,
			&umbrav1.ListArtifactsRequest{Tenant: tenant, PageSize: maxPageSize, PageToken: pageToken})
		return page.GetArtifacts(), page.GetNextPageToken(), err
	})
}
