package main

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/kobalt-orbital/umbra/internal/base/units"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

func newScenarioCommand() *cobra.Command {
	return newGroup("scenario", "Generate, import, run and check workloads with limit changes and faults",
		"  umbra scenario generate wave --output wave.jsonl.gz\n  umbra scenario run wave.jsonl.gz --output results",
		newScenarioGenerateCommand(),
		newScenarioImportCommand(), newScenarioBoundCommand(), newScenarioEvaluateCommand(), newScenarioRunCommand(), newScenarioCheckCommand())
}

func newScenarioBoundCommand() *cobra.Command {
	var printsProblem bool
	command := &cobra.Command{
		Use:     "bound FILE",
		Short:   "Validate a scenario and print the upper bound on its goodput",
		Example: "  umbra scenario bound wave.jsonl.gz",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if printsProblem {
				problem, err := scenario.ReadProblem(arguments[0])
				if err != nil {
					return err
				}
				return printJSON(command.OutOrStdout(), problem)
			}
			bound, err := scenario.ComputeBound(arguments[0])
			return printResponse(command, bound, err, func(rows *table) {
				rows.addRow("", "WATT-SECONDS", "OF BUDGET")
				addRow := func(label string, wattSeconds float64) {
					rows.addRow(label, units.FormatNumber(wattSeconds, 0), fmt.Sprintf("%.3f", wattSeconds/max(1, bound.Budget)))
				}
				addRow("Power budget", bound.Budget)
				addRow("Offered", bound.Offered)
				addRow("Feasible alone", bound.Feasible)
				addRow("Fleet power relaxation", bound.FleetPower)
				addRow("Fleet heat relaxation", bound.FleetHeat)
				addRow("Pinned platforms relaxation", bound.PinnedPlatforms)
				addRow("Goodput bound", bound.WattSeconds)
				addRow("Goodput bound with contacts", bound.WithContacts)
			})
		},
	}
	command.Flags().BoolVar(&printsProblem, "problem", false, "print the budgets and the tasks as JSON, for a linear program")
	addJSONFlag(command)
	return command
}

// addFleetFlags adds the flags that change fleet. The returned function applies those of the orbits.
func addFleetFlags(command *cobra.Command, fleet *scenario.Fleet) (applyOrbitFlags func() error) {
	orbits, hasOrbits := *cmp.Or(fleet.Orbits, &scenario.Orbits{TimeScale: 1}), fleet.Orbits != nil
	flags := command.Flags()
	flags.IntVar(&fleet.Platforms, "platforms", fleet.Platforms, "number of platforms")
	flags.IntVar(&fleet.CellsPerPlatform, "cells-per-platform", fleet.CellsPerPlatform, "number of cells on each platform")
	flags.Var(newBitRateValue(&fleet.BackplaneBitsPerSecond), "backplane", "rate of each platform's backplane")
	flags.BoolVar(&hasOrbits, "orbits", hasOrbits, "turn on the orbit and thermal models")
	flags.StringVar(&orbits.TLEFile, "tle-file", "", "take the orbits from the first satellites of this TLE or OMM `file`, not from a Walker constellation")
	flags.Var(newTimeValue(&orbits.StartTime), "start-time", "model time at the start (default: the newest epoch of the satellites)")
	flags.Float64Var(&orbits.TimeScale, "time-scale", orbits.TimeScale, "model seconds in a real second")
	return func() (err error) {
		fleet.Orbits = nil
		if hasOrbits || flags.Changed("tle-file") || flags.Changed("start-time") || flags.Changed("time-scale") {
			fleet.Orbits = &orbits
		}
		if orbits.TLEFile != "" {
			orbits.TLEFile, err = filepath.Abs(orbits.TLEFile)
		}
		return err
	}
}

// setScenarioWriter makes command write the scenario that build returns for fleet.
func setScenarioWriter(command *cobra.Command, fleet *scenario.Fleet, build func(arguments []string) (scenario.Scenario, error)) {
	applyOrbitFlags := addFleetFlags(command, fleet)
	outputPath := command.Flags().StringP("output", "o", "", "write to this `file`, compressed if it ends in .gz (default: standard output)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := applyOrbitFlags(); err != nil {
			return err
		}
		built, err := build(arguments)
		if err != nil {
			return err
		}
		if *outputPath == "" {
			return built.Write(command.OutOrStdout())
		}
		return built.WriteFile(*outputPath)
	}
}
