package main

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

func newDevCommand() *cobra.Command {
	options := devcluster.Options{Shape: devcluster.NewShape(2, 4)}
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a cluster of real processes on loopback until interrupted",
		Long: `Starts servers, a simulator and agents on free ports, and writes cluster.json to the data
directory once every cell is connected. It restarts no process; run a process's argv from
cluster.json to do that. With a used data directory, it resumes that cluster.`,
		Example: `  umbra dev --data-dir /tmp/umbra --platforms 4 --cells-per-platform 4
  export UMBRA_CONFIG=/tmp/umbra/cluster.json`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "data-dir", "", "`directory` for the cluster's credentials, data and logs (required)")
	flags.Var(newWattsValue(&options.Shape.Fleet.ApprovalThresholdWatts), "approval-threshold", "a task above this power needs approval")
	flags.StringArrayVar(&options.AgentFlags, "agent-flag", nil, "`flag` for every agent, such as --stand-in-gpus=2")
	addGroundCellsFlag(command, &options.Shape.Fleet)
	addShapeFlags(command, &options.Shape)
	applyOrbitFlags := addFleetFlags(command, &options.Shape.Fleet)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if options.Directory == "" {
			return newUsageError("--data-dir is required")
		}
		if err := errors.Join(applyOrbitFlags(), resolveShape(command, &options)); err != nil {
			return exitError{err, exitUsage}
		}
		options.OnExit = func(process *devcluster.Process, err error) {
			fmt.Fprintf(command.ErrOrStderr(), "%v; its log is %s\n", err, process.GetLogPath())
		}
		cluster, err := devcluster.Start(command.Context(), options)
		if err != nil {
			return err
		}
		defer cluster.Stop()
		shape := options.Shape
		fmt.Fprintf(command.OutOrStdout(), "Ready: %d servers and %d cells on %d platforms. Press Ctrl-C to stop.\n\n  API and dashboard: %s\n  export UMBRA_CONFIG=%s\n",
			shape.ServerCount, shape.Fleet.CountCells(), shape.Fleet.Platforms, cluster.Config.Endpoints[0], cluster.ConfigPath)
		<-command.Context().Done()
		return nil
	}
	return command
}

func addGroundCellsFlag(command *cobra.Command, fleet *scenario.Fleet) {
	command.Flags().IntVar(&fleet.GroundCells, "ground-cells", 0, "number of cells on the ground, which only store copies")
}

func addShapeFlags(command *cobra.Command, shape *devcluster.Shape) {
	flags := command.Flags()
	flags.IntVar(&shape.ServerCount, "servers", shape.ServerCount, "number of servers")
	flags.IntVar(&shape.ShardCount, "shards", shape.ShardCount, "number of shards")
	flags.IntVar(&shape.CellsPerProcess, "cells-per-process", shape.CellsPerProcess, "number of cells in each agent process")
}

// resolveShape replaces options.Shape by that of the cluster in the directory, if there is one. It refuses a flag that contradicts it.
func resolveShape(command *cobra.Command, options *devcluster.Options) error {
	stored, err := devcluster.ReadShape(options.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return options.Shape.Validate()
	} else if err != nil {
		return err
	}
	requestedValues := listShapeFlagValues(options.Shape)
	storedValues := listShapeFlagValues(stored)
	for _, flag := range slices.Sorted(maps.Keys(storedValues)) {
		if storedValue := storedValues[flag]; command.Flags().Changed(flag) && requestedValues[flag] != storedValue {
			return fmt.Errorf("--%s is %v, but the cluster in %s was created with %v", flag, requestedValues[flag], options.Directory, storedValue)
		}
	}
	stored.Fleet.ApprovalThresholdWatts = options.Shape.Fleet.ApprovalThresholdWatts
	options.Shape = stored
	return nil
}

func listShapeFlagValues(shape devcluster.Shape) map[string]any {
	orbits := scenario.Orbits{TimeScale: 1}
	if shape.Fleet.Orbits != nil {
		orbits = *shape.Fleet.Orbits
	}
	return map[string]any{
		"servers": shape.ServerCount, "shards": shape.ShardCount, "cells-per-process": shape.CellsPerProcess,
		"platforms": shape.Fleet.Platforms, "cells-per-platform": shape.Fleet.CellsPerPlatform, "backplane": shape.Fleet.BackplaneBitsPerSecond,
		"ground-cells": shape.Fleet.GroundCells, "orbits": shape.Fleet.Orbits != nil, "tle-file": orbits.TLEFile, "start-time": orbits.StartTime.UTC().String(), "time-scale": orbits.TimeScale,
	}
}
