package main

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

const waitingTask = " --power 1W --duration 1s --earliest-start 1h --deadline 9h --synthetic"

func TestCommandsDoOnlyWhatWasAsked(t *testing.T) {
	t.Setenv("UMBRA_CONFIG", clustertest.Start(t, devcluster.NewShape(2, 2)).ConfigPath)
	t.Setenv("UMBRA_TOKEN", "")
	t.Setenv("UMBRA_TENANT", "")
	t.Run("empty flags", testEmptyFlags)
	t.Run("conflicting array", testConflictingArray)
	t.Run("printed spec", testPrintedSpec)
	t.Run("download destination", testDownloadDestination)
	t.Run("replaced upload", testReplacedUpload)
	t.Run("long request ID", testLongRequestID)
	t.Run("resumed watch", testResumedWatchOfIDs)
	t.Run("interrupted input", testInterruptedInput)
	t.Run("generated ID", testTimeoutWithGeneratedID)
	t.Run("wait without tenant", testWaitWithoutTenant)
}

func testEmptyFlags(t *testing.T) {
	expectCommand(t, "task submit --id bystander"+waitingTask, 0)
	for _, flags := range []string{"--group= --state pending", "--prefix= --state pending", "--cell= --prefix by", "--state= --prefix by", "--outcome= --prefix by"} {
		expectCommand(t, "task cancel "+flags, exitUsage, "is empty")
	}
	expectCommand(t, "task get bystander --json", 0, "TASK_STATE_PENDING")
	for _, flag := range []string{"--id=", "--platform=", "--image="} {
		expectCommand(t, "task submit "+flag+waitingTask, exitUsage, "is empty")
	}
}

func testConflictingArray(t *testing.T) {
	expectCommand(t, "task submit --id part --array 2"+waitingTask, 0)
	expectCommand(t, "task submit --id part --array 2"+waitingTask, 0)
	expectCommand(t, "task submit --id part --array 4"+waitingTask, exitFailure)
	expectCommand(t, "task get part-2", exitNotFound)

	file := writeTestFile(t, "tasks.yaml", "[{id: part, array: 1}, {id: merge, group: part, depends-on: part}, {id: unrelated}]")
	expectCommand(t, "task submit "+file+waitingTask, exitFailure)
	expectCommand(t, "task get merge", exitNotFound)
	expectCommand(t, "task get unrelated", 0)

	expectCommand(t, "task submit "+writeTestFile(t, "half.yaml", "{id: half-1, group: half, array: {index: 1, size: 2}}")+waitingTask, 0)
	expectCommand(t, "task submit --id half --array 2 --label other=spec"+waitingTask, exitFailure)
	expectCommand(t, "task submit --id half --array 2"+waitingTask, 0)
}

func testPrintedSpec(t *testing.T) {
	t.Setenv("API_KEY", "secret-value")
	commandLine := "task submit --id secret --secret API_KEY --json --power 1W --duration 1s --earliest-start " + time.Now().Add(time.Hour).Format(time.RFC3339) +
		" --deadline " + time.Now().Add(9*time.Hour).Format(time.RFC3339) + " -- true"
	expectCommand(t, commandLine, 0, `"API_KEY":"[redacted]"`)
	expectCommand(t, "task update secret --priority batch", 0)
	expectCommand(t, commandLine, 0, `"API_KEY":"[redacted]"`, `"priority":"PRIORITY_BATCH"`)
}

func testDownloadDestination(t *testing.T) {
	directory := t.TempDir()
	expectCommand(t, "artifact upload "+writeTestFile(t, "scene", "content"), 0)
	expectCommand(t, "artifact download scene --output "+directory+"/", 0)
	if content, err := os.ReadFile(filepath.Join(directory, "scene")); string(content) != "content" {
		t.Errorf("content = %q, error = %v", content, err)
	}
	link := filepath.Join(directory, "link")
	require.NoError(t, os.Symlink("scene", link))
	expectCommand(t, "artifact download scene --output "+link, exitUsage, "not a regular file")
}

func connectWithToken(t *testing.T, selectToken func(*client.Config) string) *client.Client {
	config := require.Value(client.LoadConfig(os.Getenv("UMBRA_CONFIG")))
	c := require.Value(client.New(config, client.Options{Token: selectToken(config)}))
	t.Cleanup(func() { c.Close() })
	return c
}

