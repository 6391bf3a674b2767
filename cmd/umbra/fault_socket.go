package main

import (
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/spf13/cobra"

	"github.com/kobalt-orbital/umbra/internal/fault"
)

// addFaultSocketFlag adds a hidden flag that only test clusters set. It is off by default, because whoever
// can open the socket can shift the process's clock, fail its disk and corrupt its transfers. See journal/fault-runs.md.
func addFaultSocketFlag(command *cobra.Command, socketPath *string) {
	command.Flags().StringVar(socketPath, "fault-socket", "", "`path` of a Unix socket through which tests inject faults")
	cobra.CheckErr(command.Flags().MarkHidden("fault-socket"))
}

// openFaultSocket is fault.Listen, with a warning and a gauge if socketPath is set.
func openFaultSocket(socketPath string, logger *slog.Logger, registry prometheus.Registerer) (*fault.Injector, error) {
	gauge := promauto.With(registry).NewGauge(prometheus.GaugeOpts{
		Name: "umbra_fault_injection_enabled", Help: "1 if the process was started with --fault-socket, which is only for tests.",
	})
	if socketPath != "" {
		gauge.Set(1)
		logger.Warn("fault injection is enabled; do not use --fault-socket in production", "fault_socket", socketPath)
	}
	return fault.Listen(socketPath)
}
