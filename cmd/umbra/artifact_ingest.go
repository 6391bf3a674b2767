package main

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/spool"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
)

func newArtifactIngestCommand() *cobra.Command {
	var request spool.Request
	var dataDirectory, cell string
	var waits bool
	command := &cobra.Command{
		Use:     "ingest FILE",
		Short:   "Give a file to a cell on this host, also out of contact; it becomes an artifact without passing the ground",
		Example: "  umbra artifact ingest scene-17.tif --agent-dir /var/lib/umbra-agent\n  umbra artifact ingest raw.tar --unpack --platform-only --wait --agent-dir /var/lib/umbra-agent",
		Args:    cobra.ExactArgs(1),
		RunE: runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, arguments []string) error {
			request.Token, request.Tenant, request.Name = cluster.token, cluster.tenant, cmp.Or(request.Name, filepath.Base(arguments[0]))
			entry, err := stageFile(arguments[0], dataDirectory, cell, &request)
			if err != nil {
				return err
			}
			if !waits {
				staged := &umbrav1.Artifact{Name: request.Name, SizeBytes: request.SizeBytes, Sha256: request.SHA256, IsDirectory: request.IsDirectory, Labels: request.Labels}
				return printOutcome(command, staged, nil, "Staged %s in %s", request.Name, entry)
			}
			if err := entry.Wait(command.Context()); err != nil {
				return err
			}
			response, err := umbrav1.NewArtifactServiceClient(cluster).GetArtifact(command.Context(), &umbrav1.GetArtifactRequest{Tenant: cluster.tenant, Name: request.Name})
			return printArtifact(command, response.GetArtifact(), err)
		}),
	}
	flags := command.Flags()
	flags.StringVar(&dataDirectory, "agent-dir", "", "data `directory` of the cell's agent")
	flags.StringVar(&cell, "cell", "", "cell that takes the file (default: the first of that agent)")
	flags.StringVar(&request.Name, "name", "", "name of the artifact (default: the last element of the path)")
	flags.BoolVar(&request.IsDirectory, "unpack", false, "the file is a .tar or .tar.gz archive, which jobs see as a directory")
	flags.BoolVar(&request.PlatformOnly, "platform-only", false, "keep every copy on the cell's platform, with which the artifact is then lost")
	flags.BoolVar(&waits, "wait", false, "return only once the artifact has its copies, and tasks can use it")
	addPairsFlag(command, &request.Labels, "label", "label by which the artifact triggers schedules")
	_ = command.MarkFlagRequired("agent-dir") // The flag exists.
	return command
}

// stageFile copies the file at path into the spool of cell, which may be empty.
func stageFile(path, dataDirectory, cell string, request *spool.Request) (spool.Entry, error) {
	var checker convert.Checker
	checker.CheckIdentifier("name", request.Name)
	if checker.ConvertArtifactLabels("labels", request.Labels); checker.Err() != nil {
		return "", checker.Err()
	}
	cells, err := spool.ListCells(dataDirectory)
	if len(cells) == 0 {
		return "", errors.Join(newUsageError("--agent-dir %s is not the data directory of an agent", dataDirectory), err)
	}
	if cell = cmp.Or(cell, cells[0]); !slices.Contains(cells, cell) {
		return "", newUsageError("the agent of %s has no cell %q, expected one of %q", dataDirectory, cell, cells)
	}
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	if info, err := file.Stat(); err == nil && info.IsDir() {
		return "", newUsageError("%s is a directory: archive it with tar, and pass --unpack", path)
	}
	return spool.Add(dataDirectory, cell, request, file)
}
