package main

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"runtime"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	oci "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/types"
	"github.com/minio/minio-go/v7"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/imagetest"
	"github.com/kobalt-orbital/umbra/internal/harness/storagetest"
)

// runScript runs a job with the given flags, and fails unless it succeeds.
func runScript(t *testing.T, flags, script string) {
	t.Helper()
	arguments := strings.Fields("task submit --wait --power 10W --duration 1m --deadline 1h " + flags + " -- sh -c")
	if result := executeCommand(t, "", append(arguments, script)...); result.exitCode != 0 {
		t.Fatalf("submit: %+v", result)
	}
}

func testObjectStorage(t *testing.T) {
	store := storagetest.StartObjectStore(t, "data")
	scene := make([]byte, 20<<20) // Its export has two parts.
	rand.Read(scene)
	objects := map[string][]byte{"scene.tif": scene, "tiles/a b%20é.txt": []byte("first"), "tiles/deep/empty": nil}
	for key, content := range objects {
		_, err := store.PutObject(t.Context(), "data", key, bytes.NewReader(content), int64(len(content)), minio.PutObjectOptions{})
		require.NoError(t, err)
	}
	for range 2 {
		expectCommand(t, "artifact import s3://data/scene.tif", 0, "COMPLETE", fmt.Sprintf("%x", sha256.Sum256(scene)))
		expectCommand(t, "artifact import s3://data/tiles/", 0, "COMPLETE")
	}
	runScript(t, "--id copy --group copies --input scene.tif --input tiles --output scene.tif --output tiles", `cp -rL "$UMBRA_INPUT_DIR"/* . && chmod -R u+w .`)

	for commandLine, prefix := range map[string]string{"copy --output s3://data/one": "one/", "--group copies --output s3://data/all/": "all/copy/"} {
		expectCommand(t, "task outputs "+commandLine, 0)
		for key, expected := range objects {
			object, err := store.GetObject(t.Context(), "data", prefix+key, minio.GetObjectOptions{})
			require.NoError(t, err)
			if actual, err := io.ReadAll(object); err != nil || !bytes.Equal(actual, expected) {
				t.Errorf("%s has %d bytes that differ from the %d expected ones, error = %v", prefix+key, len(actual), len(expected), err)
			}
		}
	}

	expectCommand(t, "artifact import s3://data/tiles", exitNotFound, "s3://data/tiles", "end a prefix with a slash")
	expectCommand(t, "artifact import s3://data/absent/", exitNotFound, "no object has this prefix")
	expectCommand(t, "task outputs copy --output s3://absent", exitNotFound, "s3://absent/scene.tif", "bucket does not exist")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	expectCommand(t, "artifact import s3://data/scene.tif", exitDenied, "s3://data/scene.tif", "signature")
}

func testRegistryImport(t *testing.T) {
	source := storagetest.StartRegistry(t) + "/team/imaging:3.2"
	var index oci.ImageIndex = empty.Index
	for _, platform := range []string{"s390x", runtime.GOARCH + "/v9", runtime.GOARCH} {
		image := imagetest.Build(t, []string{"BUILT_FOR=" + platform}, imagetest.BuildProgramLayer(t, "sh"))
		index = mutate.AppendManifests(index, mutate.IndexAddendum{Add: image, Descriptor: oci.Descriptor{Platform: require.Value(oci.ParsePlatform("linux/" + platform))}})
	}
	reference, err := name.ParseReference(source)
	require.NoError(t, err)
	require.NoError(t, remote.WriteIndex(reference, index))

	for range 2 {
		expectCommand(t, "artifact import docker://"+source+" --architecture "+runtime.GOARCH, 0, "imaging-3.2", "COMPLETE")
	}
	runScript(t, "--image imaging-3.2", `[ "$BUILT_FOR" = `+runtime.GOARCH+` ]`)

	expectCommand(t, "artifact import docker://"+source+" --architecture riscv64", exitFailure, "riscv64")
	expectCommand(t, "artifact import docker://"+source+"1", exitNotFound, "manifest unknown")

	pushImage := func(tagSuffix string, image oci.Image) string {
		require.NoError(t, remote.Write(require.Value(name.ParseReference(source+tagSuffix)), image))
		return "artifact import docker://" + source + tagSuffix
	}
	importCommand := pushImage("-arm64", require.Value(mutate.ConfigFile(empty.Image, &oci.ConfigFile{OS: "linux", Architecture: "arm64"})))
	expectCommand(t, importCommand+" --architecture amd64", exitFailure, "linux/arm64, expected linux/amd64")
	expectCommand(t, importCommand, 0, "COMPLETE")
	importCommand = pushImage("-windows", require.Value(mutate.ConfigFile(empty.Image, &oci.ConfigFile{OS: "windows", Architecture: "amd64"})))
	expectCommand(t, importCommand, exitFailure, "windows/amd64, expected linux")
	importCommand = pushImage("-chart", mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), "application/vnd.cncf.helm.config.v1+json"))
	expectCommand(t, importCommand, exitFailure, "helm", "expected that of a container image")
}

func testPipeImport(t *testing.T) {
	const content = "line\r\n\x00"
	result := executeCommand(t, content, "artifact", "import", "-", "--name", "piped")
	if result.exitCode != 0 || !strings.Contains(result.stdout, fmt.Sprintf("%x", sha256.Sum256([]byte(content)))) {
		t.Errorf("result = %+v, expected the digest of the input", result)
	}
	expectCommand(t, "artifact import -", exitUsage, "--name is required")
	expectCommand(t, "artifact import scene.tif", exitUsage, "artifact upload")
}
