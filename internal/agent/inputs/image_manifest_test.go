package inputs

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/klauspost/compress/zstd"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

type jsonObject = map[string]any

// testArchive is the files of an image archive.
type testArchive fstest.MapFS

func (a testArchive) addDocument(name string, document any) {
	a[name] = &fstest.MapFile{Data: require.Value(json.Marshal(document))}
}

func (a testArchive) addBlob(kind string, content []byte) jsonObject {
	digest := fmt.Sprintf("%x", sha256.Sum256(content))
	a["blobs/sha256/"+digest] = &fstest.MapFile{Data: content}
	return jsonObject{"mediaType": "application/vnd.oci.image." + kind, "digest": "sha256:" + digest, "size": len(content)}
}

func (a testArchive) replaceBlob(original, replacement []byte) {
	a[fmt.Sprintf("blobs/sha256/%x", sha256.Sum256(original))].Data = replacement
}

func (a testArchive) addManifest(config []byte, layers ...[]byte) jsonObject {
	var descriptors []jsonObject
	for _, layer := range layers {
		descriptors = append(descriptors, a.addBlob("layer.v1.tar", layer))
	}
	return a.addBlob("manifest.v1+json", require.Value(json.Marshal(jsonObject{"config": a.addBlob("config.v1+json", config), "layers": descriptors})))
}

func (a testArchive) addIndex(manifests ...jsonObject) {
	a.addDocument("index.json", jsonObject{"manifests": manifests})
}

func (a testArchive) addDockerImage(configName string, config, layer []byte) {
	a[configName], a["layer.tar"] = &fstest.MapFile{Data: config}, &fstest.MapFile{Data: layer}
	a.addDocument("manifest.json", []jsonObject{{"Config": configName, "Layers": []string{"layer.tar"}}})
}

func encodeConfig(architecture, variant string, layers ...[]byte) []byte {
	var diffIDs []string
	for _, layer := range layers {
		diffIDs = append(diffIDs, fmt.Sprintf("sha256:%x", sha256.Sum256(layer)))
	}
	return require.Value(json.Marshal(jsonObject{"os": "linux", "architecture": architecture, "variant": variant, "rootfs": jsonObject{"diff_ids": diffIDs}}))
}

// unpackTestArchive returns the tree of the image that fill adds to an empty archive.
func unpackTestArchive(t *testing.T, fill func(testArchive)) (string, error) {
	t.Helper()
	files, directory, archivePath := testArchive{}, t.TempDir(), filepath.Join(t.TempDir(), "image.tar")
	fill(files)
	var content bytes.Buffer
	writer := tar.NewWriter(&content)
	require.NoError(t, writer.AddFS(fstest.MapFS(files)))
	require.NoError(t, writer.Close())
	require.NoError(t, os.WriteFile(archivePath, content.Bytes(), 0o600))
	if err := unpackImage(t.Context(), archivePath, directory, unpackLimit{4 * maxDocumentBytes, testLimit.chargeBytes}); err != nil {
		return "", err
	}
	return describeTree(t, filepath.Join(directory, imageRootName)), nil
}

func TestDamagedOrAmbiguousImageIsRefused(t *testing.T) {
	lower, upper := parseEntries("a:1"), parseEntries("a:2")
	config, upperConfig := encodeConfig(runtime.GOARCH, "", lower), encodeConfig(runtime.GOARCH, "", upper)
	changedConfig := slices.Concat(config, []byte(" "))
	for name, test := range map[string]struct {
		fill     func(testArchive)
		expected string
	}{
		"layer differs from its descriptor": {func(a testArchive) {
			a.addIndex(a.addManifest(upperConfig, lower))
			a.replaceBlob(lower, upper)
		}, "layer 1: the content has the digest"},
		"configuration differs from its descriptor": {func(a testArchive) {
			a.addIndex(a.addManifest(config, lower))
			a.replaceBlob(config, changedConfig)
		}, "the content has the digest"},
		"layers in another order": {func(a testArchive) {
			a.addIndex(a.addManifest(encodeConfig(runtime.GOARCH, "", lower, upper), upper, lower))
		}, "layer 1: the content has the digest"},
		"layer without diff_id": {func(a testArchive) { a.addIndex(a.addManifest(config, lower, upper)) }, "1 diff_ids"},
		"two tags":              {func(a testArchive) { a.addIndex(a.addManifest(config, lower), a.addManifest(upperConfig, upper)) }, "more than one image"},
		"docker layer":          {func(a testArchive) { a.addDockerImage("config.json", config, upper) }, "layer 1: the content has the digest"},
		"docker configuration": {func(a testArchive) {
			a.addDockerImage(fmt.Sprintf("%x.json", sha256.Sum256(config)), changedConfig, lower)
		}, "the content has the digest"},
		"oversized index": {func(a testArchive) {
			a.addIndex(slices.Repeat([]jsonObject{a.addManifest(config, lower)}, 30_000)...)
		}, "index.json: it has more than"},
	} {
		if tree, err := unpackTestArchive(t, test.fill); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: tree = %q, error = %v, expected an error with %q", name, tree, err, test.expected)
		}
	}
}

func TestValidImageIsFoundAndVerified(t *testing.T) {
	layer, other := parseEntries("a:1"), parseEntries("a:2")
	config := encodeConfig(runtime.GOARCH, "", layer)
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	require.Value(writer.Write(layer))
	require.NoError(t, writer.Close())
	for name, fill := range map[string]func(testArchive){
		"many tags of one image": func(a testArchive) { a.addIndex(slices.Repeat([]jsonObject{a.addManifest(config, layer)}, 20_000)...) },
		"another architecture": func(a testArchive) {
			a.addIndex(a.addManifest(encodeConfig("other", "", other), other), a.addManifest(config, layer))
		},
		"a higher variant": func(a testArchive) {
			a.addIndex(a.addManifest(encodeConfig(runtime.GOARCH, "v9", other), other), a.addManifest(config, layer))
		},
		"nested index": func(a testArchive) {
			a.addIndex(a.addManifest(config, layer))
			a.addIndex(a.addBlob("index.v1+json", a["index.json"].Data))
		},
		"padded gzip layer": func(a testArchive) {
			a.addIndex(a.addManifest(config, slices.Concat(compressed.Bytes(), make([]byte, 1<<17))))
		},
		"zstd layer": func(a testArchive) {
			a.addIndex(a.addManifest(config, require.Value(zstd.NewWriter(nil)).EncodeAll(layer, nil)))
		},
	} {
		if tree, err := unpackTestArchive(t, fill); err != nil || tree != "a:1" {
			t.Errorf("%s: tree = %q, error = %v, expected a:1", name, tree, err)
		}
	}
}
