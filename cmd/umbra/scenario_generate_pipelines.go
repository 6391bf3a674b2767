package main

import (
	"github.com/spf13/cobra"

	"github.com/kobalt-orbital/umbra/internal/scenario"
)

func newPipelinesCommand() *cobra.Command {
	command := newGeneratorCommand("pipelines", "Pipelines of many shapes above the budget, while eclipses cross the fleet", "--seed 7 --output pipelines.jsonl.gz")
	options, flags := scenario.NewPipelineOptions(), command.Flags()
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "random seed")
	flags.Var(newSecondsValue(&options.DurationSeconds), "duration", "length of the run")
	flags.Float64Var(&options.OfferedLoad, "load", options.OfferedLoad, "requested energy divided by the power budget")
	flags.IntVar(&options.TenantCount, "tenants", options.TenantCount, "number of tenants")
	flags.Var(newFractionValue(&options.IndependentFraction), "independent", "share of the submissions that are a single task")
	setScenarioWriter(command, &options.Fleet, func([]string) (scenario.Scenario, error) { return scenario.GeneratePipelines(options) })
	return command
}

func newSensorsCommand() *cobra.Command {
	command := newGeneratorCommand("sensors", "Pipelines over data that originates on some platforms, with busy links", "--seed 7 --output sensors.jsonl.gz")
	options, flags := scenario.NewSensorOptions(), command.Flags()
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "random seed")
	flags.Var(newSecondsValue(&options.DurationSeconds), "duration", "length of the run")
	flags.Float64Var(&options.OfferedLoad, "load", options.OfferedLoad, "requested energy divided by the power budget")
	flags.IntVar(&options.SensorCount, "sensors", options.SensorCount, "number of platforms that produce scenes")
	flags.Float64Var(&options.LinkLoad, "link-load", options.LinkLoad, "rate of a platform's scenes divided by that of its backplane")
	flags.IntVar(&options.TenantCount, "tenants", options.TenantCount, "number of tenants")
	setScenarioWriter(command, &options.Fleet, func([]string) (scenario.Scenario, error) { return scenario.GenerateSensors(options) })
	return command
}
