package main

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/v1/mutate"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
	"github.com/kobalt-orbital/umbra/internal/harness/imagetest"
)

func waitForCommandText(t *testing.T, commandLine, expectedText string) {
	t.Helper()
	require.WaitUntil(t, commandLine+" prints "+expectedText, func() bool {
		result := executeCommand(t, "", strings.Fields(commandLine)...)
		return strings.Contains(result.stdout+result.stderr, expectedText)
	})
}

// /dev/null stands in for the device nodes, and a file for the meter.
func TestLabelsAndDevicesOnTwoShards(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a cluster")
	}
	sandboxtest.SkipIfUnavailable(t, sandbox.Probe(false, nil))
	shape := devcluster.NewShape(4, 1)
	shape.ShardCount = 2
	cluster := clustertest.Start(t, shape)
	t.Setenv("UMBRA_CONFIG", cluster.ConfigPath)
	t.Setenv("UMBRA_TOKEN", "")
	t.Setenv("UMBRA_TENANT", "example")
	meterPath := writeTestFile(t, "meter", "60 60")
	specPath := writeTestFile(t, "cdi.json", fmt.Sprintf(`{"cdiVersion": "0.5.0", "kind": "example.com/gpu", "devices": [
 {"name": "a", "containerEdits": {"deviceNodes": [{"path": "/dev/accel0", "hostPath": %[1]q}]}},
 {"name": "b", "containerEdits": {"deviceNodes": [{"path": "/dev/accel1", "hostPath": %[1]q}]}}]}`, os.DevNull))
	agent := cluster.FindProcess("p3-c0")
	agent.Stop()
	agent.Argv = append(agent.Argv, "--label", "sensor=sar", "--device-spec", specPath, "--devices", "a,b",
		"--device-power", "60W", "--device-idle-power", "5W", "--device-meter", "cat "+meterPath)
	require.NoError(t, agent.Start(t.Context()))
	waitForCommandText(t, "platform list", "sensor=sar and 2 gpu")
	const submit = "task submit --power 200W --duration 5m --deadline 1h "

	for index := range 6 {
		expectCommand(t, fmt.Sprint(submit, "--duration 10ms --wait --synthetic --require sensor=sar --id scene", index), 0, "p3-c0")
	}
	expectCommand(t, submit+"--synthetic --network --id online", exitTaskFailed, "REQUIREMENTS_UNMET", "it needs network=true")
	expectCommand(t, "task history online", 0, "it needs network=true")
	expectCommand(t, submit+"--synthetic --resource gpu=1.5", exitUsage, "spec.resources")

	expectCommand(t, "run --resource gpu=2 -- printenv UMBRA_DEVICES", 0, "0,1")

	image := imagetest.Build(t, nil)
	config := require.Value(image.ConfigFile())
	config.OS, config.Architecture = "linux", "not-"+runtime.GOARCH
	expectCommand(t, "artifact upload --name foreign "+imagetest.WriteDockerArchive(t, require.Value(mutate.ConfigFile(image, config))), 0)
	expectCommand(t, submit+"--image foreign -- true", exitTaskFailed, "REQUIREMENTS_UNMET")
	expectCommand(t, strings.Replace(submit, "submit", "plan", 1)+"--image foreign -- true", exitTaskFailed, "REQUIREMENTS_UNMET")

	for index := range 2 {
		executeCommand(t, "", append(strings.Fields(fmt.Sprint(submit, "--resource gpu=1 --id job", index)), "--", "sh", "-c", "echo /dev/accel* $UMBRA_DEVICES.; sleep 3000")...)
		waitForCommandText(t, fmt.Sprint("task logs job", index), fmt.Sprintf("/dev/accel%d %d.", index, index))
		if logs := expectCommand(t, fmt.Sprint("task logs job", index), 0); strings.Contains(logs, fmt.Sprint("accel", 1-index)) {
			t.Errorf("job%d printed %q, expected only its own device", index, logs)
		}
	}
	expectCommand(t, "cell get p3-c0", 0, "2 reserved of 2 gpu")

	expectCommand(t, "limit set --target p3 --power-factor 0.1", 0)
	waitForCommandText(t, "task logs job0", "its device still drew 60 W")
}
