package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path"
	"strings"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/spf13/cobra"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/cmd/umbra/internal/objectstore"
)

const (
	registryScheme = "docker://"
	// defaultImageArchitecture selects among the images of an index. A single image may have any architecture.
	defaultImageArchitecture = "amd64"
)

// artifactImport is one run of `umbra artifact import`.
type artifactImport struct {
	name, architecture string
	isArchive          bool
	labels             map[string]string

	cluster    *connection
	onProgress client.ProgressFunc
}

func newArtifactImportCommand() *cobra.Command {
	var options artifactImport
	command := &cobra.Command{
		Use:   "import {s3://BUCKET/KEY | docker://IMAGE | -}",
		Short: "Store an object, an image of a registry or the standard input; run it again to resume",
		Long: `Store an object of S3-compatible storage, an image of an OCI registry, or the
standard input. A KEY that ends in a slash selects all objects below it, which
jobs see as a directory.

S3 is configured by AWS_ENDPOINT_URL, AWS_REGION, and AWS_ACCESS_KEY_ID with
AWS_SECRET_ACCESS_KEY or ~/.aws/credentials. A registry uses the credentials of
"docker login". Everything but a single object passes through a file in TMPDIR.`,
		Example: "  umbra artifact import s3://scenes/2027/scene.tif\n  umbra artifact import docker://registry.example.com/imaging:3.2\n  tar -c tiles | umbra artifact import - --name tiles --unpack",
		Args:    cobra.ExactArgs(1),
		RunE: runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, arguments []string) error {
			onProgress, eraseProgress := startTransferProgress(command)
			options.cluster, options.onProgress = cluster, onProgress
			artifact, err := options.importSource(command, arguments[0])
			eraseProgress()
			return printArtifact(command, artifact, err)
		}),
	}
	command.Flags().StringVar(&options.name, "name", "", "name of the artifact (default: the last element of the source)")
	command.Flags().BoolVar(&options.isArchive, "unpack", false, "the object or the input is a .tar or .tar.gz archive, which jobs see as a directory")
	command.Flags().StringVar(&options.architecture, "architecture", "", "architecture of the image, such as arm64 (default: "+defaultImageArchitecture+" if the registry has several)")
	addPairsFlag(command, &options.labels, "label", "label by which the artifact triggers schedules")
	return command
}

func (i artifactImport) importSource(command *cobra.Command, source string) (*umbrav1.Artifact, error) {
	isImage := strings.HasPrefix(source, registryScheme)
	switch {
	case command.Flags().Changed("architecture") && !isImage:
		return nil, newUsageError("--architecture applies only to a source that begins with %s", registryScheme)
	case isImage && i.isArchive:
		return nil, newUsageError("--unpack does not apply to an image; name the artifact with --image in a task")
	case isImage:
		return i.importImage(command.Context(), strings.TrimPrefix(source, registryScheme))
	case strings.HasPrefix(source, objectstore.Scheme):
		return i.importObjects(command.Context(), source)
	case source != "-":
		return nil, newUsageError("the source is %q, expected s3://BUCKET/KEY, docker://IMAGE or -; use `umbra artifact upload` for a file", source)
	case i.name == "":
		return nil, newUsageError("--name is required for the standard input")
	}
	return i.uploadSpooled(command.Context(), func(writer io.Writer) error {
		_, err := io.Copy(writer, command.InOrStdin())
		return err
	})
}

func (i artifactImport) importObjects(ctx context.Context, source string) (*umbrav1.Artifact, error) {
	location, err := objectstore.Open(source)
	if err != nil {
		return nil, newUsageError("%v", err)
	}
	i.name = cmp.Or(i.name, path.Base(source))
	if location.IsPrefix() {
		i.isArchive = true
		return i.uploadSpooled(ctx, func(writer io.Writer) error { return location.WriteArchive(ctx, writer) })
	}
	object, err := location.OpenObject(ctx)
	if err != nil {
		return nil, err
	}
	defer object.Close()
	return i.uploadContent(ctx, object, object.SizeBytes)
}

func (i artifactImport) importImage(ctx context.Context, source string) (*umbrav1.Artifact, error) {
	reference, err := name.ParseReference(source)
	if err != nil {
		return nil, newUsageError("%v", err)
	}
	image, err := selectImage(ctx, reference, i.architecture)
	if err != nil {
		return nil, fmt.Errorf("read image %s: %w", source, err)
	}
	i.name = cmp.Or(i.name, path.Base(reference.Context().RepositoryStr())+"-"+strings.TrimPrefix(reference.Identifier(), "sha256:"))
	return i.uploadSpooled(ctx, func(writer io.Writer) error {
		if err := tarball.Write(reference, image, writer); err != nil {
			return fmt.Errorf("read image %s: %w", source, err)
		}
		return nil
	})
}

// uploadSpooled uploads what writeContent produces. That takes a temporary file, since an upload begins with the size and the digest.
func (i artifactImport) uploadSpooled(ctx context.Context, writeContent func(io.Writer) error) (*umbrav1.Artifact, error) {
	file, err := os.CreateTemp("", "umbra-import-*")
	if err != nil {
		return nil, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	written := make(chan error, 1)
	go func() { written <- writeContent(file) }() // A read of the standard input cannot be cancelled.
	select {
	case err = <-written:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		return nil, err
	}
	sizeBytes, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	return i.uploadContent(ctx, file, sizeBytes)
}

func (i artifactImport) uploadContent(ctx context.Context, content io.ReaderAt, sizeBytes int64) (*umbrav1.Artifact, error) {
	if i.isArchive {
		return i.cluster.UploadArchive(ctx, i.cluster.tenant, i.name, content, sizeBytes, i.onProgress, client.WithLabels(i.labels))
	}
	return i.cluster.UploadArtifact(ctx, i.cluster.tenant, i.name, content, sizeBytes, i.onProgress, client.WithLabels(i.labels))
}
