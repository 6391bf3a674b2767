package inputs

import (
	"archive/tar"
	"context"
	"fmt"
	"io"
	"os"
	"path"
	"strings"

	oci "github.com/google/go-containerregistry/pkg/v1"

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
	// Whatever their order in a layer, replaced symlinks are removed first, then whiteouts apply, and then entries. Each step reads it.
	remover := &extractor{root: root, limit: unpackLimit{limit.maxBytes, func(int64) error { return nil }}}
	whiteoutReader := &extractor{root: root, limit: remover.limit}
	writer := &extractor{root: root, limit: limit}
	for index, layer := range layers {
		hasWhiteout := false
		err := remover.readLayer(ctx, archive, layer, diffIDs[index], func(header *tar.Header, _ io.Reader) error {
			hasWhiteout = hasWhiteout || strings.HasPrefix(path.Base(header.Name), whiteoutPrefix)
			return removeReplacedSymlink(root, header)
		})
		if err == nil && hasWhiteout {
			err = whiteoutReader.readLayer(ctx, archive, blob{name: layer.name}, diffIDs[index], whiteoutReader.removeHiddenEntries)
		}
		if err == nil {
			err = writer.readLayer(ctx, archive, blob{name: layer.name}, diffIDs[index], writer.extractUnlessWhiteout)
		}
		if err != nil {
			return fmt.Errorf("layer %d: %w", index+1, err)
		}
	}
	return nil
}

func (x *extractor) readLayer(ctx context.Context, archive *os.Root, source blob, diffID oci.Hash, apply func(*tar.Header, io.Reader) error) error {
	file, err := archive.Open(source.name)
	if err != nil {
		return err
	}
	defer file.Close()
	stored := verifyDigest(file, source.digest)
	stream, err := decompressStream(stored)
	if err != nil {
		return err
	}
	defer stream.Close()
	applyResolved := func(header *tar.Header, content io.Reader) (err error) {
		if header.Name, err = resolveParent(x.root, header.Name); err == nil && header.Typeflag == tar.TypeLink {
			header.Linkname, err = resolveParent(x.root, cleanEntryName(header.Linkname))
		}
		if err != nil {
			return err
		}
		return apply(header, content)
	}
	if err := x.readEntries(ctx, verifyDigest(stream, diffID), applyResolved); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, stored)
	return err
}

func (x *extractor) extractUnlessWhiteout(header *tar.Header, content io.Reader) error {
	if strings.HasPrefix(path.Base(header.Name), whiteoutPrefix) {
		return nil
	}
	return x.extractEntry(header, content)
}

// removeReplacedSymlink removes a lower symlink with the name of header, so that no other name of its layer
// follows it. A hard link is exempt, since it may name itself as its target.
func removeReplacedSymlink(root *os.Root, header *tar.Header) error {
	if _, err := root.Readlink(header.Name); err == nil && header.Typeflag != tar.TypeLink {
		return root.Remove(header.Name)
	}
	return nil
}

// removeHiddenEntries removes what a whiteout hides of the lower layers.
func (x *extractor) removeHiddenEntries(header *tar.Header, _ io.Reader) error {
	directory, baseName := path.Dir(header.Name), path.Base(header.Name)
	hiddenName, isWhiteout := strings.CutPrefix(baseName, whiteoutPrefix)
	var err error
	switch {
	case baseName == opaqueWhiteout:
		err = x.removeChildren(directory)
	case isWhiteout && hiddenName != "" && hiddenName != "." && hiddenName != "..":
		err = x.root.RemoveAll(path.Join(directory, hiddenName))
	}
	if filetree.IsRemoved(err) {
		return nil
	}
	return err
}

func (x *extractor) removeChildren(directory string) error {
	file, err := x.root.Open(directory)
	if err != nil {
		return err
	}
	defer file.Close()
	baseNames, err := file.Readdirnames(-1)
	for index := 0; err == nil && index < len(baseNames); index++ {
		err = x.root.RemoveAll(path.Join(directory, baseNames[index]))
	}
	return err
}
