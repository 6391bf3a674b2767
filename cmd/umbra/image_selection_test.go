package main

import (
	"cmp"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	oci "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/random"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestImageOfAnIndexIsSelectedByItsOwnPlatform(t *testing.T) {
	server := httptest.NewServer(registry.New(registry.Logger(log.New(io.Discard, "", 0))))
	defer server.Close()
	// Each of entries is the platform of an image, and perhaps "=" and the platform that the index states for it.
	for index, test := range []struct{ entries, architecture, expected string }{
		{"linux/arm64 linux/amd64", "", "linux/amd64"},
		{"linux/amd64 linux/arm64", "arm64", "linux/arm64"},
		{"linux/arm64=linux/arm64 unknown/unknown=unknown/unknown", "", "linux/arm64"},
		{"linux/arm64 linux/s390x", "", "it has no image for linux/amd64; --architecture may be one of [arm64 s390x]"},
		{"linux/arm64=linux/amd64 linux/s390x", "", "it is built for linux/arm64, expected linux/amd64"},
	} {
		var images oci.ImageIndex = empty.Index
		for entry := range strings.FieldsSeq(test.entries) {
			actual, stated, isStated := strings.Cut(entry, "=")
			platform := require.Value(oci.ParsePlatform(actual))
			addendum := mutate.IndexAddendum{Add: require.Value(mutate.ConfigFile(empty.Image, &oci.ConfigFile{OS: platform.OS, Architecture: platform.Architecture}))}
			if isStated {
				addendum.Platform = require.Value(oci.ParsePlatform(stated))
			}
			images = mutate.AppendManifests(images, addendum)
		}
		reference := require.Value(name.ParseReference(fmt.Sprint(server.Listener.Addr(), "/imaging:", index)))
		require.NoError(t, remote.WriteIndex(reference, images))

		image, err := selectImage(t.Context(), reference, test.architecture)

		actual := fmt.Sprint(err)
		if err == nil {
			actual = require.Value(image.ConfigFile()).Platform().String()
		}
		if actual != test.expected {
			t.Errorf("%s with architecture=%q: result = %q, expected %q", test.entries, test.architecture, actual, test.expected)
		}
	}
}

func TestDownloadOfALayerContinuesAfterClosedConnections(t *testing.T) {
	const layerBytes, responseBytes = 100_000, 10_000
	layer := require.Value(random.Layer(layerBytes, types.DockerLayer))
	content := require.Value(io.ReadAll(require.Value(layer.Compressed())))
	// Each case gives the start of the response to a request for the rest from offset, and the number of bytes before its connection closes.
	for description, test := range map[string]struct {
		selectPart    func(offset int) (start, byteCount int)
		expectedError string
	}{
		"ranges":        {selectPart: func(offset int) (int, int) { return offset, responseBytes }},
		"ignored range": {selectPart: func(offset int) (int, int) { return 0, offset + responseBytes }},
		"no progress":   {selectPart: func(int) (int, int) { return 0, responseBytes }, expectedError: "after 10000 bytes"},
	} {
		handler := registry.New(registry.Logger(log.New(io.Discard, "", 0)))
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Method != http.MethodGet || !strings.HasSuffix(request.URL.Path, require.Value(layer.Digest()).Hex) {
				handler.ServeHTTP(writer, request)
				return
			}
			var offset int
			_, _ = fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-", &offset)
			start, byteCount := test.selectPart(offset)
			writer.Header().Set("Content-Length", fmt.Sprint(len(content)-start))
			if start > 0 {
				writer.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", start, len(content)-1, len(content)))
				writer.WriteHeader(http.StatusPartialContent)
			}
			_, _ = writer.Write(content[start:min(len(content), start+byteCount)])
		}))
		defer server.Close()
		reference := require.Value(name.ParseReference(fmt.Sprint(server.Listener.Addr(), "/imaging:1")))
		require.NoError(t, remote.Write(reference, require.Value(mutate.AppendLayers(empty.Image, layer))))

		err := tarball.Write(reference, require.Value(selectImage(t.Context(), reference, "")), io.Discard)

		if actual := fmt.Sprint(err); !strings.Contains(actual, cmp.Or(test.expectedError, "<nil>")) {
			t.Errorf("%s: error = %v, expected %q", description, err, test.expectedError)
		}
	}
}

func TestRegistryThatRequiresCredentialsSelectsItsExitCode(t *testing.T) {
	t.Setenv("DOCKER_CONFIG", t.TempDir())
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("WWW-Authenticate", `Basic realm="registry"`)
		writer.WriteHeader(http.StatusUnauthorized)
	}))
	defer server.Close()

	_, err := selectImage(t.Context(), require.Value(name.ParseReference(fmt.Sprint(server.Listener.Addr(), "/imaging:1"))), "")

	if exitCode := classifyError(err); exitCode != exitDenied {
		t.Errorf("exit code = %d for %v, expected %d", exitCode, err, exitDenied)
	}
}
