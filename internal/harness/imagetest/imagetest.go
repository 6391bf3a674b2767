// Package imagetest builds OCI image archives for tests, without a registry.
package imagetest

import (
	"archive/tar"
	"bytes"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"testing"

	oci "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"github.com/google/go-containerregistry/pkg/name"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// Build returns an image for this machine. Each layer is a tar archive, the lowest first.
func Build(t testing.TB, environment []string, layers ...[]byte) oci.Image {
	t.Helper()
	image := require.Value(mutate.ConfigFile(empty.Image, &oci.ConfigFile{OS: "linux", Architecture: runtime.GOARCH, Config: oci.Config{Env: environment}}))
	for _, content := range layers {
		layer := require.Value(tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(content)), nil }))
		image = require.Value(mutate.AppendLayers(image, layer))
	}
	return image
}

var libraryPattern = regexp.MustCompile(`(?m)(/\S+) \(0x`)

// BuildProgramLayer returns a layer with the named programs of this machine in /bin, and their shared libraries.
func BuildProgramLayer(t testing.TB, programs ...string) []byte {
	t.Helper()
	sources := map[string]string{}
	for _, program := range programs {
		path := require.Value(exec.LookPath(program))
		sources["/bin/"+program] = path
		libraries, _ := exec.CommandContext(t.Context(), "ldd", path).Output() // It fails for a static program.
		for _, match := range libraryPattern.FindAllStringSubmatch(string(libraries), -1) {
			sources[match[1]] = match[1]
		}
	}
	var layer bytes.Buffer
	archive := tar.NewWriter(&layer)
	for path, source := range sources {
		content := require.Value(os.ReadFile(source))
		require.NoError(t, archive.WriteHeader(&tar.Header{Name: path[1:], Mode: 0o755, Size: int64(len(content))}))
		require.Value(archive.Write(content))
	}
	require.NoError(t, archive.Close())
	return layer.Bytes()
}

// WriteLayout returns the path of a tar archive of an OCI image layout.
func WriteLayout(t testing.TB, image oci.Image) string {
	t.Helper()
	directory := t.TempDir()
	require.NoError(t, require.Value(layout.Write(directory, empty.Index)).AppendImage(image))
	file := require.Value(os.Create(filepath.Join(t.TempDir(), "layout.tar")))
	defer file.Close()
	archive := tar.NewWriter(file)
	require.NoError(t, archive.AddFS(os.DirFS(directory)))
	require.NoError(t, archive.Close())
	return file.Name()
}

// WriteDockerArchive returns the path of a file like that of docker save.
func WriteDockerArchive(t testing.TB, image oci.Image) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "docker.tar")
	require.NoError(t, tarball.WriteToFile(path, require.Value(name.NewTag("test:latest")), image))
	return path
}
