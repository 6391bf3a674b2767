package checkpoint

import (
	"context"
	"fmt"
	"slices"

	pb "github.com/kobalt-orbital/umbra/internal/checkpoint/checkpointpb"
)

// OpenResultByDigest is OpenTree for a cell that is no replica. The tree's digest is its Access.Capability.
func (t *Transport) OpenResultByDigest(ctx context.Context, holder Peer, id ObjectID, version Version, digest []byte, priority Priority) (*RemoteTree, error) {
	hello := t.newTransfer(id, version, priority).newHello(pb.Operation_OPERATION_READ_RESULT)
	hello.Capability = digest
	return t.openRemoteTree(ctx, holder, hello)
}

// OpenCachedInput connects to the directory that peer's TransportConfig.OpenInput returns for key.
func (t *Transport) OpenCachedInput(ctx context.Context, peer Peer, key string, priority Priority) (*RemoteTree, error) {
	hello := t.newTransfer(0, Version{}, priority).newHello(pb.Operation_OPERATION_READ_INPUT)
	hello.Capability = []byte(key)
	return t.openRemoteTree(ctx, peer, hello)
}

// cachedInput is a directory that stays until release is called.
type cachedInput struct {
	plainDirectory
	release func()
}

func (c cachedInput) close() { c.release() }

func (t transfer) openCachedInput(ctx context.Context, key string) (fileTree, error) {
	if t.config.OpenInput == nil {
		return nil, fmt.Errorf("cached input: %w", ErrNotFound)
	}
	directory, release, err := t.config.OpenInput(ctx, key)
	return cachedInput{plainDirectory(directory), release}, err
}

// LocalTree has the reading methods of a [RemoteTree], for a tree in this store.
type LocalTree struct {
	ctx  context.Context
	tree *storedTree
}

// OpenResult opens the result tree of a version, which is read until ctx ends. It must be closed.
func (s *Store) OpenResult(ctx context.Context, id ObjectID, version Version) (*LocalTree, error) {
	tree, err := s.openTree(id, version, ResultTree)
	return &LocalTree{ctx, tree}, err
}

// Close releases the tree.
func (l *LocalTree) Close() { l.tree.close() }

// ListFiles is [RemoteTree.ListFiles].
func (l *LocalTree) ListFiles() ([]FileInfo, error) {
	files, err := l.tree.iterateFiles()
	return slices.Collect(files), err
}

// ReadFile is [RemoteTree.ReadFile].
func (l *LocalTree) ReadFile(path string, offset int64, consume func(data []byte) error) error {
	return l.tree.readFile(l.ctx, path, offset, consumer(consume))
}

// consumer is an io.Writer that passes on each write.
type consumer func(data []byte) error

func (consume consumer) Write(data []byte) (int, error) { return len(data), consume(data) }
