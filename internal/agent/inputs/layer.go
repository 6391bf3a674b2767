package inputs

import (
	"archive/tar"
	"context"
	"fmt"
	"io"
	"path"
	"strings"

	oci "github.com/google/go-containerregistry/pkg/v1"
)

const (
	whiteoutPrefix = ".wh."
	opaqueWhiteout = ".wh..wh..opq"
)

// applyLayers extracts the layers of image into a new directory, from the lowest, as layer.md of the OCI image
// specification defines. mutate.Extract starts from the highest, and so gives a hard link the content of a later file.
func applyLayers(ctx context.Context, image oci.Image, directory string, limit unpackLimit) error {
	layers, err := image.Layers()
	if err != nil {
		return err
	}
	root, err := createRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	shared := &extractor{root: root, limit: limit}
	for index, layer := range layers {
		x := layerExtractor{shared, map[string]bool{".": true}}
		if err := x.applyLayer(ctx, layer); err != nil {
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

func (x layerExtractor) applyLayer(ctx context.Context, layer oci.Layer) error {
	stream, err := layer.Uncompressed()
	if err != nil {
		return err
	}
	defer stream.Close()
	return x.readEntries(ctx, stream, x.applyEntry)
}

func (x layerExtractor) applyEntry(header *tar.Header, content io.Reader) error {
	directory, baseName := path.Dir(header.Name), path.Base(header.Name)
	if baseName == opaqueWhiteout {
		return x.removeLowerChildren(directory)
	}
	if hiddenName, isWhiteout := strings.CutPrefix(baseName, whiteoutPrefix); isWhiteout {
		return x.removeLowerEntry(directory, hiddenName)
	}
	for name := header.Name; !x.isInLayer[name]; name = path.Dir(name) {
		x.isInLayer[name] = true
	}
	return x.extractEntry(header, content)
}

// removeLowerEntry removes what the lower layers have at and below baseName in directory.
func (x layerExtractor) removeLowerEntry(directory, baseName string) error {
	switch name := path.Join(directory, baseName); {
	case x.isInLayer[name]:
		return x.removeLowerChildren(name)
	case x.isDirectory(directory):
		return x.root.RemoveAll(name)
	}
	return nil
}

func (x layerExtractor) removeLowerChildren(directory string) error {
	if !x.isDirectory(directory) {
		return nil
	}
	file, err := x.root.Open(directory)
	if err != nil {
		return err
	}
	baseNames, err := file.Readdirnames(-1)
	file.Close()
	for index := 0; err == nil && index < len(baseNames); index++ {
		err = x.removeLowerEntry(directory, baseNames[index])
	}
	return err
}

// isDirectory is false for a path through a symlink: a layer that replaces a directory with one may still list whiteouts in it.
func (x layerExtractor) isDirectory(name string) bool {
	for ; name != "."; name = path.Dir(name) {
		if info, err := x.root.Lstat(name); err != nil || !info.IsDir() {
			return false
		}
	}
	return true
}
