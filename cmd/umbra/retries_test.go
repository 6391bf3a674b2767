package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

// startClusterForPrograms starts a cluster that runs exec jobs, and makes the commands use it as the tenant "example".
func startClusterForPrograms(t *testing.T, shape devcluster.Shape) *clustertest.Cluster {
	t.Helper()
	if testing.Short() {
		t.Skip("it starts a cluster")
	}
	sandboxtest.SkipIfUnavailable(t, sandbox.Probe(false, nil))
	cluster := clustertest.Start(t, shape)
	t.Setenv("UMBRA_CONFIG", cluster.ConfigPath)
	t.Setenv("UMBRA_TOKEN", "")
	t.Setenv("UMBRA_TENANT", "example")
	return cluster
}

// submitScriptAndWait submits a shell script with flags, waits for its end, and checks the command's exit code.
func submitScriptAndWait(t *testing.T, flags, script string, expectedExitCode int) {
	t.Helper()
	arguments := append(strings.Fields("task submit --wait --power 50W --duration 1m --deadline 1h "+flags), "--", "sh", "-c", script)
	if result := executeCommand(t, "", arguments...); result.exitCode != expectedExitCode {
		t.Fatalf("task submit %s: result = %+v, expected exit code %d", flags, result, expectedExitCode)
	}
}

func TestTenantHandlesFailures(t *testing.T) {
	startClusterForPrograms(t, devcluster.NewShape(1, 2))
	const fillMemory = "head -c 50M /dev/zero >/tmp/data && sleep 1"

	t.Run("backoff and exit codes", func(t *testing.T) {
		submitScriptAndWait(t, "--id filtered --max-attempts 9 --retry-on 75,76 --retry-backoff 500ms", `[ $UMBRA_EPOCH -lt 5 ] && exit 75; exit 1`, exitTaskFailed)
		var task struct {
			FailedAttempts, ExitCode int
			SubmittedAt, FinishedAt  time.Time
		}
		require.NoError(t, json.Unmarshal([]byte(expectCommand(t, "task get filtered --json", 0)), &task))
		if elapsed := task.FinishedAt.Sub(task.SubmittedAt); task.FailedAttempts != 3 || task.ExitCode != 1 || elapsed < 1500*time.Millisecond {
			t.Errorf("task = %+v after %v, expected 3 attempts with delays of 0.5 s and 1 s", task, elapsed)
		}
		expectCommand(t, "task submit --power 1W --duration 1s --deadline 1h --retry-on 1 -- true", exitUsage, "max_attempts of at least 2")
	})
	t.Run("memory doubles", func(t *testing.T) {
		const flags = "--id growing --memory 20MB --max-memory 70MB --max-attempts 4 --retry-on 75"
		submitScriptAndWait(t, flags, fillMemory, 0)
		expectCommand(t, "task get growing", 0, "with 70MB of memory")
		submitScriptAndWait(t, flags, fillMemory, 0) // The original spec still repeats the submission.
	})
	t.Run("requeue with another size", func(t *testing.T) {
		submitScriptAndWait(t, "--id resized --memory 20MB --state 1MB --output *.tif --output [x] --keep-on-failure logs/*.txt --keep-on-failure absent", `set -e
			[ -e saved ] || { echo first run; touch saved; umbra job checkpoint; }
			mkdir logs; echo "epoch $UMBRA_EPOCH" >logs/a.txt; touch logs/b.bin; `+fillMemory+` || exit
			head -c 2M /dev/zero >a.tif; touch b.tif .hidden.tif c.png x '[x]'`, exitTaskFailed)
		directory := t.TempDir()
		if listing := expectCommand(t, "task outputs resized --failure-files --output "+directory, 0); strings.Contains(listing, "b.bin") {
			t.Errorf("failure files = %s, expected only the matches", listing)
		}
		if content := string(require.Value(os.ReadFile(filepath.Join(directory, "logs/a.txt")))); content != "epoch 1\n" {
			t.Errorf("logs/a.txt = %q, expected that of the first instance", content)
		}
		expectCommand(t, "task requeue resized --memory 10MB", exitFailure, "neither can fall")
		expectCommand(t, "task requeue resized --power 5kW", exitFailure, "EXCEEDS_CELL_CAPACITY")

		expectCommand(t, "task requeue resized --memory 200MB --state-bytes 10MB --power 75W", 0, "75W for 1m")

		if logs := expectCommand(t, "task logs resized --follow", 0); logs != "first run\n" {
			t.Errorf("logs = %q, expected a resumption from the checkpoint", logs)
		}
		if names := strings.Fields(expectCommand(t, "task outputs resized", 0)); len(names) != 8 || names[2] != "[x]" || names[4] != "a.tif" || names[6] != "b.tif" {
			t.Errorf("outputs = %v, expected [x], a.tif and b.tif", names)
		}
		if listing := expectCommand(t, "task outputs resized --failure-files", 0); strings.Contains(listing, "a.txt") {
			t.Errorf("failure files = %s after the success, expected none", listing)
		}
	})
	t.Run("throttled time", func(t *testing.T) {
		submitScriptAndWait(t, "--id busy --power 0.5W", "timeout 3 sh -c 'while :; do :; done'; true", 0)
		expectCommand(t, "task get busy", 0, "throttled")
		submitScriptAndWait(t, "--id idle", "sleep 1", 0)
		if details := expectCommand(t, "task get idle", 0); strings.Contains(details, "throttled") {
			t.Errorf("task = %s, expected no throttled time", details)
		}
	})
	t.Run("a pattern without a match fails the job", func(t *testing.T) {
		submitScriptAndWait(t, "--id unmatched --output *.tif", "true", exitTaskFailed)
		expectCommand(t, "task get unmatched", 0, "*.tif: no such file")
	})
}
