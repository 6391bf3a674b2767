package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kobalt-orbital/umbra/internal/base/textfile"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

func newScenarioImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "import TRACE",
		Short:   "Convert an Alibaba pod list or a Standard Workload Format log into a scenario",
		Example: "  umbra scenario import openb_pod_list_default.csv --tle-file iridium-next.tle --output real.jsonl.gz",
		Args:    cobra.ExactArgs(1),
	}
	options, flags := scenario.NewImportOptions(), command.Flags()
	format := flags.String("format", "", "alibaba or swf (default: swf if the name contains .swf)")
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "random seed for deadlines and missing tenants")
	flags.Var(newSecondsValue(&options.DurationSeconds), "duration", "length of the run into which the arrivals are compressed")
	flags.Float64Var(&options.OfferedLoad, "load", options.OfferedLoad, "scale run times to this multiple of the power budget; 0 scales them like the arrivals")
	flags.IntVar(&options.CopyCount, "copies", 0, "number of tasks for each job (default: one for each 160 cells)")
	flags.Float64Var(&options.StateScale, "state-scale", options.StateScale, "state of a job divided by its memory")
	flags.StringVar(&options.Declarations, "declarations", scenario.DeclarationsRequested, "run time that an SWF job declares: requested, fitted to its deadline, or exact")
	setScenarioWriter(command, &options.Fleet, func(arguments []string) (scenario.Scenario, error) {
		trace, err := readTrace(arguments[0], strings.ToLower(*format))
		if err != nil {
			return scenario.Scenario{}, err
		}
		fmt.Fprintf(command.ErrOrStderr(), "Read %d jobs, and skipped %d without a run time.\n", len(trace.Jobs), trace.SkippedCount)
		if !flags.Changed("copies") {
			options.CopyCount = max(1, options.Fleet.CountCells()/160)
		}
		return scenario.ConvertTrace(trace.Jobs, options)
	})
	return command
}

func readTrace(path, format string) (scenario.Trace, error) {
	var read func(io.Reader) (scenario.Trace, error)
	switch {
	case format == "swf", format == "" && strings.Contains(strings.ToLower(path), ".swf"):
		read = scenario.ReadSWFTrace
	case format == "alibaba", format == "":
		read = scenario.ReadAlibabaTrace
	default:
		return scenario.Trace{}, newUsageError("--format is %q, expected alibaba or swf", format)
	}
	file, err := textfile.Open(path)
	if err != nil {
		return scenario.Trace{}, err
	}
	defer file.Close()
	trace, err := read(file)
	if err != nil {
		return scenario.Trace{}, fmt.Errorf("%s: %w", path, err)
	}
	return trace, nil
}
