package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/units"
)

// runCellChange returns a RunE that calls change for the named cell, and prints the cell.
func runCellChange(change func(ctx context.Context, fleet umbrav1.FleetServiceClient, name string) error) func(*cobra.Command, []string) error {
	return runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, arguments []string) error {
		if err := change(command.Context(), cluster.Fleet, arguments[0]); err != nil {
			return err
		}
		cell, err := getCell(command.Context(), cluster, arguments[0])
		if err != nil {
			return err
		}
		return printResult(command, cell, func(rows *table) {
			rows.addRow(cell.Name + " is " + formatEnum(cell.State) + ".")
			addMaintenanceWindows(rows, cell)
		})
	})
}

func addMaintenanceWindows(rows *table, cell *umbrav1.Cell) {
	for _, window := range cell.MaintenanceWindows {
		rows.addField("Maintenance", formatTime(window.Start)+" to "+formatTime(window.End))
	}
}

func newCellRestoreCommand() *cobra.Command {
	return &cobra.Command{
		Use: "restore CELL", Short: "Return a drained or cordoned cell to service", Example: "  umbra cell restore p0-c3",
		Args: cobra.ExactArgs(1), ValidArgsFunction: completeCellNames,
		RunE: runCellChange(func(ctx context.Context, fleet umbrav1.FleetServiceClient, name string) error {
			_, err := fleet.RestoreCell(ctx, &umbrav1.RestoreCellRequest{Cell: name})
			return err
		}),
	}
}

func newCellCordonCommand() *cobra.Command {
	return &cobra.Command{
		Use: "cordon CELL", Short: "Start no new job on a cell; its jobs and copies stay", Example: "  umbra cell cordon p0-c3",
		Args: cobra.ExactArgs(1), ValidArgsFunction: completeCellNames,
		RunE: runCellChange(func(ctx context.Context, fleet umbrav1.FleetServiceClient, name string) error {
			_, err := fleet.CordonCell(ctx, &umbrav1.CordonCellRequest{Cell: name})
			return err
		}),
	}
}

func newCellMaintenanceCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "maintenance CELL", Short: "Book a time in which a cell runs nothing; it drains ahead of it, and returns afterwards",
		Example: "  umbra cell maintenance p0-c3 --start 2027-01-09T02:00:00Z --duration 2h\n  umbra cell maintenance p0-c3 --cancel",
		Args:    cobra.ExactArgs(1), ValidArgsFunction: completeCellNames,
	}
	startText := command.Flags().String("start", "", "`time` at which the window begins: 6h from now, or 2027-01-09T02:00:00Z")
	durationText := command.Flags().String("duration", "", "`duration` of the window")
	cancels := command.Flags().Bool("cancel", false, "remove all of the cell's windows")
	command.MarkFlagsRequiredTogether("start", "duration")
	command.MarkFlagsOneRequired("start", "cancel")
	command.MarkFlagsMutuallyExclusive("start", "cancel")
	command.RunE = runCellChange(func(ctx context.Context, fleet umbrav1.FleetServiceClient, name string) error {
		if *cancels {
			_, err := fleet.CancelMaintenance(ctx, &umbrav1.CancelMaintenanceRequest{Cell: name})
			return err
		}
		start, err := units.ParseTime(*startText, time.Now())
		if err != nil {
			return newUsageError("--start: %v", err)
		}
		duration, err := units.ParseDuration(*durationText)
		if err != nil {
			return newUsageError("--duration: %v", err)
		}
		window := &umbrav1.MaintenanceWindow{Start: timestamppb.New(start), End: timestamppb.New(start.Add(duration))}
		_, err = fleet.ScheduleMaintenance(ctx, &umbrav1.ScheduleMaintenanceRequest{Cell: name, Window: window})
		return err
	})
	return command
}

func newCellRetireCommand() *cobra.Command {
	return &cobra.Command{
		Use: "retire CELL", Short: "Forget a dead cell once its jobs and copies are elsewhere", Example: "  umbra cell drain p0-c3 --wait\n  umbra cell retire p0-c3",
		Args: cobra.ExactArgs(1), ValidArgsFunction: completeCellNames,
		RunE: runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, arguments []string) error {
			response, err := cluster.Fleet.RetireCell(command.Context(), &umbrav1.RetireCellRequest{Cell: arguments[0]})
			if err != nil {
				return err
			}
			return printResult(command, response, func(rows *table) { rows.addRow(arguments[0] + " is retired.") })
		}),
	}
}
