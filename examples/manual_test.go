package examples_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
	"github.com/kobalt-orbital/umbra/internal/harness/storagetest"
)

const scriptTimeout = 8 * time.Minute

var (
	codeBlockPattern    = regexp.MustCompile("(?ms)^```(\\w+)\n(.*?)^```$")
	fileNamePattern     = regexp.MustCompile(`^# (\w+\.\w+)\n`)
	replacedLinePattern = regexp.MustCompile(`(?m)^(cd \$\(mktemp -d\)|export AWS_.*)$`)
)

// loadPage writes the page's named Python and YAML blocks to directory. It returns its shell blocks, without
// those that start and stop a cluster unless withCluster is set, and the lines that its text blocks expect them to print.
func loadPage(t *testing.T, path, directory string, withCluster bool) (script string, expectedLines []string) {
	for _, block := range codeBlockPattern.FindAllStringSubmatch(string(require.Value(os.ReadFile(path))), -1) {
		switch language, code := block[1], block[2]; {
		case language == "python", language == "yaml":
			require.NoError(t, os.WriteFile(filepath.Join(directory, fileNamePattern.FindStringSubmatch(code)[1]), []byte(code), 0o644))
		case language == "sh" && (withCluster || !strings.Contains(code, "$cluster") && !strings.Contains(code, "pip install")):
			// The files of the other blocks are in directory, and the test provides the object store.
			script += replacedLinePattern.ReplaceAllString(code, "")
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
			script, expectedLines := loadPage(t, filepath.Join(root, page), directory, false)
			if len(expectedLines) == 0 {
				t.Fatal("the page shows no output")
			}
			workingDirectory := directory
			if page == "examples/README.md" {
				workingDirectory = root
			}
			for range 2 {
				requireLines(t, runScript(t, cluster.ConfigPath, script, workingDirectory, directory), expectedLines)
			}
		})
	}
}

// runScript returns the output of a page's script. A failure also ends its background processes.
func runScript(t *testing.T, configPath, script, workingDirectory, temporaryDirectory string) string {
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "sh", "-ec", script)
	command.Dir, command.SysProcAttr = workingDirectory, &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	command.Env = append(os.Environ(), "UMBRA_CONFIG="+configPath, "UMBRA_TOKEN=", "UMBRA_TENANT=", "TMPDIR="+temporaryDirectory, "GOFLAGS=-buildvcs=false",
		"PYTHONPATH="+require.Value(filepath.Abs("../clients/python")), "PYTHONDONTWRITEBYTECODE=1", "PATH="+filepath.Dir(clustertest.BuildBinary(t))+":"+os.Getenv("PATH"))
	output, err := command.CombinedOutput()
	if err != nil {
		_ = command.Cancel()
		t.Fatalf("%v:\n%s", err, output)
	}
	return string(output)
}

// TestImagingTutorial also runs the commands that start and stop the cluster, which all tutorials share.
func TestImagingTutorial(t *testing.T) {
	sandboxtest.SkipIfUnavailable(t, sandbox.Probe(false, nil))
	storagetest.StartObjectStore(t, "results")
	directory := t.TempDir()
	script, expectedLines := loadPage(t, "../docs/tutorial-imaging.md", directory, true)

	requireLines(t, runScript(t, "", script, directory, directory), expectedLines)
}
