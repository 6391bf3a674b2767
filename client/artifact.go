package client

import (
	"archive/tar"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

// MaxUploadPartBytes bounds UploadArtifactRequest.Data.
const MaxUploadPartBytes = 2 << 20

const (
	minUploadPartBytes = 32 << 10
	// uploadPartDuration is well below the keepalive's timeout, whose ping waits behind the part.
	uploadPartDuration = 2 * time.Second
)

// computePartBytes returns the size of the part that follows one of sentBytes, which took elapsed.
func computePartBytes(sentBytes int, elapsed time.Duration) int64 {
	growth := min(4, uploadPartDuration.Seconds()/elapsed.Seconds())
	return min(max(minUploadPartBytes, int64(float64(sentBytes)*growth)), MaxUploadPartBytes)
}

// contextWriter fails once ctx has ended, so that local work can be interrupted.
type contextWriter struct {
	ctx    context.Context
	writer io.Writer
}

func (w contextWriter) Write(data []byte) (int, error) {
	if err := w.ctx.Err(); err != nil {
		return 0, status.FromContextError(err).Err()
	}
	return w.writer.Write(data)
}

// ProgressFunc is told how many bytes of a transfer are done. It may be nil.
type ProgressFunc func(doneBytes, totalBytes int64)

func (f ProgressFunc) report(doneBytes, totalBytes int64) {
	if f != nil {
		f(doneBytes, totalBytes)
	}
}

// TriggeringArtifact, as the artifact of a scheduled task's input, stands for the one that has caused the run.
const TriggeringArtifact = "$artifact"

// UploadOption changes the creation of an artifact.
type UploadOption func(*umbrav1.CreateArtifactRequest)

// WithLabels gives an artifact labels, by which it triggers schedules.
func WithLabels(labels map[string]string) UploadOption {
	return func(request *umbrav1.CreateArtifactRequest) { request.Labels = labels }
}

// UploadArtifact stores content under name, and returns once it has three
// verified copies. It continues an earlier upload of the same content, and does
// nothing if that is complete. tenant may be empty for a tenant's token.
func (c *Client) UploadArtifact(ctx context.Context, tenant, name string, content io.ReaderAt, sizeBytes int64, onProgress ProgressFunc, options ...UploadOption) (*umbrav1.Artifact, error) {
	return c.uploadContent(ctx, &umbrav1.CreateArtifactRequest{Tenant: tenant, Name: name, SizeBytes: sizeBytes}, content, onProgress, options)
}

// UploadDirectory is UploadArtifact for a tree, such as an os.DirFS, which a job then sees as a directory.
// It omits FIFOs, sockets and devices.
func (c *Client) UploadDirectory(ctx context.Context, tenant, name string, tree fs.FS, onProgress ProgressFunc, options ...UploadOption) (*umbrav1.Artifact, error) {
	file, err := os.CreateTemp("", "umbra-*.tar")
	if err != nil {
		return nil, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	archive := tar.NewWriter(contextWriter{ctx, file})
	if err := errors.Join(archive.AddFS(archivableTree{tree}), archive.Close()); err != nil {
		return nil, fmt.Errorf("archive the directory: %w", err)
	}
	sizeBytes, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	return c.UploadArchive(ctx, tenant, name, file, sizeBytes, onProgress, options...)
}

// UploadArchive is UploadDirectory for a tar archive, plain or compressed with gzip.
func (c *Client) UploadArchive(ctx context.Context, tenant, name string, content io.ReaderAt, sizeBytes int64, onProgress ProgressFunc, options ...UploadOption) (*umbrav1.Artifact, error) {
	return c.uploadContent(ctx, &umbrav1.CreateArtifactRequest{Tenant: tenant, Name: name, SizeBytes: sizeBytes, IsDirectory: true}, content, onProgress, options)
}

func (c *Client) uploadContent(ctx context.Context, create *umbrav1.CreateArtifactRequest, content io.ReaderAt, onProgress ProgressFunc, options []UploadOption) (_ *umbrav1.Artifact, err error) {
	for _, apply := range options {
		apply(create)
	}
	sizeBytes := create.SizeBytes
	hasher := sha256.New()
	if _, err := io.Copy(contextWriter{ctx, hasher}, io.NewSectionReader(content, 0, sizeBytes)); err != nil {
		return nil, err
	}
	create.Sha256 = hex.EncodeToString(hasher.Sum(nil))
	created, err := umbrav1.NewArtifactServiceClient(c).CreateArtifact(ctx, create)
	if err != nil {
		return nil, err
	}
	artifact := created.Artifact
	request := &umbrav1.UploadArtifactRequest{Tenant: create.Tenant, Name: create.Name}
	part := make([]byte, min(sizeBytes, MaxUploadPartBytes))
	err = c.resumeTransfer(ctx, func(server grpc.ClientConnInterface, reportProgress func()) error {
		// The previous attempt may have failed because the link became too slow for its part.
		request.Data = request.Data[:min(len(request.Data), minUploadPartBytes)]
		for !artifact.Complete {
			startTime := time.Now()
			response, err := umbrav1.NewArtifactServiceClient(server).UploadArtifact(ctx, request, c.token)
			if err != nil {
				return err
			}
			if stored := response.Artifact; stored.GetSha256() != create.Sha256 || stored.GetIsDirectory() != create.IsDirectory {
				return status.Errorf(codes.AlreadyExists, "artifact %q was replaced by other content during its upload", create.Name)
			}
			reportProgress()
			partBytes := computePartBytes(len(request.Data), time.Since(startTime))
			onProgress.report(response.NextOffset, sizeBytes)
			artifact, request.Offset = response.Artifact, response.NextOffset
			request.Data = part[:max(0, min(int64(len(part)), partBytes, sizeBytes-request.Offset))]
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

// DownloadArtifact writes an artifact to path, which appears only once it
// matches its digest. It continues an earlier download, and may overlap another.
// It replaces nothing but a regular file.
func (c *Client) DownloadArtifact(ctx context.Context, tenant, name, path string, onProgress ProgressFunc) (*umbrav1.Artifact, error) {
	_, fileName := filepath.Split(path)
	if existing, err := os.Lstat(path); fileName == "" || err == nil && !existing.Mode().IsRegular() {
		return nil, status.Errorf(codes.InvalidArgument, "the destination %q is not a regular file", path)
	}
	found, err := umbrav1.NewArtifactServiceClient(c).GetArtifact(ctx, &umbrav1.GetArtifactRequest{Tenant: tenant, Name: name})
	if err != nil {
		return nil, err
	}
	artifact := found.Artifact
	root, err := os.OpenRoot(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	defer root.Close()
	lock, err := lockDownload(root, artifact.Sha256)
	if err != nil {
		return nil, err
	}
	defer lock.release()
	file, err := openFileDownload(lock, filepath.Base(path), artifact.SizeBytes, artifact.Sha256)
	if err != nil {
		return nil, err
	}
	open := func(ctx context.Context, server grpc.ClientConnInterface) (umbrav1.ArtifactService_ReadArtifactClient, error) {
		request := &umbrav1.ReadArtifactRequest{Tenant: tenant, Name: name, Offset: file.offset}
		return umbrav1.NewArtifactServiceClient(server).ReadArtifact(ctx, request, c.token)
	}
	writePiece := func(response *umbrav1.ReadArtifactResponse) error {
		err := file.appendData(response.Data)
		onProgress.report(file.offset, artifact.SizeBytes)
		return err
	}
	for {
		if err := followResumableStream(ctx, c, open, writePiece); err != nil {
			return nil, err
		}
		if err := file.finish(artifact.Sha256); err == nil {
			return artifact, nil
		} else if !errors.Is(err, errStaleContent) {
			return nil, err
		}
	}
}

// ListArtifacts yields a tenant's artifacts in order of name.
func (c *Client) ListArtifacts(ctx context.Context, tenant string) iter.Seq2[*umbrav1.Artifact, error] {
	return iteratePages(ctx, func(ctx context.Context, pageToken string) ([]*umbrav1.Artifact, string, error) {
		page, err := umbrav1.NewArtifactServiceClient(c).ListArtifacts(ctx,
			&umbrav1.ListArtifactsRequest{Tenant: tenant, PageSize: maxPageSize, PageToken: pageToken})
		return page.GetArtifacts(), page.GetNextPageToken(), err
	})
}
