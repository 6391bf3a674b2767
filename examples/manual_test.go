package examples_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

var (
	codeBlockPattern = regexp.MustCompile("(?ms)^```(\\w+)\n(.*?)^```$")
	fileNamePattern  = regexp.MustCompile(`^# (\w+\.py)\n`)
)

// loadPage writes the page's named Python blocks to directory. It returns its shell
// blocks, except for those that set up a cluster, and the lines that its text blocks expect them to print.
func loadPage(t *testing.T, path, directory string) (script string, expectedLines []string) {
	for _, block := range codeBlockPattern.FindAllStringSubmatch(string(require.Value(os.ReadFile(path))), -1) {
		switch language, code := block[1], block[2]; {
		case language == "python":
			require.NoError(t, os.WriteFile(filepath.Join(directory, fileNamePattern.FindStringSubmatch(code)[1]), []byte(code), 0o644))
		case language == "sh" && !strings.Contains(code, "umbra dev") && !strings.Contains(code, "pip install"):
			script += code
		case language == "text":
			expectedLines = append(expectedLines, strings.Split(strings.TrimSpace(code), "\n")...)
		}
	}
	return script, expectedLines
}

// requireLines requires output to have expectedLines in order. "..." stands for the rest of a line.
func requireLines(t *testing.T, output string, expectedLines []string) {
	remainder := output
	for _, line := range expectedLines {
		var found bool
		if _, remainder, found = strings.Cut(remainder, strings.TrimSuffix(line+"\n", "...\n")); !found {
			t.Fatalf("the output lacks %q:\n%s", line, output)
		}
	}
}

func TestTutorialsAndExamplesRunTwiceInARow(t *testing.T) {
	sandboxtest.RequireManyCores(t)
	t.Parallel()
	root := require.Value(filepath.Abs(".."))
	for page, program := range map[string]string{
		"docs/tutorial-pipeline.md": "python3", "docs/tutorial-long-job.md": "python3", "docs/clients.md": "python3", "examples/README.md": "sqlite3",
	} {
		t.Run(page, func(t *testing.T) {
			t.Parallel()
			if _, err := os.Stat("/usr/bin/" + program); err != nil {
				sandboxtest.SkipIfUnavailable(t, err)
			}
			cluster, directory := startCluster(t), t.TempDir()
			script, expectedLines := loadPage(t, filepath.Join(root, page), directory)
			if len(expectedLines) == 0 {
				t.Fatal("the page shows no output")
			}
			for range 2 {
				command := exec.CommandContext(t.Context(), "sh", "-ec", script)
				command.Dir = directory
				if page == "examples/README.md" {
					command.Dir = root
				}
				command.Env = append(os.Environ(), "UMBRA_CONFIG="+cluster.ConfigPath, "UMBRA_TOKEN=", "UMBRA_TENANT=", "TMPDIR="+directory, "GOFLAGS=-buildvcs=false",
					"PYTHONPATH="+filepath.Join(root, "clients/python"), "PYTHONDONTWRITEBYTECODE=1", "PATH="+filepath.Dir(clustertest.BuildBinary(t))+":"+os.Getenv("PATH"))
				output, err := command.CombinedOutput()
				if err != nil {
					t.Fatalf("%v:\n%s", err, output)
				}
				requireLines(t, string(output), expectedLines)
			}
		})
	}
}
