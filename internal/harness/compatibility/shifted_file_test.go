package compatibility

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

// shiftingScript checkpoints a file before and after an insertion at its start. It finishes only after a resume.
const shiftingScript = `
if [ -e shifted ]; then
	(echo inserted; seq 40000) | cmp - numbers && echo identical
else
	seq 40000 > numbers && umbra job checkpoint && sed -i '1i inserted' numbers && touch shifted && umbra job checkpoint && echo saved && sleep 1h
fi`

// startShiftingJob stores a version file of format 3.
func (c storedCluster) startShiftingJob() {
	c.submitProgram("shifting", shiftingScript, "--duration", "2h")
	require.WaitUntil(c.t, "the job has saved its shifted file", func() bool { return strings.Contains(c.readLogs("shifting"), "saved") })
	cell := c.getTask("shifting").Cell
	paths := require.Value(filepath.Glob(filepath.Join(c.FindProcess(cell).DataDirectory, "cells", cell, "store", "*", "*.version")))
	if !slices.ContainsFunc(paths, func(path string) bool { return bytes.HasPrefix(require.Value(os.ReadFile(path)), []byte("UMBRAVR3")) }) {
		c.t.Fatalf("version files = %v, expected one of format 3", paths)
	}
}

func (c storedCluster) checkShiftedFile() {
	c.run("task", "wait", "shifting", "--tenant", clustertest.TenantName)
	if logs := c.readLogs("shifting"); !strings.Contains(logs, "identical") {
		c.t.Errorf("logs = %q, expected the restored file to be identical", logs)
	}
}
