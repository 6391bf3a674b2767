package checkpoint

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	pb "github.com/kobalt-orbital/umbra/internal/checkpoint/checkpointpb"
)

// ArtifactVersion is an artifact's only version.
var ArtifactVersion = Version{Sequence: 1}

// ImportArtifact stores the file at path, which is on the store's file system, as a complete upload would. It
// returns ErrConflict unless the content has the SHA-256 digest. The file stays, but gets a fixed modification time.
func (s *Store) ImportArtifact(ctx context.Context, id ObjectID, path string, digest []byte) error {
	o := s.acquireObject(id)
	defer o.close()
	o.uploadMutex.Lock()
	defer o.uploadMutex.Unlock()
	if _, err := s.GetSnapshot(id, ArtifactVersion); err == nil && s.Scrub(ctx, id) == nil {
		return nil
	}
	// An upload must never append to the link, so it has a directory of its own.
	directory := filepath.Join(o.directory, uploadDirectoryName+"-link")
	link := filepath.Join(directory, ArtifactPath)
	if err := errors.Join(os.RemoveAll(directory), os.MkdirAll(directory, 0o700), os.Link(path, link)); err != nil {
		return err
	}
	file, err := os.Open(link)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = s.captureUpload(ctx, id, ArtifactVersion, file, &pb.Upload{Digest: digest})
	return errors.Join(err, os.RemoveAll(directory))
}
