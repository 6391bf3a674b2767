package main

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/kobalt-orbital/umbra/internal/scenario"
)

func newMissionCommand() *cobra.Command {
	command := newGeneratorCommand("mission", "Recurring pipelines with false declarations, over data, with cuts and failures",
		"--platforms 6 --cells-per-platform 4 --output mission.jsonl.gz")
	options, flags := scenario.NewMissionOptions(), command.Flags()
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "random seed")
	flags.Var(newSecondsValue(&options.DurationSeconds), "duration", "length of the run at the true scale")
	flags.Float64Var(&options.OfferedLoad, "load", options.OfferedLoad, "true energy divided by the power budget")
	flags.IntVar(&options.TenantCount, "tenants", options.TenantCount, "number of tenants")
	flags.IntVar(&options.JobsPerCell, "jobs-per-cell", options.JobsPerCell, "number of jobs whose mean true draw fills a cell")
	flags.StringSliceVar(&options.Without, "without", nil, "difficulties to leave out: "+strings.Join(scenario.MissionDifficulties, ", "))
	flags.Float64Var(&options.TimeScale, "time-divisor", options.TimeScale, "divide every time by this")
	flags.Float64Var(&options.ByteScale, "byte-divisor", options.ByteScale, "divide every size by this")
	setScenarioWriter(command, &options.Fleet, func([]string) (scenario.Scenario, error) { return scenario.GenerateMission(options) })
	return command
}
