package exec

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/driver/joblog"
)

func TestPauseReplacesADamagedLogWithItsSavedLinesAndAGap(t *testing.T) {
	for name, damageFile := range map[string]func(path string) error{
		"overwritten": func(path string) error { return os.WriteFile(path, []byte("XXved\nunsaved\n"), 0) },
		"removed":     os.Remove,
	} {
		t.Run(name, func(t *testing.T) {
			j := startScript(t, "echo saved; echo unsaved; sleep 600")
			j.savedLogs = map[string]string{"stdout.3.0": "saved\n"}
			require.WaitUntil(t, "the job has written both lines", func() bool { return j.readLog(joblog.Stdout) == "saved\nunsaved\n" })
			directory := filepath.Join(j.ResultDirectory, driver.LogDirectoryName)
			require.NoError(t, damageFile(filepath.Join(directory, "stdout.3.0")))

			j.pause()

			if actual := j.readLog(joblog.Stdout); actual != "saved\n" {
				t.Errorf("stdout = %q, expected only the saved line", actual)
			}
			require.Value(os.Stat(filepath.Join(directory, "stdout.3.14")))
		})
	}
}