func testReplacedUpload(t *testing.T) {
	c := connectWithToken(t, func(config *client.Config) string { return config.SelectToken(developmentTenant) })
	_, err := c.UploadArtifact(t.Context(), "", "reused", strings.NewReader("first"), 5, func(doneBytes, _ int64) {
		if doneBytes == 0 {
			expectCommand(t, "artifact delete reused", 0)
			expectCommand(t, "artifact upload "+writeTestFile(t, "reused", "other"), 0)
		}
	})
	if status.Code(err) != codes.AlreadyExists {
		t.Errorf("error = %v, expected AlreadyExists", err)
	}
}

func testLongRequestID(t *testing.T) {
	for _, suffix := range []string{"a", "b"} {
		expectCommand(t, "task submit --id "+strings.Repeat("画", 30)+suffix+" --group long --output result --wait --power 10W --duration 1m --deadline 1h -- touch result", 0)
	}
	directory := t.TempDir()
	expectCommand(t, "task outputs --group long --output "+directory, 0)
	expectFileCount(t, directory, 2)
}

// cancellingWriter calls cancel at each write.
type cancellingWriter struct{ cancel func() }

func (w cancellingWriter) Write(data []byte) (int, error) {
	w.cancel()
	return len(data), nil
}

func testResumedWatchOfIDs(t *testing.T) {
	expectCommand(t, "task submit --id watched"+waitingTask, 0)
	expectCommand(t, "task submit --id ended"+waitingTask, 0)
	expectCommand(t, "task cancel ended", 0)
	ctx, cancel := context.WithCancel(t.Context())
	var stderr bytes.Buffer
	runCommand(ctx, strings.Fields("task watch watched ended"), nil, cancellingWriter{cancel}, &stderr)
	match := regexp.MustCompile(`--cursor '?([\w-]+)`).FindStringSubmatch(stderr.String())
	if match == nil {
		t.Fatalf("stderr = %q, expected a cursor", stderr.String())
	}
	expectCommand(t, "task cancel watched", 0)
	expectCommand(t, "task watch watched ended --cursor="+match[1], 0, "watched CANCELLED")
}

func testInterruptedInput(t *testing.T) {
	stdin, writer := io.Pipe()
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		_, _ = writer.Write([]byte("id:"))
		cancel()
	}()
	defer writer.Close()
	defer time.AfterFunc(time.Minute, func() { writer.Close() }).Stop()
	if exitCode := runCommand(ctx, strings.Fields("task submit -"), stdin, io.Discard, io.Discard); exitCode != exitInterrupted {
		t.Errorf("exit code = %d, expected %d", exitCode, exitInterrupted)
	}
}

// expiringContext times out when its parent is cancelled.
type expiringContext struct{ context.Context }

func (expiringContext) Value(any) any { return nil }

func (c expiringContext) Err() error {
	if c.Context.Err() != nil {
		return context.DeadlineExceeded
	}
	return nil
}

func testTimeoutWithGeneratedID(t *testing.T) {
	for flags, expected := range map[string]int{"": exitFailure, " --id named": exitUnavailable} {
		ctx, cancel := context.WithCancel(t.Context())
		var stdout bytes.Buffer
		exitCode := runCommand(expiringContext{ctx}, strings.Fields("task submit --wait --json"+flags+waitingTask), nil, &stdout, cancellingWriter{cancel})
		if exitCode != expected || len(parseTaskLines(t, stdout.String())) != 1 {
			t.Errorf("flags %q: exit code = %d with stdout %q, expected %d and the task", flags, exitCode, stdout.String(), expected)
		}
	}
}

func testWaitWithoutTenant(t *testing.T) {
	expectCommand(t, "task submit --id tile --array 120"+waitingTask, 0)
	expectCommand(t, "task cancel --group tile", 0)
	var requestIDs []string
	for index := range uint32(120) {
		requestIDs = append(requestIDs, client.FormatArrayID("tile", index))
	}
	operator := connectWithToken(t, func(config *client.Config) string { return config.OperatorToken })
	if _, err := operator.WaitMany(t.Context(), "", requestIDs, nil); status.Code(err) != codes.InvalidArgument {
		t.Errorf("error = %v, expected InvalidArgument for the missing tenant", err)
	}
}
