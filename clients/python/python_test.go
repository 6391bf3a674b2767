// Package python_test runs the Python client's tests against a real cluster.
package python_test

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

func TestPythonClient(t *testing.T) {
	if err := exec.Command("python3", "-c", "import sys; sys.exit(sys.version_info < (3, 11))").Run(); err != nil {
		sandboxtest.SkipIfUnavailable(t, fmt.Errorf("python3 3.11 or later is not on PATH: %w", err))
	}
	cluster := clustertest.Start(t, devcluster.NewShape(2, 2))
	command := exec.CommandContext(t.Context(), "python3", "-B", "-m", "unittest", "discover", "--verbose", "--start-directory", "tests")
	command.Env = append(os.Environ(), "UMBRA_CONFIG="+cluster.ConfigPath, "UMBRA_TOKEN=", "UMBRA_TENANT=")
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("%v: %v\n%s", command, err, output)
	}
}
