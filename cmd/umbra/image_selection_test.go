package main

import (
	"fmt"
	"io"
	"log"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	oci "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/remote"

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
