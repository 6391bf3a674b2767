package main

import (
	"cmp"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/fieldmaskpb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/units"
)

// defaultsFieldsByFlag names the field of RunDefaults that each flag of 'tenant defaults' sets.
var defaultsFieldsByFlag = map[string]string{
	"power": "power_watts", "duration": "duration", "memory": "memory_bytes", "state": "state_bytes", "image": "image",
}

func newTenantDefaultsCommand() *cobra.Command {
	command := addTenantFlag(&cobra.Command{
		Use: "defaults", Short: "Show a tenant's defaults for 'umbra run', and change those that the flags name; 0 removes one", Args: cobra.NoArgs,
		Example: "  umbra tenant defaults --power 250W --duration 30m --memory 8GB --image imaging-3.2\n  umbra tenant defaults --memory 0 --image ''",
	})
	var duration time.Duration
	changes, flags := &umbrav1.RunDefaults{}, command.Flags()
	flags.Var(newWattsValue(&changes.PowerWatts), "power", "power that a job draws, besides its devices")
	flags.Var(newDurationValue(&duration), "duration", "duration of a job at full draw")
	flags.Var(newBytesValue(&changes.MemoryBytes), "memory", "largest size of a job's memory")
	flags.Var(newBytesValue(&changes.StateBytes), "state", "largest size of a job's state directory")
	flags.StringVar(&changes.Image, "image", "", "uploaded OCI image archive to run a job in, as `ARTIFACT`")
	command.RunE = runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, _ []string) error {
		changes.Duration = durationpb.New(duration)
		request := &umbrav1.UpdateRunDefaultsRequest{Tenant: cluster.tenant, Defaults: changes, UpdateMask: &fieldmaskpb.FieldMask{}}
		flags.Visit(func(flag *pflag.Flag) {
			if path, ok := defaultsFieldsByFlag[flag.Name]; ok {
				request.UpdateMask.Paths = append(request.UpdateMask.Paths, path)
			}
		})
		if len(request.UpdateMask.Paths) == 0 {
			response, err := cluster.Tenants.GetRunDefaults(command.Context(), &umbrav1.GetRunDefaultsRequest{Tenant: cluster.tenant})
			return printRunDefaults(command, response.GetDefaults(), err)
		}
		response, err := cluster.Tenants.UpdateRunDefaults(command.Context(), request)
		return printRunDefaults(command, response.GetDefaults(), err)
	})
	return command
}

// printRunDefaults shows the built-in default for each field that defaults lacks.
func printRunDefaults(command *cobra.Command, defaults *umbrav1.RunDefaults, err error) error {
	formatSize := func(sizeBytes int64) string {
		if sizeBytes == 0 {
			return "not set"
		}
		return units.FormatBytes(sizeBytes)
	}
	return printResponse(command, defaults, err, func(rows *table) {
		rows.addField("Power", units.FormatWatts(cmp.Or(defaults.PowerWatts, defaultRunWatts)))
		rows.addField("Duration", units.FormatDuration(cmp.Or(defaults.Duration.AsDuration(), defaultRunDuration)))
		rows.addField("Memory", formatSize(defaults.MemoryBytes))
		rows.addField("State", formatSize(defaults.StateBytes))
		rows.addField("Image", cmp.Or(defaults.Image, "not set"))
	})
}
