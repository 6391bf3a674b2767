package exec

import (
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestPatternsMatchAsInAShell(t *testing.T) {
	root := require.Value(os.OpenRoot(t.TempDir()))
	defer root.Close()
	for _, name := range strings.Fields("a.txt b.txt .c.txt [x] x one/d.txt one/two/e.txt .hidden/f.txt *.csv 1.csv") {
		require.NoError(t, root.MkdirAll(path.Dir(name), 0o700))
		require.NoError(t, root.WriteFile(name, nil, 0o600))
	}
	require.NoError(t, root.Symlink("..", "one/two/loop"))
	for pattern, expected := range map[string]string{
		"*.txt": "a.txt b.txt", "[!a].txt": "b.txt", ".*.txt": ".c.txt", "*/*.txt": "one/d.txt", "one/**": "one/d.txt one/two",
		"**/*.txt": "a.txt b.txt one/d.txt one/two/e.txt", "[x]": "[x]", "*.png": "*.png", "[": "[",
		"*.csv": "*.csv 1.csv", "[[:digit:]].csv": "1.csv",
	} {
		if matches := require.Value(expandPattern(stateView{root}, pattern)); !slices.Equal(matches, strings.Fields(expected)) {
			t.Errorf("%s matches %v, expected %s", pattern, matches, expected)
		}
	}
}

func TestFailureFileBeyondTheLimitDropsNoSmallerMatch(t *testing.T) {
	workingDirectory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(workingDirectory, "dump"), nil, 0o600))
	require.NoError(t, os.Truncate(filepath.Join(workingDirectory, "dump"), maxFailureBytes+1))
	require.NoError(t, os.WriteFile(filepath.Join(workingDirectory, "error.log"), []byte("cause"), 0o600))
	checkLogIsKept := func(failurePaths ...string) error {
		job := driver.Job{Task: &ledgerpb.Task{Spec: &ledgerpb.Spec{FailurePaths: failurePaths}}, ResultDirectory: t.TempDir(), ScratchDirectory: t.TempDir()}
		keepFailureFiles(t.Context(), job, workingDirectory, false)
		_, err := os.Stat(filepath.Join(locateFailureDirectory(job), "error.log"))
		return err
	}
	require.NoError(t, checkLogIsKept("e*"))

	require.NoError(t, checkLogIsKept("*"))
	require.NoError(t, checkLogIsKept("."))
}
