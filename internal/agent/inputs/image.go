package inputs

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	oci "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/partial"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"github.com/kobalt-orbital/umbra/internal/base/filetree"
	"github.com/kobalt-orbital/umbra/internal/driver"
)

// The files of an image's cache entry.
const (
	imageRootName        = "root"
	imageEnvironmentName = "environment.json"
	imageArchiveName     = "archive"
)

var cellPlatform = oci.Platform{OS: "linux", Architecture: runtime.GOARCH}

// unpackImage flattens the layers of an image into directory. The archive holds an
// OCI image layout, or is the output of docker save.
func unpackImage(ctx context.Context, archivePath, directory string, limit unpackLimit) (err error) {
	archiveDirectory := filepath.Join(directory, imageArchiveName)
	defer func() { err = errors.Join(err, filetree.Remove(archiveDirectory)) }()
	if err := unpackArchive(ctx, archivePath, archiveDirectory, limit); err != nil {
		return err
	}
	image, err := openImage(archivePath, archiveDirectory)
	if err != nil {
		return fmt.Errorf("expected an OCI image layout or the output of docker save: %w", err)
	}
	config, err := image.ConfigFile()
	if err != nil {
		return err
	}
	if platform := config.Platform(); platform != nil && !platform.Satisfies(cellPlatform) {
		return fmt.Errorf("the image is for %s, and the cell is %s", platform, cellPlatform)
	}
	if err := applyLayers(ctx, image, filepath.Join(directory, imageRootName), limit); err != nil {
		return err
	}
	environment, _ := json.Marshal(config.Config.Env) // Strings always encode.
	return os.WriteFile(filepath.Join(directory, imageEnvironmentName), environment, 0o600)
}

func openImage(archivePath, directory string) (oci.Image, error) {
	if err := confineSymlinks(directory); err != nil {
		return nil, err
	}
	index, err := layout.ImageIndexFromPath(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return tarball.Image(func() (io.ReadCloser, error) { return openArchive(archivePath) }, nil)
	} else if err != nil {
		return nil, err
	}
	return findImage(index, maxIndexDepth)
}

const maxIndexDepth = 2

// findImage returns the first image of index that the cell can run.
func findImage(index oci.ImageIndex, depth int) (oci.Image, error) {
	isRunnable := func(descriptor oci.Descriptor) bool {
		return descriptor.Platform == nil || descriptor.Platform.Satisfies(cellPlatform)
	}
	images, err := partial.FindImages(index, isRunnable)
	if err != nil {
		return nil, err
	} else if len(images) > 0 {
		return images[0], nil
	}
	children, err := partial.FindIndexes(index, isRunnable)
	if len(children) == 0 || depth == 0 {
		return nil, errors.Join(err, fmt.Errorf("it has no image for %s", cellPlatform))
	}
	return findImage(children[0], depth-1)
}

// confineSymlinks refuses a symlink that leaves directory, since the library opens blobs by path.
func confineSymlinks(directory string) error {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	return fs.WalkDir(root.FS(), ".", func(name string, _ fs.DirEntry, err error) error {
		if err == nil {
			_, err = root.Stat(name)
		}
		return err
	})
}

func readImage(directory string) (*driver.Image, error) {
	image := &driver.Image{RootDirectory: filepath.Join(directory, imageRootName)}
	environment, err := os.ReadFile(filepath.Join(directory, imageEnvironmentName))
	if err != nil {
		return nil, err
	}
	return image, json.Unmarshal(environment, &image.Environment)
}
