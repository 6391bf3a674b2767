package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/cmd/umbra/internal/objectstore"
	"github.com/kobalt-orbital/umbra/internal/base/units"
)

func newTaskOutputsCommand() *cobra.Command {
	var outputDirectory string
	var isState, isFailure bool
	filter := &filterFlags{}
	command := &cobra.Command{
		Use:   "outputs {ID [NAME...] | --group NAME | --label KEY=VALUE}",
		Short: "List or download a task's committed outputs",
		Long: `List a task's committed outputs, also while it runs. A NAME selects an output,
or all those in a directory. With --output they are downloaded too; run the
command again to resume, or to get the outputs that were committed since.
With a filter, the outputs of each task are in a directory named after it.

With --state the files are those of the last checkpoint of a task that failed or
was rejected, and with --failure-files those that its --keep-on-failure names.`,
		Example:           "  umbra task outputs mosaic-17\n  umbra task outputs mosaic-17 tiles --output results\n  umbra task outputs mosaic-17 --state --output rescued\n  umbra task outputs --group arctic --output results",
		ValidArgsFunction: completeRequestIDs,
		PreRunE:           func(command *cobra.Command, _ []string) error { return refuseEmptyFlags(command.Flags(), "output") },
		RunE: runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, arguments []string) error {
			listFiles, downloadFiles := cluster.ListOutputsWithDirectories, cluster.DownloadOutputs
			if isState {
				listFiles, downloadFiles = cluster.ListStateFiles, cluster.DownloadStateFiles
			} else if isFailure {
				listFiles, downloadFiles = cluster.ListFailureFiles, cluster.DownloadFailureFiles
			}
			if strings.HasPrefix(outputDirectory, objectstore.Scheme) {
				destination, err := objectstore.Open(outputDirectory)
				if err != nil {
					return newUsageError("%v", err)
				}
				outputDirectory, downloadFiles = ".", outputExporter{cluster, destination, &umbrav1.ReadOutputsRequest{CheckpointState: isState, FailureFiles: isFailure}}.exportFiles
			}
			if len(arguments) == 0 || !filter.isEmpty() {
				tasks, err := selectTasks(command, cluster, arguments, filter)
				if err != nil {
					return err
				}
				return collectOutputs(command, tasks, func(requestID, directory string) ([]*umbrav1.OutputFile, error) {
					outputs, err := listFiles(command.Context(), cluster.tenant, requestID)
					if err == nil && outputDirectory != "" && len(outputs) > 0 {
						err = downloadFiles(command.Context(), cluster.tenant, requestID, outputs, filepath.Join(outputDirectory, directory), nil)
					}
					return outputs, err
				})
			}
			outputs, err := listFiles(command.Context(), cluster.tenant, arguments[0])
			if err == nil && len(arguments) > 1 {
				outputs, err = selectOutputs(outputs, arguments[1:])
			}
			if err == nil && outputDirectory != "" {
				onProgress, eraseProgress := startTransferProgress(command)
				err = downloadFiles(command.Context(), cluster.tenant, arguments[0], outputs, outputDirectory, onProgress)
				eraseProgress()
			}
			if err != nil {
				return err
			}
			return printOutputs(command, outputs)
		}),
	}
	command.Flags().StringVarP(&outputDirectory, "output", "o", "", "`directory` to download to, or s3://BUCKET/PREFIX")
	command.Flags().BoolVar(&isState, "state", false, "select the files of the last checkpoint instead of the outputs")
	command.Flags().BoolVar(&isFailure, "failure-files", false, "select the files that a failed task has kept instead of the outputs")
	command.MarkFlagsMutuallyExclusive("state", "failure-files")
	filter.addNameFlags(command)
	return command
}

const maxFileNameBytes = 255

// formatDirectoryName escapes every reserved character of requestID, as the Python client does.
// A name that would be too long ends in "%-", which no other has, and the digest of requestID.
func formatDirectoryName(requestID string) string {
	name := strings.ReplaceAll(url.QueryEscape(requestID), "+", "%20")
	if strings.Trim(name, ".") == "" {
		name = strings.ReplaceAll(name, ".", "%2E")
	}
	if len(name) <= maxFileNameBytes {
		return name
	}
	suffix := fmt.Sprintf("%%-%x", sha256.Sum256([]byte(requestID)))
	return name[:maxFileNameBytes-len(suffix)] + suffix
}

// collectOutputs prints the outputs that fetch returns for each of tasks, below the name of its directory.
func collectOutputs(command *cobra.Command, tasks []*umbrav1.Task, fetch func(requestID, directory string) ([]*umbrav1.OutputFile, error)) error {
	lists, err := callConcurrently(len(tasks), func(index int) (*umbrav1.ListOutputsResponse, error) {
		requestID := tasks[index].RequestId
		directory := formatDirectoryName(requestID)
		outputs, err := fetch(requestID, directory)
		if err != nil {
			return nil, addTaskID("read the outputs of", requestID, err)
		}
		for _, output := range outputs {
			output.Name = directory + "/" + output.Name
		}
		return &umbrav1.ListOutputsResponse{Outputs: outputs}, nil
	})
	var outputs []*umbrav1.OutputFile
	for _, list := range lists {
		outputs = append(outputs, list.Outputs...)
	}
	return errors.Join(printOutputs(command, outputs), err)
}

func selectOutputs(outputs []*umbrav1.OutputFile, names []string) ([]*umbrav1.OutputFile, error) {
	isMatched := make([]bool, len(names))
	selected := slices.DeleteFunc(outputs, func(output *umbrav1.OutputFile) bool {
		isSelected := false
		for index, name := range names {
			if strings.HasPrefix(output.Name+"/", strings.TrimSuffix(name, "/")+"/") {
				isMatched[index], isSelected = true, true
			}
		}
		return !isSelected
	})
	if index := slices.Index(isMatched, false); index >= 0 {
		return nil, exitError{fmt.Errorf("the task has no output %q", names[index]), exitNotFound}
	}
	return selected, nil
}

// printOutputs prints the files of outputs, without the empty directories.
func printOutputs(command *cobra.Command, outputs []*umbrav1.OutputFile) error {
	files := slices.DeleteFunc(outputs, func(output *umbrav1.OutputFile) bool { return strings.HasSuffix(output.Name, "/") })
	return printList(command, iterateSlice(files), []any{"NAME", "SIZE"}, func(output *umbrav1.OutputFile) []any {
		return []any{output.Name, units.FormatBytes(output.SizeBytes)}
	})
}
