package inputs

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"runtime"
	"slices"
	"strings"

	oci "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/types"
)

// This file finds the image in an unpacked archive. The library's readers are not used: they
// verify no digest, read documents of any size, and parse an index again for each of its entries.

const (
	// maxDocumentBytes bounds an index, a manifest or a configuration. Registries have this limit for a manifest.
	maxDocumentBytes = 4 << 20
	maxIndexDepth    = 2
)

var cellPlatform = oci.Platform{OS: "linux", Architecture: runtime.GOARCH}

// blob is a file of an image archive. Its digest is zero if the archive states none.
type blob struct {
	name   string
	digest oci.Hash
}

type descriptor struct {
	MediaType types.MediaType `json:"mediaType"`
	Digest    oci.Hash        `json:"digest"`
	Platform  *oci.Platform   `json:"platform"`
}

func (d descriptor) getBlob() blob {
	return blob{path.Join("blobs", d.Digest.Algorithm, d.Digest.Hex), d.Digest}
}

type imageConfig struct {
	oci.Platform
	Config struct {
		Env []string
	} `json:"config"`
	RootFS oci.RootFS `json:"rootfs"`
}

func (c *imageConfig) isRunnable() bool { return c.OS == "" || c.Satisfies(cellPlatform) }

type imageManifest struct {
	config blob
	// layers begins with the lowest.
	layers []blob
}

// readDocument decodes a JSON file of archive into document.
func readDocument(archive *os.Root, source blob, document any) error {
	file, err := archive.Open(source.name)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(verifyDigest(file, source.digest), maxDocumentBytes+1))
	if len(content) > maxDocumentBytes {
		err = fmt.Errorf("it has more than %d bytes", maxDocumentBytes)
	} else if err == nil {
		err = json.Unmarshal(content, document)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", source.name, err)
	}
	return nil
}

// findImage returns the only image of archive that the cell can run.
func findImage(ctx context.Context, archive *os.Root) (imageManifest, error) {
	index := blob{name: "index.json"}
	if _, err := archive.Lstat(index.name); errors.Is(err, fs.ErrNotExist) {
		return readDockerManifest(archive)
	}
	search := imageSearch{archive: archive, isVisited: map[oci.Hash]bool{}}
	if err := search.visitIndex(ctx, index, maxIndexDepth); err != nil {
		return imageManifest{}, err
	}
	switch candidates := search.candidates; {
	case len(candidates) == 0 && search.otherPlatform != nil:
		return imageManifest{}, newPlatformError(*search.otherPlatform)
	case len(candidates) == 0:
		return imageManifest{}, errors.Join(fmt.Errorf("it has no image for %s", cellPlatform), search.missingErr)
	case len(candidates) > 1 && candidates[0].variant == candidates[1].variant:
		return imageManifest{}, fmt.Errorf("it has more than one image for %s, and a task cannot name a tag", cellPlatform)
	}
	return search.candidates[0].manifest, nil
}

func newPlatformError(platform oci.Platform) error {
	return fmt.Errorf("the image is for %s, and the cell is %s", platform, cellPlatform)
}

// readDockerManifest reads the format that docker save had before Docker 25.
func readDockerManifest(archive *os.Root) (imageManifest, error) {
	var images []struct {
		Config string
		Layers []string
	}
	if err := readDocument(archive, blob{name: "manifest.json"}, &images); err != nil {
		return imageManifest{}, fmt.Errorf("expected an OCI image layout or the output of docker save: %w", err)
	}
	if len(images) != 1 {
		return imageManifest{}, fmt.Errorf("it has %d images, and a task cannot name a tag", len(images))
	}
	manifest := imageManifest{config: blob{name: images[0].Config}}
	// The configuration is named after its digest, as HEX.json or sha256:HEX.
	baseName := strings.TrimSuffix(path.Base(images[0].Config), ".json")
	if digest, err := oci.NewHash("sha256:" + strings.TrimPrefix(baseName, "sha256:")); err == nil {
		manifest.config.digest = digest
	}
	for _, name := range images[0].Layers {
		manifest.layers = append(manifest.layers, blob{name: name})
	}
	return manifest, nil
}

type imageCandidate struct {
	manifest imageManifest
	variant  string
}

// imageSearch collects the distinct images of an OCI layout that the cell can run. It reads each blob at most once.
type imageSearch struct {
	archive    *os.Root
	isVisited  map[oci.Hash]bool
	candidates []imageCandidate
	// otherPlatform and missingErr describe a manifest that was skipped.
	otherPlatform *oci.Platform
	missingErr    error
}

func (s *imageSearch) visitIndex(ctx context.Context, source blob, remainingDepth int) error {
	var index struct {
		Manifests []descriptor `json:"manifests"`
	}
	if err := readDocument(s.archive, source, &index); err != nil {
		return err
	}
	for _, child := range index.Manifests {
		if child.Platform != nil && !child.Platform.Satisfies(cellPlatform) {
			s.otherPlatform = cmp.Or(s.otherPlatform, child.Platform)
			continue
		}
		var err error
		switch {
		case s.isVisited[child.Digest]:
		case child.MediaType.IsImage():
			err = s.visitManifest(child.getBlob())
		case child.MediaType.IsIndex() && remainingDepth > 0:
			err = s.visitIndex(ctx, child.getBlob(), remainingDepth-1)
		}
		s.isVisited[child.Digest] = true
		// docker save lists every platform of an image, but has the blobs only of those that were pulled.
		if child.Platform != nil && errors.Is(err, fs.ErrNotExist) {
			s.missingErr, err = err, nil
		}
		if err := cmp.Or(err, context.Cause(ctx)); err != nil {
			return err
		}
	}
	return nil
}

func (s *imageSearch) visitManifest(source blob) error {
	var document struct {
		Config  descriptor   `json:"config"`
		Layers  []descriptor `json:"layers"`
		Subject *descriptor  `json:"subject"`
	}
	if err := readDocument(s.archive, source, &document); err != nil {
		return err
	}
	// A manifest with a subject is a signature or an attestation. Equal configurations have equal layers.
	if document.Subject != nil || s.isVisited[document.Config.Digest] {
		return nil
	}
	s.isVisited[document.Config.Digest] = true
	manifest := imageManifest{config: document.Config.getBlob()}
	var config imageConfig
	if err := readDocument(s.archive, manifest.config, &config); err != nil {
		return err
	}
	if !config.isRunnable() {
		s.otherPlatform = cmp.Or(s.otherPlatform, &config.Platform)
		return nil
	}
	for _, layer := range document.Layers {
		manifest.layers = append(manifest.layers, layer.getBlob())
	}
	s.candidates = append(s.candidates, imageCandidate{manifest, config.Variant})
	// Of one image's builds for variants of a processor, the lowest runs on every cell. A second candidate shows an ambiguity.
	slices.SortStableFunc(s.candidates, func(a, b imageCandidate) int { return cmp.Compare(a.variant, b.variant) })
	s.candidates = s.candidates[:min(len(s.candidates), 2)]
	return nil
}
