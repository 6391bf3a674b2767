package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/kobalt-orbital/umbra/internal/driver/jobapi"
)

func newJobCommand() *cobra.Command {
	return newGroup("job", "Take checkpoints and commit outputs from inside a running job", "  umbra job commit-output tile-7.png",
		newJobCheckpointCommand(), newJobCommitOutputCommand(), newJobEpochCommand())
}

func newJobCheckpointCommand() *cobra.Command {
	var isLocal bool
	command := &cobra.Command{
		Use:     "checkpoint",
		Short:   "Checkpoint the state directory, and return once that is acknowledged",
		Example: "  echo 8 > next-tile && umbra job checkpoint",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			job, err := jobapi.NewClient()
			if err != nil {
				return err
			}
			if isLocal {
				return job.SaveLocalPoint(command.Context())
			}
			return job.Checkpoint(command.Context())
		},
	}
	command.Flags().BoolVar(&isLocal, "local", false, "return once the state is on this cell's disk, without the servers; commits no output")
	return command
}

func newJobEpochCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "epoch",
		Short:   "Print the job's present epoch, which $UMBRA_EPOCH is not in a process that has moved",
		Example: "  echo \"epoch $(umbra job epoch)\"",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			job, err := jobapi.NewClient()
			if err != nil {
				return err
			}
			epoch, err := job.GetEpoch(command.Context())
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), epoch)
			return err
		},
	}
}

func newJobCommitOutputCommand() *cobra.Command {
	var name string
	command := &cobra.Command{
		Use:   "commit-output FILE...",
		Short: "Commit files as outputs, together with a checkpoint",
		Long: `Commit files as outputs, together with a checkpoint of the state directory.

An output is named by its relative path, or by the last element of an absolute
one. "-" reads standard input, and needs --name. Committing the same content
again has no effect, so a job may repeat this after it resumes. Other content
under the same name is an error, and the first content stands.`,
		Example: "  umbra job commit-output tiles/7.png tiles/8.png\n  date | umbra job commit-output --name started -",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			if name != "" && len(paths) > 1 {
				return newUsageError("--name applies to one file, and %d are given", len(paths))
			}
			job, err := jobapi.NewClient()
			if err != nil {
				return err
			}
			for _, path := range paths {
				if err := stageOutputFile(command, job, path, name); err != nil {
					return fmt.Errorf("%s: %w", path, err)
				}
			}
			return job.Checkpoint(command.Context())
		},
	}
	command.Flags().StringVar(&name, "name", "", "name of the output (default: the file's path)")
	return command
}

func stageOutputFile(command *cobra.Command, job *jobapi.Client, path, name string) error {
	switch {
	case path == "-" && name == "":
		return newUsageError("standard input needs --name")
	case path == "-":
		return job.StageOutput(command.Context(), name, command.InOrStdin())
	case name == "" && filepath.IsLocal(path):
		name = filepath.Clean(path)
	case name == "":
		name = filepath.Base(path)
	}
	file, err := os.Open(path)
	if err != nil {
		return errors.Unwrap(err)
	}
	defer file.Close()
	return job.StageOutput(command.Context(), name, file)
}
