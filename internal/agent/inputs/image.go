package inputs

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"github.com/kobalt-orbital/umbra/internal/base/filetree"
	"github.com/kobalt-orbital/umbra/internal/driver"
)

// The files of an image's cache entry.
const (
	imageRootName        = "root"
	imageEnvironmentName = "environment.json"
	imageArchiveName     = "archive"
)

// unpackImage flattens the layers of an image into directory. The archive holds an
// OCI image layout, or is the output of docker save.
func unpackImage(ctx context.Context, archivePath, directory string, limit unpackLimit) (err error) {
	archiveDirectory := filepath.Join(directory, imageArchiveName)
	defer func() { err = errors.Join(err, filetree.Remove(archiveDirectory)) }()
	if err := unpackArchive(ctx, archivePath, archiveDirectory, limit); err != nil {
		return err
	}
	archive, err := os.OpenRoot(archiveDirectory)
	if err != nil {
		return err
	}
	defer archive.Close()
	manifest, err := findImage(ctx, archive)
	if err != nil {
		return err
	}
	var config imageConfig
	if err := readDocument(archive, manifest.config, &config); err != nil {
		return err
	}
	if !config.isRunnable() {
		return newPlatformError(config.Platform)
	}
	if err := applyLayers(ctx, archive, manifest.layers, config.RootFS.DiffIDs, filepath.Join(directory, imageRootName), limit); err != nil {
		return err
	}
	environment, _ := json.Marshal(config.Config.Env) // Strings always encode.
	return os.WriteFile(filepath.Join(directory, imageEnvironmentName), environment, 0o600)
}

func readImage(directory string) (*driver.Image, error) {
	image := &driver.Image{RootDirectory: filepath.Join(directory, imageRootName)}
	environment, err := os.ReadFile(filepath.Join(directory, imageEnvironmentName))
	if err != nil {
		return nil, err
	}
	return image, json.Unmarshal(environment, &image.Environment)
}
