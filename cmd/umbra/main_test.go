package main

import (
	"bytes"
	"encoding/csv"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"
)

type commandResult struct {
	stdout, stderr string
	exitCode       int
}

func executeCommand(t *testing.T, stdin string, arguments ...string) commandResult {
	var stdout, stderr bytes.Buffer
	exitCode := runCommand(t.Context(), arguments, strings.NewReader(stdin), &stdout, &stderr)
	return commandResult{stdout.String(), stderr.String(), exitCode}
}

// expectCommand runs a command line without quoting, and checks its exit code and that its output has each text.
func expectCommand(t *testing.T, commandLine string, expectedExitCode int, expectedTexts ...string) string {
	t.Helper()
	result := executeCommand(t, "", strings.Fields(commandLine)...)
	output := strings.Join(strings.Fields(result.stdout+" "+result.stderr), " ")
	if result.exitCode != expectedExitCode {
		t.Fatalf("umbra %s: exit code = %d, expected %d; output: %s", commandLine, result.exitCode, expectedExitCode, output)
	}
	for _, text := range expectedTexts {
		if !strings.Contains(output, text) {
			t.Errorf("umbra %s: output = %s, expected it to contain %q", commandLine, output, text)
		}
	}
	return result.stdout
}

func writeTestFile(t *testing.T, name, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(content), 0o644); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestEveryCommandHasASummaryAndAnExample(t *testing.T) {
	var checkCommand func(*cobra.Command)
	checkCommand = func(command *cobra.Command) {
		if !command.Hidden && (command.Short == "" || !strings.Contains(command.Example, command.CommandPath())) {
			t.Errorf("%s has the summary %q and the example %q, expected both", command.CommandPath(), command.Short, command.Example)
		}
		for _, subcommand := range command.Commands() {
			checkCommand(subcommand)
		}
	}
	checkCommand(newRootCommand(io.Discard))
	expectCommand(t, "task submit --help", 0, "Exit codes:")
}

func TestInvalidCommandLinesExitWithTwo(t *testing.T) {
	t.Setenv("UMBRA_CONFIG", "")
	for commandLine, expected := range map[string]string{
		"tsak":                    "Did you mean this? task",
		"task gte":                `unknown command "gte"`,
		"task get":                "accepts 1 arg",
		"task get a":              "set UMBRA_CONFIG",
		"task submit --power 12V": `"12V" is not a power`,
		"limit set --target p0":   "power-factor",
	} {
		expectCommand(t, commandLine, exitUsage, expected)
	}
}

func TestGeneratedAndImportedScenariosHaveABound(t *testing.T) {
	path := filepath.Join(t.TempDir(), "scenario.jsonl.gz")
	trace := writeTestFile(t, "log.swf", "1 0 5 600 16 -1 1024 16 900 -1 1 7 1 -1 0 -1 -1 -1\n2 3000 5 60 4 -1 1024 4 900 -1 1 7 1 -1 0 -1 -1 -1\n")
	for _, source := range []string{
		"generate wave", "generate day --duration 6h --rate 0.05", "generate cut", "generate evacuation --warm", "generate backlog --tasks 100", "import --load 0 " + trace,
	} {
		expectCommand(t, "scenario "+source+" --platforms 2 --cells-per-platform 4 --output "+path, 0)
		expectCommand(t, "scenario bound "+path, 0, "Goodput bound")
	}
	expectCommand(t, "scenario bound "+trace, exitFailure, "line 1: expected one JSON object")
}

func TestDistancesAreReadableAtEveryScale(t *testing.T) {
	now := time.Date(2027, 1, 7, 12, 0, 0, 0, time.UTC)
	for expected, instant := range map[string]time.Time{
		"now": now, "in 1h30m": now.Add(90 * time.Minute), "45s ago": now.Add(-45 * time.Second), "in 30 days": now.AddDate(0, 0, 30),
		"in 7972 years": now.AddDate(7972, 0, 0), "2026 years ago": now.AddDate(-2026, 0, 0),
	} {
		if actual := formatDistance(timestamppb.New(instant), now); actual != expected {
			t.Errorf("formatDistance(%v) = %q, expected %q", instant, actual, expected)
		}
	}
}

func TestUserTextStaysText(t *testing.T) {
	if actual, expected := escapeText("a\x1b[2J\n\u202eé"), `a\x1b[2J\n\u202eé`; actual != expected {
		t.Errorf("escapeText = %s, expected %s", actual, expected)
	}
	for value, expected := range map[any]string{
		"=1+1": "'=1+1", " @SUM(A1)": "' @SUM(A1)", "-2": "'-2", "\t=1": `\t=1`, `a;"=1`: `a;'"=1`, `a,"b"-c`: `a,"b"-c`, -2.5: "-2.5",
	} {
		record, err := csv.NewReader(strings.NewReader(formatCSVRecord([]any{value, 1}))).Read()
		if err != nil || len(record) != 2 || record[0] != expected {
			t.Errorf("CSV of %q = %q, error %v, expected %q first", value, record, err, expected)
		}
	}
}
