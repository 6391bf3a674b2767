package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/report"
	"github.com/kobalt-orbital/umbra/internal/harness/runner"
)

func newScenarioRunCommand() *cobra.Command {
	// A scenario has only synthetic jobs, and the engine of process mode costs each agent a copy of the binary.
	options := runner.Options{Shape: devcluster.NewShape(1, 1), AgentFlags: devcluster.WithoutEngine}
	command := &cobra.Command{
		Use:   "run FILE",
		Short: "Play a scenario on a cluster of real processes, and check the promises",
		Long: `Starts a cluster, or uses a running one with --config, and plays the scenario in real time.
Writes report.json, tasks.jsonl and history.jsonl.gz. Exits 0 only if no promise was violated.`,
		Example: "  umbra scenario run wave.jsonl.gz --output results --servers 5",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.ScenarioPath = arguments[0]
			if options.OutputDirectory == "" {
				return newUsageError("--output is required")
			}
			options.OnNote = func(at time.Duration, text string) {
				fmt.Fprintf(command.ErrOrStderr(), "%7.2f s  %s\n", at.Seconds(), text)
			}
			result, err := runner.Run(command.Context(), options)
			if err != nil {
				return err
			}
			return printReport(command, result, options.OutputDirectory)
		},
	}
	flags := command.Flags()
	flags.StringVarP(&options.OutputDirectory, "output", "o", "", "`directory` for the results and the processes' logs (required)")
	flags.StringVar(&options.ConfigPath, "config", "", "use the running cluster of this `file`; the run resets its simulator and approval threshold")
	flags.StringVar(&options.FleetDirectory, "fleet-dir", "", "keep the agents' data in this `directory`, away from the servers' disk (default: the output directory)")
	flags.StringVar(&options.ExternalFaultsPath, "external-faults", "", "`file` of the faults that something else injects, read after the end")
	addShapeFlags(command, &options.Shape)
	for _, flag := range []string{"servers", "shards", "cells-per-process"} {
		command.MarkFlagsMutuallyExclusive("config", flag)
	}
	addJSONFlag(command)
	return command
}

func newScenarioCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "check DIR",
		Short:   "Check a recorded history again, and rewrite its report",
		Long:    "Reads only DIR/history.jsonl.gz. Exits 0 only if no promise was violated.",
		Example: "  umbra scenario check results",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			result, err := report.Write(arguments[0])
			if err != nil {
				return err
			}
			return printReport(command, result, arguments[0])
		},
	}
	addJSONFlag(command)
	return command
}

// printReport returns an error if the report has a violation.
func printReport(command *cobra.Command, result *report.Report, directory string) (err error) {
	if isJSONRequested(command) {
		err = printJSON(command.OutOrStdout(), result)
	} else {
		result.WriteSummary(command.OutOrStdout())
	}
	if len(result.Violations) > 0 {
		return errors.Join(err, fmt.Errorf("the check failed; see the violations in %s", filepath.Join(directory, report.FileName)))
	}
	return err
}
