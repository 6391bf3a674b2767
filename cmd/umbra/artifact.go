package main

import (
	"cmp"
	"context"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/units"
)

func newArtifactCommand() *cobra.Command {
	return addTenantFlag(newClientGroup("artifact", "Upload and manage the files that tasks use as inputs", "  umbra artifact upload scene.png",
		newArtifactUploadCommand(), newArtifactImportCommand(), newArtifactIngestCommand(), newArtifactDownloadCommand(), newArtifactGetCommand(), newArtifactListCommand(), newArtifactDeleteCommand()))
}

func newArtifactUploadCommand() *cobra.Command {
	var name string
	var isArchive bool
	var labels map[string]string
	command := &cobra.Command{
		Use:     "upload PATH",
		Short:   "Store a file or a directory on three cells; run it again to resume",
		Example: "  umbra artifact upload scene.png\n  umbra artifact upload ./build/tiler --name tiler-v2\n  umbra artifact upload scenes/",
		Args:    cobra.ExactArgs(1),
		RunE: runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, arguments []string) error {
			onProgress, eraseProgress := startTransferProgress(command)
			artifact, err := uploadPath(command.Context(), cluster, arguments[0], name, isArchive, onProgress, client.WithLabels(labels))
			eraseProgress()
			return printArtifact(command, artifact, err)
		}),
	}
	command.Flags().StringVar(&name, "name", "", "name of the artifact (default: the last element of the path)")
	command.Flags().BoolVar(&isArchive, "unpack", false, "the file is a .tar or .tar.gz archive, which jobs see as a directory")
	addPairsFlag(command, &labels, "label", "label by which the artifact triggers schedules")
	return command
}

func uploadPath(ctx context.Context, cluster *connection, localPath, name string, isArchive bool, onProgress client.ProgressFunc, options ...client.UploadOption) (*umbrav1.Artifact, error) {
	info, err := os.Stat(localPath)
	if err != nil {
		return nil, err
	}
	absolutePath, err := filepath.Abs(localPath)
	if err != nil {
		return nil, err
	}
	name = cmp.Or(name, filepath.Base(absolutePath))
	if info.IsDir() {
		return cluster.UploadDirectory(ctx, cluster.tenant, name, localTree(localPath), onProgress, options...)
	} else if !info.Mode().IsRegular() {
		return nil, newUsageError("%s is neither a regular file nor a directory", localPath)
	}
	file, err := os.Open(localPath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if isArchive {
		return cluster.UploadArchive(ctx, cluster.tenant, name, file, info.Size(), onProgress, options...)
	}
	return cluster.UploadArtifact(ctx, cluster.tenant, name, file, info.Size(), onProgress, options...)
}

func newArtifactDownloadCommand() *cobra.Command {
	var outputPath string
	command := &cobra.Command{
		Use:     "download NAME",
		Short:   "Write an artifact to a file; run it again to resume",
		Example: "  umbra artifact download scene.png --output /tmp/scene.png",
		Args:    cobra.ExactArgs(1),
		RunE: runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, arguments []string) error {
			if info, err := os.Stat(outputPath); outputPath == "" || err == nil && info.IsDir() {
				outputPath = filepath.Join(outputPath, path.Base(arguments[0]))
			}
			onProgress, eraseProgress := startTransferProgress(command)
			artifact, err := cluster.DownloadArtifact(command.Context(), cluster.tenant, arguments[0], outputPath, onProgress)
			eraseProgress()
			return printArtifact(command, artifact, err)
		}),
	}
	command.Flags().StringVarP(&outputPath, "output", "o", "", "`file` to write, or an existing directory (default: the artifact's name)")
	return command
}

func newArtifactGetCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "get NAME",
		Short:   "Show an artifact",
		Example: "  umbra artifact get scene.png",
		Args:    cobra.ExactArgs(1),
		RunE: runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, arguments []string) error {
			response, err := umbrav1.NewArtifactServiceClient(cluster).GetArtifact(command.Context(),
				&umbrav1.GetArtifactRequest{Tenant: cluster.tenant, Name: arguments[0]})
			return printArtifact(command, response.GetArtifact(), err)
		}),
	}
}

func newArtifactListCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List artifacts",
		Example: "  umbra artifact list --json",
		Args:    cobra.NoArgs,
		RunE: runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, _ []string) error {
			return printList(command, cluster.ListArtifacts(command.Context(), cluster.tenant), []any{"NAME", "SIZE", "STATE", "EXPIRES"},
				func(artifact *umbrav1.Artifact) []any {
					return []any{artifact.Name, units.FormatBytes(artifact.SizeBytes), formatArtifactState(artifact), formatTime(artifact.ExpiresAt)}
				})
		}),
	}
}

func newArtifactDeleteCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "delete NAME",
		Short:   "Delete an artifact that no unfinished task uses",
		Example: "  umbra artifact delete scene.png",
		Args:    cobra.ExactArgs(1),
		RunE: runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, arguments []string) error {
			response, err := umbrav1.NewArtifactServiceClient(cluster).DeleteArtifact(command.Context(),
				&umbrav1.DeleteArtifactRequest{Tenant: cluster.tenant, Name: arguments[0]})
			return printOutcome(command, response, err, "Deleted %s", arguments[0])
		}),
	}
}

func formatArtifactState(artifact *umbrav1.Artifact) string {
	if artifact.Complete {
		return "COMPLETE"
	}
	return "UPLOADING"
}

func printArtifact(command *cobra.Command, artifact *umbrav1.Artifact, err error) error {
	return printResponse(command, artifact, err, func(rows *table) {
		rows.addField("Name", artifact.Name)
		rows.addField("State", formatArtifactState(artifact))
		rows.addField("Size", units.FormatBytes(artifact.SizeBytes))
		rows.addField("SHA-256", artifact.Sha256)
		rows.addField("Labels", formatLabels(artifact.Labels))
		rows.addField("Copies", strings.Join(artifact.Holders, ", "))
		rows.addField("Ingested on", artifact.OriginCell)
		rows.addField("Only on platform", artifact.OnlyPlatform)
		rows.addField("Expires", formatTime(artifact.ExpiresAt))
		rows.addField("Pinned until", formatTime(artifact.PinnedUntil))
	})
}
