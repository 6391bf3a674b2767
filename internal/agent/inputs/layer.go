package inputs

import (
	"archive/tar"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path"
	"strings"

	oci "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/partial"
	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/filetree"
)

const (
	whiteoutPrefix = ".wh."
	opaqueWhiteout = ".wh..wh..opq"
)

// applyLayers extracts the layers of image into a new directory, from the lowest, as layer.md of the OCI image
// specification defines. mutate.Extract starts from the highest, and so gives a hard link the content of a later file.
// diffIDs has the digest of each layer's uncompressed content.
func applyLayers(ctx context.Context, archive *os.Root, layers []blob, diffIDs []oci.Hash, directory string, limit unpackLimit) error {
	if len(layers) != len(diffIDs) {
		return fmt.Errorf("the manifest has %d layers, and the configuration has %d diff_ids", len(layers), len(diffIDs))
	}
	root, err := createRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	shared := &extractor{root: root, limit: limit}
	for index, layer := range layers {
		x := layerExtractor{shared, map[string]bool{".": true}}
		if err := x.applyLayer(ctx, archive, layer, diffIDs[index]); err != nil {
			return fmt.Errorf("layer %d: %w", index+1, err)
		}
	}
	return nil
}

// layerExtractor applies one layer.
type layerExtractor struct {
	*extractor
	// isInLayer holds the names of the entries so far, and of their ancestors. A whiteout spares them.
	isInLayer map[string]bool
}

// storedLayer lets the library detect and undo the compression of a layer.
type storedLayer struct {
	partial.CompressedLayer
	content io.Reader
}

func (l storedLayer) Compressed() (io.ReadCloser, error) { return io.NopCloser(l.content), nil }

func (x layerExtractor) applyLayer(ctx context.Context, archive *os.Root, source blob, diffID oci.Hash) error {
	file, err := archive.Open(source.name)
	if err != nil {
		return err
	}
	defer file.Close()
	stored := verifyDigest(file, source.digest)
	layer, err := partial.CompressedToLayer(storedLayer{content: stored})
	if err != nil {
		return err
	}
	stream, err := layer.Uncompressed()
	if err != nil {
		return err
	}
	defer stream.Close()
	apply := func(header *tar.Header, content io.Reader) error { return x.applyEntry(ctx, header, content) }
	if err := x.readEntries(ctx, verifyDigest(stream, diffID), apply); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, stored)
	return err
}

func (x layerExtractor) applyEntry(ctx context.Context, header *tar.Header, content io.Reader) error {
	directory, baseName := path.Dir(header.Name), path.Base(header.Name)
	if baseName == opaqueWhiteout {
		return x.removeLowerChildren(ctx, directory)
	}
	if hiddenName, isWhiteout := strings.CutPrefix(baseName, whiteoutPrefix); isWhiteout {
		return x.removeLowerEntry(ctx, directory, hiddenName)
	}
	for name := header.Name; !x.isInLayer[name]; name = path.Dir(name) {
		x.isInLayer[name] = true
	}
	return x.extractEntry(header, content)
}

// removeLowerEntry removes what the lower layers have at and below baseName in directory.
func (x layerExtractor) removeLowerEntry(ctx context.Context, directory, baseName string) error {
	name := path.Join(directory, baseName)
	if x.isInLayer[name] {
		return x.removeLowerChildren(ctx, name)
	}
	if isDirectory, err := x.isDirectory(directory); !isDirectory {
		return err
	}
	return x.root.RemoveAll(name)
}

func (x layerExtractor) removeLowerChildren(ctx context.Context, directory string) error {
	if isDirectory, err := x.isDirectory(directory); !isDirectory {
		return err
	}
	file, err := x.root.Open(directory)
	if err != nil {
		return err
	}
	baseNames, err := file.Readdirnames(-1)
	file.Close()
	for index := 0; err == nil && index < len(baseNames); index++ {
		err = cmp.Or(x.removeLowerEntry(ctx, directory, baseNames[index]), context.Cause(ctx))
	}
	return err
}

// isDirectory is false for a path through a symlink: a layer that replaces a directory with one may still list whiteouts in it.
func (x layerExtractor) isDirectory(name string) (bool, error) {
	root, err := x.root.Open(".")
	if err != nil {
		return false, err
	}
	defer root.Close()
	descriptor, err := unix.Openat2(int(root.Fd()), name, &unix.OpenHow{
		Flags: unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS,
	})
	if filetree.IsRemoved(err) {
		return false, nil
	} else if err != nil {
		return false, &os.PathError{Op: "openat2", Path: name, Err: err}
	}
	return true, unix.Close(descriptor)
}
