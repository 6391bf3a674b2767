package main

import (
	"strings"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

func TestOperatorTakesCellsOutOfService(t *testing.T) {
	t.Parallel()
	shape := devcluster.NewShape(2, 2)
	shape.ServerCount = 1
	cluster := clustertest.Start(t, shape)
	// A failed command's error holds its message.
	run := func(commandLine string) string {
		output, err := cluster.RunCommand(t, strings.Fields(commandLine)...)
		if err != nil {
			return err.Error()
		}
		return output
	}
	expectOutput := func(commandLine, expected string) {
		t.Helper()
		if output := run(commandLine); !strings.Contains(output, expected) {
			t.Fatalf("%s printed %q, expected %q", commandLine, output, expected)
		}
	}
	waitForOutput := func(commandLine, expected string) {
		t.Helper()
		require.WaitUntil(t, commandLine+" prints "+expected, func() bool { return strings.Contains(run(commandLine), expected) })
	}
	const submit = "task submit --synthetic --power 100W --duration 10m --deadline 2h --state 1MB "

	expectOutput(submit+"--id first --cell p0-c0", "p0-c0")
	expectOutput("cell cordon p0-c0", "CORDONED")
	if output := run(submit + "--id second --cell p0-c0"); strings.Contains(output, "on p0-c0") || !strings.Contains(output, "ACCEPTED") {
		t.Fatalf("a task that prefers the cordoned cell got %q, expected another cell", output)
	}
	expectOutput("task get first", "on p0-c0")
	expectOutput("cell restore p0-c0", "READY")

	expectOutput("cell maintenance p0-c0 --start 8s --duration 1h", "Maintenance")
	waitForOutput("cell get p0-c0", "safe to switch off")
	expectOutput("task get first", "epoch 2")
	expectOutput("cell retire p0-c0", "is connected")
	expectOutput("cell maintenance p0-c0 --cancel", "READY")

	cluster.FindProcess("p1-c1").Kill()
	waitForOutput("cell retire p1-c1", "is retired")
	sequence := require.Value(cluster.Operator.Fleet.GetCell(t.Context(), &umbrav1.GetCellRequest{Cell: "p1-c0"})).Cell.PublicationSequence
	expectOutput("limit set --target p1 --power-factor 0.9", "")
	require.WaitUntil(t, "the platform publishes again", func() bool {
		return require.Value(cluster.Operator.Fleet.GetCell(t.Context(), &umbrav1.GetCellRequest{Cell: "p1-c0"})).Cell.PublicationSequence > sequence
	})
	expectOutput("cell get p1-c1", "does not exist")

	for _, commandLine := range []string{"tenant get examples", "tenant set-quota examples --weight 2", "task list --tenant examples", submit + "--tenant examples"} {
		expectOutput(commandLine, `tenant "examples" does not exist`)
	}
	run("tenant create new")
	expectOutput("tenant set-quota new --weight 2", "Weight")
}
