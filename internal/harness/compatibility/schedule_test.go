package compatibility

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

// createSchedule stores a schedule that counts the lines of each artifact with the label kind=scene.
func (c storedCluster) createSchedule() {
	c.run("schedule", "create", "count", "--tenant", clustertest.TenantName, "--on-artifact", "kind=scene", "--id", "lines",
		"--power", "10W", "--duration", "1m", "--deadline", "1h", "--input", "$artifact=scene", "--", "grep", "-c", "umbra", "/umbra/inputs/scene")
}

func (c storedCluster) checkScheduleRuns() {
	path := filepath.Join(c.t.TempDir(), "scene")
	c.require(os.WriteFile(path, []byte(artifactContent), 0o600))
	c.run("artifact", "upload", "--tenant", clustertest.TenantName, "--label", "kind=scene", path)
	require.WaitUntil(c.t, "a run of the stored schedule succeeds", func() bool {
		return strings.Contains(c.run("task", "list", "--tenant", clustertest.TenantName, "--label", "schedule=count", "--state", "succeeded"), "lines")
	})
}
