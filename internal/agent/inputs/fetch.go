package inputs

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
)

// A server may name a cell as a source just before that cell begins its own fetch.
const (
	announcementPollCount    = 20
	announcementPollInterval = 25 * time.Millisecond
)

// Tree is a stored version's result tree, on this cell or another.
type Tree interface {
	ListFiles() ([]checkpoint.FileInfo, error)
	ListEmptyDirectories() ([]string, error)
	ReadFile(path string, offset int64, consume func([]byte) error) error
	Close()
}

// Network is a cell's access to the sources of inputs.
type Network interface {
	// LocateInputs asks a server where the content of some of a task's inputs is.
	LocateInputs(ctx context.Context, request *agentpb.LocateInputsRequest) ([]*agentpb.InputSource, error)
	// OpenOwnCopy fails unless this cell holds a replica.
	OpenOwnCopy(ctx context.Context, source *agentpb.InputSource) (Tree, error)
	// OpenCache opens what [Cache.OpenForPeer] returns for key on the cell.
	OpenCache(ctx context.Context, cell *agentpb.InputHolder, key string) (Tree, error)
	OpenReplica(ctx context.Context, cell *agentpb.InputHolder, source *agentpb.InputSource) (Tree, error)
	// PaceReception blocks until the cell's heat allows byteCount received bytes.
	PaceReception(ctx context.Context, byteCount int) error
}

// OpenForPeer returns the directory of the entry of key for another cell to read, and a function that ends the read.
func (c *Cache) OpenForPeer(ctx context.Context, key string) (directory string, release func(), err error) {
	e, isKnown := c.acquireForPeer(ctx, key)
	for count := 0; !isKnown && count < announcementPollCount && wait.Sleep(ctx, announcementPollInterval); count++ {
		e, isKnown = c.acquireForPeer(ctx, key)
	}
	if e == nil {
		return "", nil, fmt.Errorf("cached input: %w", checkpoint.ErrNotFound)
	}
	return e.directory, e.release, nil
}

// computeKey names the content of source for tenant. Only a cell that a server has told of the content can compute it.
func computeKey(tenant string, source *agentpb.InputSource) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %x", tenant, source.ResultTree))
	return hex.EncodeToString(digest[:])
}

// fetchContent fills e from the nearest source that works: this cell, a cache on its platform, or a replica.
func (s *Staging) fetchContent(ctx context.Context, e *entry, key string, source *agentpb.InputSource) error {
	if e.copiedPaths == nil {
		e.copiedPaths = map[string]copiedFile{}
	}
	countReceived := func(byteCount int) error {
		s.receivedBytes.Add(int64(byteCount))
		return s.network.PaceReception(ctx, byteCount)
	}
	var failures []error
	copyFrom := func(onRead func(int) error, open func() (Tree, error)) bool {
		tree, err := open()
		if err == nil {
			err = copyContent(tree, source, e.directory, e.copiedPaths, onRead)
			tree.Close()
		}
		failures = append(failures, err)
		return err == nil
	}
	if copyFrom(func(int) error { return nil }, func() (Tree, error) { return s.network.OpenOwnCopy(ctx, source) }) {
		return nil
	}
	for _, cell := range source.Caches {
		e.setDependsOnPeer(true)
		isCopied := copyFrom(countReceived, func() (Tree, error) { return s.network.OpenCache(ctx, cell, key) })
		e.setDependsOnPeer(false)
		if isCopied {
			return nil
		}
	}
	for _, cell := range source.Replicas {
		if copyFrom(countReceived, func() (Tree, error) { return s.network.OpenReplica(ctx, cell, source) }) {
			return nil
		}
	}
	if fileErr, isLocal := errors.AsType[*os.PathError](failures[len(failures)-1]); isLocal {
		return fileErr
	}
	return fmt.Errorf("%w: %s", ErrUnavailable, errors.Join(failures...).Error())
}

// ErrUnavailable means that no cell has served an input. A later attempt may succeed.
var ErrUnavailable = errors.New("no cell serves the input")

// copyContent copies the file or directory source.Path of tree to the same path in directory. It continues an earlier call.
func copyContent(tree Tree, source *agentpb.InputSource, directory string, copiedPaths map[string]copiedFile, onRead func(byteCount int) error) error {
	files, err := tree.ListFiles()
	if err != nil {
		return err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	for _, info := range files {
		if info.Path == source.Path || strings.HasPrefix(info.Path, source.Path+"/") {
			if err := copyFile(tree, info.Path, source.Sha256, root, copiedPaths, onRead); err != nil {
				return err
			}
		}
	}
	if source.Sha256 == "" {
		return copyEmptyDirectories(tree, source, directory)
	}
	_, err = os.Stat(filepath.Join(directory, source.Path))
	return err
}

// copyEmptyDirectories creates source.Path, which a task without outputs may lack, and the empty directories of tree below it.
func copyEmptyDirectories(tree Tree, source *agentpb.InputSource, directory string) error {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	parent := source.Path
	names, err := tree.ListEmptyDirectories()
	for _, name := range append(names, parent) {
		if err == nil && strings.HasPrefix(name+"/", parent+"/") {
			err = createDirectories(root, name)
		}
	}
	return err
}

// copiedFile describes the bytes that a fetch has written to a file.
type copiedFile struct {
	checksum   xxh3.Uint128
	isComplete bool
}

// copyFile checks the file against expectedDigest, unless that is empty. Inputs may be programs, so it is executable.
func copyFile(tree Tree, name, expectedDigest string, root *os.Root, copiedPaths map[string]copiedFile, onRead func(byteCount int) error) (err error) {
	if err := createDirectories(root, filepath.Dir(name)); err != nil {
		return err
	}
	file, err := createFile(root, name, 0, 0o755)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close(), root.Chtimes(name, fixedTime, fixedTime)) }()
	hash, checksum := sha256.New(), xxh3.New()
	hashers := io.MultiWriter(hash, checksum)
	offset, err := io.Copy(hashers, file)
	if err != nil {
		return err
	}
	if copied := copiedPaths[name]; copied.checksum == checksum.Sum128() {
		if copied.isComplete {
			return nil
		}
	} else if offset > 0 { // The file differs from what an earlier attempt wrote.
		hash.Reset()
		checksum.Reset()
		offset, err = file.Seek(0, io.SeekStart)
		if err := errors.Join(err, file.Truncate(0)); err != nil {
			return err
		}
	}
	defer func() { copiedPaths[name] = copiedFile{checksum.Sum128(), err == nil} }()
	err = tree.ReadFile(name, offset, func(data []byte) error {
		byteCount, err := file.Write(data)
		_, _ = hashers.Write(data[:byteCount]) // A hash returns no error.
		return errors.Join(err, onRead(len(data)))
	})
	if digest := hex.EncodeToString(hash.Sum(nil)); err == nil && expectedDigest != "" && digest != expectedDigest {
		return errors.Join(fmt.Errorf("sha256=%s, expected %s", digest, expectedDigest), file.Truncate(0))
	}
	return err
}
