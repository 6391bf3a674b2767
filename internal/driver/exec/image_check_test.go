package exec

import (
	"bytes"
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
