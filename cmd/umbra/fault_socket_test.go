package main

import (
	"log/slog"
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestFaultSocketIsHiddenButReported(t *testing.T) {
	for _, command := range []*cobra.Command{newServerCommand(), newAgentCommand()} {
		if usage := command.UsageString(); strings.Contains(usage, "fault-socket") {
			t.Errorf("usage of %s = %s, expected no --fault-socket", command.Name(), usage)
		}
	}
	for socketPath, expected := range map[string]float64{"": 0, filepath.Join(t.TempDir(), "fault"): 1} {
		var log strings.Builder
		registry := prometheus.NewRegistry()
		require.NoError(t, require.Value(openFaultSocket(socketPath, slog.New(slog.NewTextHandler(&log, nil)), registry)).Close())
		gauge := require.Value(registry.Gather())[0].Metric[0].Gauge.GetValue()
		if warningCount := strings.Count(log.String(), "level=WARN"); gauge != expected || float64(warningCount) != expected {
			t.Errorf("path %q: gauge = %g with %d warnings, expected %g of each", socketPath, gauge, warningCount, expected)
		}
	}
}
