package main

import (
	"github.com/spf13/cobra"

	"github.com/kobalt-orbital/umbra/internal/scenario"
)

func newFailuresCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "failures", Short: "Long jobs with large states, on cells that fail", Args: cobra.NoArgs,
		Long: `Long jobs with large states, on cells that fail. Every flag is at the true scale,
which suits "scenario evaluate". The two divisors shrink the file for "scenario run".`,
		Example: `  umbra scenario generate failures --failure warn --output warn.jsonl
  umbra scenario generate failures --time-divisor 300 --byte-divisor 50000 --checkpoint-interval 10m --output scaled.jsonl`,
	}
	options, flags := scenario.NewFailureOptions(), command.Flags()
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "random seed")
	flags.IntVar(&options.JobsPerCell, "jobs-per-cell", options.JobsPerCell, "mean number of jobs on a cell")
	flags.Var(newSecondsValue(&options.DurationSeconds), "duration", "length of the run")
	flags.IntVar(&options.FailureCount, "failures", options.FailureCount, "number of failures")
	flags.StringSliceVar(&options.Kinds, "failure", options.Kinds, "kinds of failure, taken in turn: destroy, reset, platform, or warn for ten minutes of warning")
	flags.Var(newSecondsValue(&options.CheckpointIntervalSeconds), "checkpoint-interval", "interval that each job requests (default: chosen by the scheduler)")
	flags.Float64Var(&options.TimeScale, "time-divisor", options.TimeScale, "divide every time by this")
	flags.Float64Var(&options.ByteScale, "byte-divisor", options.ByteScale, "divide every size by this")
	setScenarioWriter(command, &options.Fleet, func([]string) (scenario.Scenario, error) { return scenario.GenerateFailures(options) })
	return command
}
