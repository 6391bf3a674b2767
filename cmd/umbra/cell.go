package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/units"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

func newCellCommand() *cobra.Command {
	return newClientGroup("cell", "Inspect cells, and take them out of service", "  umbra cell list\n  umbra cell drain p0-c3 --wait",
		newCellListCommand(), newCellGetCommand(), newCellDrainCommand(), newCellRestoreCommand(),
		newCellCordonCommand(), newCellMaintenanceCommand(), newCellRetireCommand())
}

func newCellListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List cells with their reserved and available budgets", Example: "  umbra cell list --platform p0", Args: cobra.NoArgs}
	platform := command.Flags().String("platform", "", "only the cells of the platform with this `name`")
	command.RunE = runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, _ []string) error {
		headers := []any{"CELL", "STATE", "POWER", "HEAT", "JOBS", "COPIES", "MOVES", "CONDITIONS"}
		return printList(command, cluster.ListCells(command.Context(), *platform), headers, func(cell *umbrav1.Cell) []any {
			return []any{
				cell.Name, formatEnum(cell.State), formatBudget(cell.ReservedPowerWatts, cell.PowerLimitWatts), formatBudget(cell.ReservedHeatWatts, cell.HeatLimitWatts),
				cell.JobCount, cell.CopyCount, cell.MoveCount, describeConditions(cell),
			}
		})
	})
	return command
}

func formatBudget(reservedWatts, limitWatts float64) string {
	return units.FormatNumber(reservedWatts, 0) + "/" + units.FormatNumber(limitWatts, 0) + "W"
}

func describeConditions(cell *umbrav1.Cell) string {
	var conditions []string
	if cell.Ground {
		conditions = append(conditions, "on the ground")
	}
	if end := cell.OutOfContact.GetEnd(); end != nil {
		conditions = append(conditions, "out of contact until "+end.AsTime().Format(time.RFC3339))
	} else if cell.OutOfContact != nil {
		conditions = append(conditions, "no further contact is planned")
	}
	if cell.SafeToSwitchOff {
		conditions = append(conditions, "safe to switch off")
	}
	if cell.SafetyAlarm {
		conditions = append(conditions, "limit below safety share")
	}
	if cell.TelemetryStale {
		conditions = append(conditions, "stale telemetry")
	}
	if cell.SensorLost {
		conditions = append(conditions, "no sensor")
	}
	if cell.QuarantineReason != "" {
		conditions = append(conditions, cell.QuarantineReason)
	}
	if cell.DuplicateAgent != "" {
		conditions = append(conditions, "duplicate agent: "+cell.DuplicateAgent)
	}
	if cell.MissingCopyCount > 0 {
		conditions = append(conditions, fmt.Sprintf("missing copies: %d", cell.MissingCopyCount))
	}
	if cell.InEclipse {
		conditions = append(conditions, "in eclipse")
	}
	return strings.Join(conditions, ", ")
}

func getCell(ctx context.Context, cluster *connection, name string) (*umbrav1.Cell, error) {
	response, err := cluster.Fleet.GetCell(ctx, &umbrav1.GetCellRequest{Cell: name})
	return response.GetCell(), err
}

func newCellGetCommand() *cobra.Command {
	return &cobra.Command{
		Use: "get CELL", Short: "Show a cell's state, and its timeline of limits and reservations", Example: "  umbra cell get p0-c3",
		Args: cobra.ExactArgs(1), ValidArgsFunction: completeCellNames,
		RunE: runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, arguments []string) error {
			cell, err := getCell(command.Context(), cluster, arguments[0])
			return printResponse(command, cell, err, func(rows *table) { addCellDetails(rows, cell) })
		}),
	}
}

func addCellDetails(rows *table, cell *umbrav1.Cell) {
	describeBudget := func(reserved, limit, safety float64) string {
		return fmt.Sprintf("%s reserved of %s, with %s for safety loads", units.FormatWatts(reserved), units.FormatWatts(limit), units.FormatWatts(safety))
	}
	rows.addField("Cell", fmt.Sprintf("%s (platform %s, shard %d)", cell.Name, cell.Platform, cell.Shard))
	rows.addField("State", formatEnum(cell.State))
	rows.addField("Conditions", describeConditions(cell))
	rows.addField("Labels", formatLabels(cell.Labels))
	if cell.Devices != nil {
		rows.addField("Devices", fmt.Sprintf("%g reserved of %s", cell.ReservedDevices, describeDevices(cell.Devices)))
	}
	rows.addField("No exec jobs", cell.ExecUnavailable)
	rows.addField("Limiter", cell.Limiter)
	rows.addField("Process mode", cell.ProcessEngine)
	rows.addField("No process mode", cell.ProcessUnavailable)
	rows.addField("Power", describeBudget(cell.ReservedPowerWatts, cell.PowerLimitWatts, cell.SafetyPowerWatts))
	rows.addField("Heat", describeBudget(cell.ReservedHeatWatts, cell.HeatLimitWatts, cell.SafetyHeatWatts))
	rows.addField("Storage", units.FormatBytes(cell.ReservedStorageBytes)+" reserved of "+units.FormatBytes(cell.StorageBytes))
	rows.addField("Holds", describeContents(cell))
	if cell.JobCount > 0 {
		rows.addField("Slowed jobs", fmt.Sprint(cell.SlowedJobCount))
		rows.addField("Work at risk", units.FormatWattHours(cell.CellRiskWattHours)+" with the cell, "+units.FormatWattHours(cell.PlatformRiskWattHours)+" with its platform")
	}
	addMaintenanceWindows(rows, cell)
	for _, blocker := range cell.DrainBlockers {
		rows.addField("Drain blocker", blocker)
	}
	if len(cell.Timeline) > 0 {
		rows.addRow()
		rows.addRow("FROM", "POWER", "HEAT")
	}
	for _, step := range cell.Timeline {
		rows.addRow(formatTime(step.Start), formatBudget(step.ReservedPowerWatts, step.PowerLimitWatts), formatBudget(step.ReservedHeatWatts, step.HeatLimitWatts))
	}
}

