package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/units"
)

func newTaskOutputsCommand() *cobra.Command {
	var outputDirectory string
	var isState bool
	command := &cobra.Command{
		Use:   "outputs ID [NAME...]",
		Short: "List or download a task's committed outputs",
		Long: `List a task's committed outputs, also while it runs. A NAME selects an output,
or all those in a directory. With --output they are downloaded too; run the
command again to resume, or to get the outputs that were committed since.

With --state the files are those of the last checkpoint of a task that failed or
was rejected.`,
		Example:           "  umbra task outputs mosaic-17\n  umbra task outputs mosaic-17 tiles --output results\n  umbra task outputs mosaic-17 --state --output rescued",
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: completeRequestIDs,
		RunE: runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, arguments []string) error {
			listFiles, downloadFiles := cluster.ListOutputs, cluster.DownloadOutputs
			if isState {
				listFiles, downloadFiles = cluster.ListStateFiles, cluster.DownloadStateFiles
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
	command.Flags().StringVarP(&outputDirectory, "output", "o", "", "`directory` to download to")
	command.Flags().BoolVar(&isState, "state", false, "select the files of the last checkpoint instead of the outputs")
	return command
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

func printOutputs(command *cobra.Command, outputs []*umbrav1.OutputFile) error {
	return printList(command, iterateSlice(outputs), []any{"NAME", "SIZE"}, func(output *umbrav1.OutputFile) []any {
		return []any{output.Name, units.FormatBytes(output.SizeBytes)}
	})
}
