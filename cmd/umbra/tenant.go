package main

import (
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/fieldmaskpb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/units"
)

func newTenantCommand() *cobra.Command {
	return newClientGroup("tenant", "Create tenants, set their quotas and defaults, and export their usage",
		"  umbra tenant create korin-survey\n  umbra tenant list --csv > usage.csv",
		newTenantCreateCommand(), newTenantGetCommand(), newTenantListCommand(), newTenantSetQuotaCommand(), newTenantDefaultsCommand())
}

func newTenantCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "create NAME", Short: "Create a tenant, and print its token", Args: cobra.ExactArgs(1),
		Example: "  UMBRA_TOKEN=$(umbra tenant create korin-survey --lifetime 90d) umbra task list",
	}
	createToken := addLifetimeFlag(command)
	command.RunE = runConnected(connectAsOperator, func(_ *cobra.Command, cluster *connection, arguments []string) error {
		return createToken(cluster, umbrav1.Role_ROLE_TENANT, arguments[0])
	})
	return command
}

func newTenantGetCommand() *cobra.Command {
	return &cobra.Command{
		Use: "get [NAME]", Short: "Show a tenant's quota, what remains of it, and its usage", Args: cobra.MaximumNArgs(1),
		Example: "  umbra tenant get korin-survey",
		RunE: runConnected(connectAsApprover, func(command *cobra.Command, cluster *connection, arguments []string) error {
			if len(arguments) > 0 {
				cluster.tenant = arguments[0]
			}
			if err := cluster.requireTenant(command.Context(), cluster.tenant); err != nil {
				return err
			}
			return printTenant(command, cluster, cluster.tenant)
		}),
	}
}

func printTenant(command *cobra.Command, cluster *connection, name string) error {
	tenant, err := cluster.Tenants.GetTenant(command.Context(), &umbrav1.GetTenantRequest{Tenant: name})
	return printResponse(command, tenant, err, func(rows *table) {
		usage, quota := tenant.Usage, tenant.Quota
		rows.addField("Tenant", tenant.Tenant)
		rows.addField("Finished tasks", fmt.Sprintf("%d succeeded, %d failed, %d cancelled, %d rejected",
			usage.GetSucceededTasks(), usage.GetFailedTasks(), usage.GetCancelledTasks(), usage.GetRejectedTasks()))
		rows.addField("Energy", units.FormatWattHours(usage.GetEnergyWattHours()))
		rows.addField("Energy drawn", units.FormatWattHours(usage.GetMeasuredEnergyWattHours()))
		if usage.GetCpuSeconds() > 0 {
			rows.addField("Measured", fmt.Sprintf("%.1f s of CPU time, %s peak memory of one job", usage.CpuSeconds, units.FormatBytes(usage.PeakMemoryBytes)))
		}
		if usage.GetDeviceSeconds() > 0 {
			rows.addField("Device time", formatSeconds(usage.DeviceSeconds))
		}
		rows.addField("Transferred", units.FormatBytes(usage.GetTransferredBytes()))
		if quota.GetWeight() > 0 {
			rows.addField("Weight", fmt.Sprint(quota.Weight))
		}
		rows.addRow()
		rows.addRow("QUOTA", "IN USE", "LIMIT", "REMAINING")
		for _, row := range listQuotaRows(quota, tenant.Load) {
			rows.addRow(row.label, row.used, row.limit, row.remaining)
		}
	})
}

type quotaRow struct{ label, used, limit, remaining string }

func listQuotaRows(quota *umbrav1.Quota, load *umbrav1.Load) []quotaRow {
	return []quotaRow{
		newQuotaRow("Running power", load.GetRunningPowerWatts(), quota.GetRunningPowerWatts(), units.FormatWatts),
		newQuotaRow("Critical power", load.GetCriticalPowerWatts(), quota.GetCriticalPowerWatts(), units.FormatWatts),
		newQuotaRow("Reserved energy", load.GetReservedEnergyWattHours(), quota.GetReservedEnergyWattHours(), units.FormatWattHours),
		newQuotaRow("Devices", load.GetDevices(), quota.GetDevices(), func(count float64) string { return units.FormatNumber(count, 3) }),
		newQuotaRow("Live tasks", load.GetLiveTasks(), quota.GetLiveTasks(), func(count int64) string { return fmt.Sprint(count) }),
		newQuotaRow("Storage", load.GetStorageBytes(), quota.GetStorageBytes(), units.FormatBytes),
	}
}

// newQuotaRow takes a limit of 0 to mean that only the fair share applies.
func newQuotaRow[Amount int64 | float64](label string, used, limit Amount, format func(Amount) string) quotaRow {
	if limit == 0 {
		return quotaRow{label, format(used), "no fixed limit", "-"}
	}
	return quotaRow{label, format(used), format(limit), format(max(0, limit-used))}
}

func newTenantListCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "list", Aliases: []string{"usage"}, Short: "List every tenant's usage", Args: cobra.NoArgs,
		Example: "  umbra tenant list --csv > usage.csv",
	}
	isCSV := command.Flags().Bool("csv", false, "print CSV that is safe to open in a spreadsheet")
	command.PreRunE = refuseCSVWithJSON
	command.RunE = runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, _ []string) error {
		usages := cluster.ListUsage(command.Context())
		if *isCSV {
			headers := []any{"tenant", "succeeded_tasks", "failed_tasks", "cancelled_tasks", "rejected_tasks", "energy_watt_hours", "storage_bytes", "transferred_bytes", "measured_energy_watt_hours"}
			return printCSV(command.OutOrStdout(), usages, headers, func(u *umbrav1.Usage) []any {
				return []any{u.Tenant, u.SucceededTasks, u.FailedTasks, u.CancelledTasks, u.RejectedTasks, u.EnergyWattHours, u.StorageBytes, u.TransferredBytes, u.MeasuredEnergyWattHours}
			})
		}
		headers := []any{"TENANT", "SUCCEEDED", "FAILED", "CANCELLED", "REJECTED", "ENERGY", "STORAGE", "TRANSFERRED"}
		return printList(command, usages, headers, func(u *umbrav1.Usage) []any {
			return []any{
				u.Tenant, u.SucceededTasks, u.FailedTasks, u.CancelledTasks, u.RejectedTasks,
				units.FormatWattHours(u.EnergyWattHours), units.FormatBytes(u.StorageBytes), units.FormatBytes(u.TransferredBytes),
			}
		})
	})
	return command
}

// quotaFieldsByFlag names the field of a Quota that each flag of set-quota sets.
var quotaFieldsByFlag = map[string]string{
	"running-power": "running_power_watts", "critical-power": "critical_power_watts", "reserved-energy": "reserved_energy_watt_hours",
	"live-tasks": "live_tasks", "storage": "storage_bytes", "weight": "weight", "devices": "devices",
}

func newTenantSetQuotaCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "set-quota {NAME | --default}", Short: "Change the limits of a quota that the flags name; 0 restores a default", Args: cobra.MaximumNArgs(1),
		Example: "  umbra tenant set-quota korin-survey --running-power 50kW --critical-power 5kW --weight 2\n  umbra tenant set-quota --default --live-tasks 10000",
	}
	quota, flags := &umbrav1.Quota{}, command.Flags()
	flags.Var(newWattsValue(&quota.RunningPowerWatts), "running-power", "power of the tenant's running jobs and future reservations")
	flags.Var(newWattsValue(&quota.CriticalPowerWatts), "critical-power", "power of its critical jobs")
	flags.Var(parsedValue[float64]{&quota.ReservedEnergyWattHours, "energy", units.ParseWattHours, units.FormatWattHours}, "reserved-energy", "energy that its reservations cover")
	flags.Float64Var(&quota.Devices, "devices", 0, "devices of its running jobs and future reservations")
	flags.Int64Var(&quota.LiveTasks, "live-tasks", 0, "number of its unfinished tasks")
	flags.Var(newBytesValue(&quota.StorageBytes), "storage", "total size of its artifacts")
	flags.Int64Var(&quota.Weight, "weight", 0, "its share of contended capacity, relative to other tenants")
	isDefault := flags.Bool("default", false, "change the default quota, which gives each tenant the limits that its own quota lacks")
	flagNames := slices.Sorted(maps.Keys(quotaFieldsByFlag))
	command.MarkFlagsOneRequired(flagNames...)
	command.RunE = runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, arguments []string) error {
		if *isDefault == (len(arguments) > 0) {
			return newUsageError("expected either a tenant's name or --default")
		}
		request := &umbrav1.UpdateQuotaRequest{Quota: quota, UpdateMask: &fieldmaskpb.FieldMask{}}
		for _, flagName := range flagNames {
			if flags.Changed(flagName) {
				request.UpdateMask.Paths = append(request.UpdateMask.Paths, quotaFieldsByFlag[flagName])
			}
		}
		if *isDefault {
			request.Target = &umbrav1.UpdateQuotaRequest_DefaultQuota{DefaultQuota: true}
		} else {
			request.Target = &umbrav1.UpdateQuotaRequest_Tenant{Tenant: arguments[0]}
		}
		if err := cluster.requireTenant(command.Context(), request.GetTenant()); err != nil {
			return err
		}
		if _, err := cluster.Tenants.UpdateQuota(command.Context(), request); err != nil {
			return err
		}
		if *isDefault {
			return updatePolicy(command, cluster, &umbrav1.Policy{})
		}
		return printTenant(command, cluster, arguments[0])
	})
	return command
}
