package exec

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestImageHoldsNoSecretInPlaintext(t *testing.T) {
	t.Parallel()
	// The buffer of a pipe is part of the engine's state, not of the job's pages.
	j := startProcessScript(t, "mkfifo /tmp/pipe; exec 3<> /tmp/pipe; echo $API_KEY >&3"+awaitFileScript+"read queued <&3; echo $queued $API_KEY", withSecret)
	j.waitForOutput("waiting")
	for range 2 {
		j = j.saveAndStop()
		require.NoError(t, filepath.WalkDir(j.StateDirectory, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() && bytes.Contains(require.Value(os.ReadFile(path)), []byte(secretValue)) {
				t.Errorf("%s contains the secret", path)
			}
			return err
		}))
		j.startWithEngine()
		require.WaitUntil(t, "the job is restored", j.Instance.(*instance).sandbox.IsEngineRunning)
	}
	j.createFile("go")
	require.NoError(t, j.checkLastLine(secretValue+" "+secretValue))
}
