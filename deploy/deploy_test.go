// Package deploy holds the systemd units and the Prometheus configuration.
package deploy

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
)

func TestSystemdAcceptsTheUnits(t *testing.T) {
	analyzer, err := exec.LookPath("systemd-analyze")
	sandboxtest.SkipIfUnavailable(t, err)
	for _, name := range []string{"umbra-server.service", "umbra-agent.service", "umbra-backup.service"} {
		unit, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		// The check needs ExecStart to name some installed program.
		path := filepath.Join(t.TempDir(), name)
		if err := os.WriteFile(path, bytes.ReplaceAll(unit, []byte("/usr/local/bin/umbra"), []byte(analyzer)), 0o644); err != nil {
			t.Fatal(err)
		}
		// An unknown key or an invalid value is only a warning, which names the file.
		if output, err := exec.Command(analyzer, "verify", path).CombinedOutput(); err != nil || bytes.Contains(output, []byte(name)) {
			t.Errorf("%s: error = %v, output = %s, expected no message about the unit", name, err, output)
		}
	}
}
