package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/units"
)

func newPlatformCommand() *cobra.Command {
	return newClientGroup("platform", "Show what the fleet offers to tasks", "  umbra platform list", newPlatformListCommand())
}

func newPlatformListCommand() *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the platforms with their labels, devices, eclipses and link gaps", Args: cobra.NoArgs,
		Example: "  umbra platform list",
		RunE: runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, _ []string) error {
			headers := []any{"PLATFORM", "LOW POWER", "LINK GAP", "CELLS"}
			return printList(command, cluster.ListPlatforms(command.Context()), headers, func(platform *umbrav1.Platform) []any {
				var classes []string
				if platform.Ground {
					classes = []string{"on the ground, for copies only"}
				}
				for _, class := range platform.CellClasses {
					description := fmt.Sprintf("%d with %s", class.CellCount, formatLabels(class.Labels))
					if class.Devices != nil {
						description += " and " + describeDevices(class.Devices)
					}
					classes = append(classes, description)
				}
				return []any{platform.Name, describePeriod(platform.NextLowPower), describePeriod(platform.NextLinkGap), strings.Join(classes, "; ")}
			})
		}),
	}
}

func describeDevices(devices *umbrav1.Devices) string {
	return fmt.Sprintf("%d %s (%s each)", devices.Count, devices.Kind, units.FormatWatts(devices.PowerWatts))
}

func describePeriod(period *umbrav1.Period) string {
	if period == nil {
		return "-"
	}
	start := period.Start.AsTime()
	if period.End == nil {
		return "from " + start.Format(time.RFC3339)
	}
	return start.Format(time.RFC3339) + " for " + units.FormatDuration(period.End.AsTime().Sub(start))
}
