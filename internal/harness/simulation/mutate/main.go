// Command mutate shows that the tests detect bugs. It removes one safety mechanism
// at a time, in temporary copies of the source files, and prints the tests that fail.
//
//	go run ./internal/harness/simulation/mutate [NAME...]
//
// Run it at the root of the repository, while no other test runs there. It exits with 1 if a mutation survives or no
// longer applies, or if the tests fail without one.
package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

func main() {
	if err := checkMutations(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func checkMutations(names []string) error {
	selected := listMutations()
	if len(names) > 0 {
		selected = slices.DeleteFunc(selected, func(m mutation) bool { return !slices.Contains(names, m.name) })
		if len(selected) != len(names) {
			return fmt.Errorf("names=%q includes an unknown or repeated mutation", names)
		}
	}
	hasPassed := map[string]bool{}
	var problems []error
	for _, m := range selected {
		if !hasPassed[m.processTest] {
			if err := requirePassingTests(m); err != nil {
				return err
			}
			hasPassed[m.processTest] = true
		}
		failures, err := runMutatedTests(m)
		if err == nil && len(failures) == 0 {
			err = errors.New("no test fails")
		}
		if err != nil {
			problems = append(problems, fmt.Errorf("%s: %w", m.name, err))
			continue
		}
		fmt.Printf("%s is caught by:\n  %s\n", m.name, strings.Join(failures, "\n  "))
	}
	return errors.Join(problems...)
}

// requirePassingTests runs the tests of m without its edits.
func requirePassingTests(m mutation) error {
	m.edits = nil
	failures, err := runMutatedTests(m)
	if len(failures) > 0 {
		return errors.Join(err, fmt.Errorf("the tests fail without a mutation: %q", failures))
	}
	return err
}

// runMutatedTests returns the tests that fail under m, each with its first message.
func runMutatedTests(m mutation) ([]string, error) {
	directory, err := os.MkdirTemp("", "umbra-mutation-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	overlayPath, err := writeOverlay(m, directory)
	if err != nil {
		return nil, err
	}
	arguments := []string{"./internal/harness/simulation", "./internal/consensus/...", "./internal/ledger", "./internal/planner", "./internal/agent/core"}
	if m.processTest != "" {
		arguments = []string{"-count=1", "-run", m.processTest, "./internal/harness/runner", "./internal/server"}
	}
	if m.packages != nil {
		arguments = append([]string{"-count=1", "-run", m.processTest}, m.packages...)
	}
	command := exec.Command("go", append([]string{"test", "-json", "-vet=off"}, arguments...)...)
	// Through the environment, the overlay also reaches the executable that the process tests build.
	command.Env = append(os.Environ(), "GOFLAGS=-overlay="+overlayPath)
	command.Stderr = os.Stderr
	output, runErr := command.Output()
	failures, err := parseFailures(output)
	if len(failures) == 0 {
		return nil, errors.Join(err, runErr)
	}
	return failures, err
}

// writeOverlay writes the edited files to directory, and the file that makes go build use them.
func writeOverlay(m mutation, directory string) (overlayPath string, err error) {
	replacements := map[string]string{}
	for index, e := range m.edits {
		original := filepath.Join("internal", e.path)
		source, err := os.ReadFile(cmp.Or(replacements[original], original))
		if err != nil {
			return "", err
		}
		if count := bytes.Count(source, []byte(e.old)); count != 1 {
			return "", fmt.Errorf("%s has %d occurrences of %q, expected 1", original, count, e.old)
		}
		replacements[original] = filepath.Join(directory, fmt.Sprint(index, ".go"))
		if err := os.WriteFile(replacements[original], bytes.Replace(source, []byte(e.old), []byte(e.new), 1), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath = filepath.Join(directory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o600)
}

// parseFailures reads the output of go test -json.
func parseFailures(output []byte) (failures []string, err error) {
	firstMessages := map[string]string{}
	for line := range bytes.Lines(output) {
		var event struct{ Action, Package, Test, Output string }
		if err := json.Unmarshal(line, &event); err != nil {
			return nil, err
		}
		testName, subtestName, _ := strings.Cut(event.Test, "/")
		name := path.Base(event.Package) + "." + testName
		switch _, message, isMessage := strings.Cut(event.Output, "_test.go:"); {
		case event.Action == "build-output":
			err = errors.Join(err, errors.New(strings.TrimSpace(event.Output)))
		case isMessage && strings.Contains(message, "expected") && !strings.Contains(firstMessages[name], "expected"),
			isMessage && firstMessages[name] == "":
			_, firstMessages[name], _ = strings.Cut(strings.TrimSpace(message), " ")
		case event.Action == "fail" && testName != "" && subtestName == "":
			failures = append(failures, fmt.Sprintf("%s: %.150s", name, firstMessages[name]))
		}
	}
	slices.Sort(failures)
	return failures, err
}