func describeContents(cell *umbrav1.Cell) string {
	return fmt.Sprintf("jobs: %d (%d moving), needed copies: %d", cell.JobCount, cell.MoveCount, cell.CopyCount)
}

func newCellDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "drain CELL", Short: "Move every job and every needed copy off a cell", Example: "  umbra cell drain p0-c3 --wait --timeout 20m",
		Args: cobra.ExactArgs(1), ValidArgsFunction: completeCellNames,
	}
	shouldWait := command.Flags().Bool("wait", false, "show progress and blockers until the cell holds no job and no needed copy")
	applyTimeout := addTimeoutFlag(command)
	command.RunE = runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, arguments []string) error {
		defer applyTimeout()()
		if _, err := cluster.Fleet.DrainCell(command.Context(), &umbrav1.DrainCellRequest{Cell: arguments[0]}); err != nil {
			return err
		}
		cell, err := getCell(command.Context(), cluster, arguments[0])
		if err == nil && *shouldWait {
			cell, err = waitUntilDrained(command, cluster, cell)
		}
		return printResponse(command, cell, err, func(rows *table) {
			if cell.SafeToSwitchOff {
				rows.addRow(cell.Name + " is drained: it holds no job and no needed copy.")
			} else {
				rows.addRow(cell.Name + " is draining; " + describeContents(cell) + ".")
			}
		})
	})
	return command
}

// waitUntilDrained polls the cell, and reports each change and each new blocker on standard error.
func waitUntilDrained(command *cobra.Command, cluster *connection, cell *umbrav1.Cell) (*umbrav1.Cell, error) {
	const pollInterval = 500 * time.Millisecond
	startTime, previous := time.Now(), &umbrav1.Cell{}
	for {
		if cell.State == umbrav1.CellState_CELL_STATE_READY {
			return nil, fmt.Errorf("%s was restored to service during the drain", cell.Name)
		}
		if cell.SafeToSwitchOff {
			return cell, nil
		}
		printLine := func(line string) {
			fmt.Fprintf(command.ErrOrStderr(), "%6s  %s\n", units.FormatDuration(time.Since(startTime).Round(time.Second)), escapeText(line))
		}
		if describeContents(cell) != describeContents(previous) || cell.State != previous.State {
			printLine(formatEnum(cell.State) + "  " + describeContents(cell))
		}
		for _, blocker := range cell.DrainBlockers {
			if !slices.Contains(previous.DrainBlockers, blocker) {
				printLine("blocked: " + blocker)
			}
		}
		if !wait.Sleep(command.Context(), pollInterval) {
			return nil, command.Context().Err()
		}
		var err error
		previous = cell
		if cell, err = getCell(command.Context(), cluster, cell.Name); err != nil {
			return nil, err
		}
	}
}

// runCellChange returns a RunE that calls change for the named cell, and prints the cell.
func runCellChange(change func(ctx context.Context, fleet umbrav1.FleetServiceClient, name string) error) func(*cobra.Command, []string) error {
	return runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, arguments []string) error {
		if err := change(command.Context(), cluster.Fleet, arguments[0]); err != nil {
			return err
		}
		cell, err := getCell(command.Context(), cluster, arguments[0])
		return printResponse(command, cell, err, func(rows *table) {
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
	request := &umbrav1.RetireCellRequest{}
	command := &cobra.Command{
		Use: "retire CELL", Short: "Forget a dead cell once its jobs and copies are elsewhere", Example: "  umbra cell drain p0-c3 --wait\n  umbra cell retire p0-c3",
		Args: cobra.ExactArgs(1), ValidArgsFunction: completeCellNames,
		RunE: runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, arguments []string) error {
			request.Cell = arguments[0]
			response, err := cluster.Fleet.RetireCell(command.Context(), request)
			return printOutcome(command, response, err, "%s is retired.", arguments[0])
		}),
	}
	addDiscardStagedFilesFlag(command, &request.DiscardStagedFiles)
	return command
}

func addDiscardStagedFilesFlag(command *cobra.Command, value *bool) {
	command.Flags().BoolVar(value, "discard-staged-files", false, "give up the ingested files that are not artifacts yet, on a cell that will never return")
}
