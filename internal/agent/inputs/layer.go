package inputs

import (
	"archive/tar"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"

	oci "github.com/google/go-containerregistry/pkg/v1"

	"github.com/kobalt-orbital/umbra/internal/base/filetree"
)

const (
	whiteoutPrefix = ".wh."
	opaqueWhiteout = ".wh..wh..opq"
	// maxRemovalBytes bounds the memory for the names with which one layer removes lower entries.
	maxRemovalBytes = 128 << 20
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
	// Whatever their order in a layer, its removals apply before its entries. Each step reads it.
	remover := &extractor{root: root, limit: unpackLimit{limit.maxBytes, func(int64) error { return nil }}}
	writer := &extractor{root: root, limit: limit}
	for index, layer := range layers {
		err := remover.applyRemovals(ctx, archive, layer, diffIDs[index])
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
	if err := x.readEntries(ctx, verifyDigest(stream, diffID), apply); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, stored)
	return err
}

func isWhiteout(name string) bool { return strings.HasPrefix(path.Base(name), whiteoutPrefix) }

func (x *extractor) extractUnlessWhiteout(header *tar.Header, content io.Reader) (err error) {
	if isWhiteout(header.Name) {
		return nil
	}
	if header.Name, err = resolveParent(x.root, header.Name); err == nil && header.Typeflag == tar.TypeLink {
		header.Linkname, err = resolveParent(x.root, cleanEntryName(header.Linkname))
	}
	if err != nil {
		return err
	}
	return x.extractEntry(header, content)
}

// applyRemovals applies the whiteouts of a layer, and removes the lower symlinks that its entries replace. It
// goes in order of depth, so that no name of the layer follows a symlink that the layer removes.
func (x *extractor) applyRemovals(ctx context.Context, archive *os.Root, layer blob, diffID oci.Hash) error {
	var names []string
	nameBytes := 0
	err := x.readLayer(ctx, archive, layer, diffID, func(header *tar.Header, _ io.Reader) error {
		// A hard link may name itself as its target.
		if isWhiteout(header.Name) || header.Typeflag != tar.TypeLink && isSymlink(x.root, header.Name) {
			names, nameBytes = append(names, strings.Clone(header.Name)), nameBytes+len(header.Name)
		}
		if nameBytes > maxRemovalBytes {
			return fmt.Errorf("the paths of its whiteouts and replaced symlinks have more than %d bytes", maxRemovalBytes)
		}
		return nil
	})
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(strings.Count(a, "/"), strings.Count(b, "/")) })
	for index := 0; err == nil && index < len(names); index++ {
		err = cmp.Or(x.removeHiddenEntries(names[index]), context.Cause(ctx))
	}
	return err
}

// removeHiddenEntries removes what the whiteout with name hides of the lower layers, or else the symlink with name.
func (x *extractor) removeHiddenEntries(name string) error {
	name, err := resolveParent(x.root, name)
	directory, baseName := path.Dir(name), path.Base(name)
	hiddenName, hasPrefix := strings.CutPrefix(baseName, whiteoutPrefix)
	switch {
	case err != nil:
	case !hasPrefix && isSymlink(x.root, name):
		err = x.root.Remove(name)
	case baseName == opaqueWhiteout:
		err = x.removeChildren(directory)
	case hasPrefix && hiddenName != "" && hiddenName != "." && hiddenName != "..":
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
