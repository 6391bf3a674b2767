package main

import (
	"fmt"
	"runtime"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/kobalt-orbital/umbra/cmd/umbra/internal/taskfile"
	"github.com/kobalt-orbital/umbra/internal/driver/device"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
)

// addCapabilityFlags adds the flags for labels and devices. The returned function validates them, and completes options.
func addCapabilityFlags(command *cobra.Command, options *agentFlags) (apply func() error) {
	var devices device.Config
	flags := command.Flags()
	pairs := flags.StringArray("label", nil, "label that tasks can require, as `KEY=VALUE`")
	flags.StringVar(&devices.SpecPath, "device-spec", "", "Container Device Interface `file` that describes the cell's accelerators")
	flags.StringSliceVar(&devices.Names, "devices", nil, "`names` of the devices in --device-spec that jobs may use")
	flags.Var(newWattsValue(&devices.PowerWatts), "device-power", "the most that one device draws")
	flags.Var(newWattsValue(&devices.IdlePowerWatts), "device-idle-power", "the most that one device draws without work")
	flags.StringVar(&devices.MeterCommand, "device-meter", "", "shell `command` that prints the draw in watts of each of --devices")
	flags.IntVar(&devices.StandInCount, "stand-in-gpus", 0, "`number` of simulated devices for each cell")
	return func() (err error) {
		labels := map[string]string{}
		if err := taskfile.MergePairs(&labels, *pairs); err != nil {
			return fmt.Errorf("--label: %w", err)
		}
		for key, value := range map[string]string{ledger.ArchitectureLabel: runtime.GOARCH, ledger.NetworkLabel: strconv.FormatBool(options.execConfig.AllowNetwork)} {
			if _, isSet := labels[key]; isSet {
				return fmt.Errorf("--label: the agent sets %q by itself", key)
			}
			labels[key] = value
		}
		var checker convert.Checker
		if options.config.Labels = checker.CheckLabels("--label", labels); checker.Err() != nil {
			return checker.Err()
		}
		if options.execConfig.Devices, err = device.NewPool(devices); options.execConfig.Devices != nil {
			options.config.Devices = options.execConfig.Devices.Record
		}
		return err
	}
}
