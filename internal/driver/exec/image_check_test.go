package exec

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver"
)

func TestCheckImageComparesTheFilesThatTheJobUses(t *testing.T) {
	t.Parallel()
	j := startProcessScript(t, "true"+awaitFileScript)
	j.waitForOutput("waiting")
	j.pause()
	d, requirements := require.Value(getEngineDriver()), require.Value(j.Instance.(driver.Imaging).ReadImageRequirements())

	require.NoError(t, d.CheckImage(requirements))
	if err := d.CheckImage(bytes.ReplaceAll(requirements, []byte("/libc."), []byte("/libm."))); err == nil || !strings.Contains(err.Error(), "/libm.") {
		t.Errorf("error = %v, expected it to name the library with other content", err)
	}
}

func TestImageOutlastsAnUpdateOfTheCLibrary(t *testing.T) {
	t.Parallel()
	first := startProcessScript(t, "true"+awaitFileScript+"true")
	first.waitForOutput("waiting")
	j := first.saveAndStop()
	// The cell's library then differs from the one that the job has mapped.
	manifest := require.Value(readManifest(j.StateDirectory))
	for path := range manifest.SystemFiles {
		if strings.Contains(path, "/libc.") {
			manifest.SystemFiles[path]++
		}
	}
	require.NoError(t, os.WriteFile(filepath.Join(j.StateDirectory, driver.ImageDirectoryName, manifestFileName), require.Value(json.Marshal(manifest)), 0o600))
	j.createFile("go")

	j.startWithEngine()

	var violation error
	if exit := <-j.exits; strings.Contains(exit.EngineFault.GetReason(), "/libc.") {
		violation = errors.New(exit.EngineFault.Reason)
	} else if exit != (driver.Exit{}) {
		t.Fatalf("exit = %+v, expected success", exit)
	}
	require.ExpectedFailure(t, "image-cannot-be-restored", violation)
}
