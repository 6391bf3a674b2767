package main

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	oci "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/remote/transport"

	"github.com/kobalt-orbital/umbra/cmd/umbra/internal/httpstream"
)

// indexEntry names an image of an index.
type indexEntry struct {
	index    oci.ImageIndex
	digest   oci.Hash
	platform oci.Platform
}

// selectImage returns the image of reference or, if that is an index, its Linux image for architecture. If that is empty, it
// takes the only architecture, or else the default. Like a cell, it takes the lowest variant of the processor, which runs on all others.
func selectImage(ctx context.Context, reference name.Reference, architecture string) (image oci.Image, _ error) {
	descriptor, err := remote.Get(reference, remote.WithContext(ctx), remote.WithAuthFromKeychain(authn.DefaultKeychain), remote.WithTransport(newRegistryTransport(ctx, reference.Context())))
	if err != nil {
		return nil, err
	}
	if descriptor.MediaType.IsIndex() {
		var chosen indexEntry
		if chosen, err = selectIndexEntry(descriptor, architecture); err == nil {
			architecture = chosen.platform.Architecture
			image, err = chosen.index.Image(chosen.digest)
		}
	} else {
		image, err = descriptor.Image()
	}
	if err != nil {
		return nil, err
	}
	return image, checkImage(image, oci.Platform{OS: "linux", Architecture: architecture})
}

// newRegistryTransport returns a transport that continues a download from repository after a stalled or closed connection.
func newRegistryTransport(ctx context.Context, repository name.Repository) http.RoundTripper {
	base := httpstream.NewStallTransport(remote.DefaultTransport.(*http.Transport))
	return httpstream.ResumingTransport{Base: base, Authenticate: func() (http.RoundTripper, error) {
		authenticator, err := authn.Resolve(ctx, authn.DefaultKeychain, repository)
		if err != nil {
			return nil, err
		}
		return transport.NewWithContext(ctx, repository.Registry, authenticator, base, []string{repository.Scope(transport.PullScope)})
	}}
}

func selectIndexEntry(descriptor *remote.Descriptor, architecture string) (indexEntry, error) {
	index, err := descriptor.ImageIndex()
	if err != nil {
		return indexEntry{}, err
	}
	entries, err := listLinuxImages(index)
	if err != nil {
		return indexEntry{}, err
	}
	var architectures []string
	for _, entry := range entries {
		architectures = append(architectures, entry.platform.Architecture)
	}
	if architectures = slices.Compact(slices.Sorted(slices.Values(architectures))); len(architectures) == 1 {
		architecture = cmp.Or(architecture, architectures[0])
	}
	architecture = cmp.Or(architecture, defaultImageArchitecture)
	entries = slices.DeleteFunc(entries, func(entry indexEntry) bool { return entry.platform.Architecture != architecture })
	if len(entries) == 0 {
		return indexEntry{}, fmt.Errorf("it has no image for linux/%s; --architecture may be one of %v", architecture, architectures)
	}
	return slices.MinFunc(entries, func(a, b indexEntry) int { return cmp.Compare(a.platform.Variant, b.platform.Variant) }), nil
}

// listLinuxImages includes those of nested indexes.
func listLinuxImages(index oci.ImageIndex) (entries []indexEntry, _ error) {
	manifest, err := index.IndexManifest()
	if err != nil {
		return nil, err
	}
	for _, child := range manifest.Manifests {
		switch {
		case child.MediaType.IsIndex():
			nested, err := index.ImageIndex(child.Digest)
			if err != nil {
				return nil, err
			}
			nestedEntries, err := listLinuxImages(nested)
			if err != nil {
				return nil, err
			}
			entries = append(entries, nestedEntries...)
		case child.MediaType.IsImage():
			platform, err := readImagePlatform(index, child)
			if err != nil {
				return nil, err
			}
			if platform != nil && platform.OS == "linux" {
				entries = append(entries, indexEntry{index, child.Digest, *platform})
			}
		}
	}
	return entries, nil
}

// readImagePlatform returns the platform of child or, if it omits that, of its configuration. It returns nil for another kind of artifact.
func readImagePlatform(index oci.ImageIndex, child oci.Descriptor) (*oci.Platform, error) {
	if child.Platform != nil {
		return child.Platform, nil
	}
	image, err := index.Image(child.Digest)
	if err != nil {
		return nil, err
	}
	if manifest, err := image.Manifest(); err != nil || !manifest.Config.MediaType.IsConfig() {
		return nil, err
	}
	config, err := image.ConfigFile()
	if err != nil {
		return nil, err
	}
	return config.Platform(), nil
}

// checkImage fails if image is another kind of OCI artifact, or is built for another platform.
func checkImage(image oci.Image, platform oci.Platform) error {
	manifest, err := image.Manifest()
	if err != nil {
		return err
	}
	if !manifest.Config.MediaType.IsConfig() {
		return fmt.Errorf("its configuration has the media type %q, expected that of a container image", manifest.Config.MediaType)
	}
	config, err := image.ConfigFile()
	if err != nil {
		return err
	}
	if config.OS != "" && !config.Platform().Satisfies(platform) {
		return fmt.Errorf("it is built for %s, expected %s", config.Platform(), platform)
	}
	return nil
}
