package runner

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	osexec "os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/exec"
	"github.com/kobalt-orbital/umbra/internal/driver/gvisor"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

const (
	// compiledProgram is a Go package in testdata/programs, and an input of its tasks.
	compiledProgram = "workers"
	// An engine takes half a second of CPU time to start, and an image a tenth, so these programs run longer and save less often than the others.
	processStepCount         = 56
	processCheckpointSeconds = 6
	// restoreReporter runs a command, and then says whether its shell has outlived the instance that started it.
	restoreReporter = `first_epoch=$(umbra job epoch) && "$@" && if [ "$(umbra job epoch)" != "$first_epoch" ]; then echo restored; fi`
)

// listProcessPrograms returns programs that save nothing for a resume. SQLite is nearly always within a transaction.
func listProcessPrograms() (programs []program) {
	for _, fileName := range []string{compiledProgram, "pipeline.sh", "threads.py", "xz.sh", "sqlite.py"} {
		name, _, _ := strings.Cut(fileName, ".")
		programs = append(programs, program{name + "-process", fileName, map[string]string{
			"STEP_COUNT": fmt.Sprint(processStepCount), "STEP_SECONDS": fmt.Sprint(programStepSeconds), "JOURNAL_MODE": "DELETE",
			"CHECKPOINT_COMMAND": "true", "OPENBLAS_NUM_THREADS": "2", "UMBRA_CHECKPOINTS": "process",
		}, true})
	}
	return programs
}

func (p program) isInProcessMode() bool { return p.env["UMBRA_CHECKPOINTS"] == "process" }

// uploadCompiledProgram returns Options.OnStart, which is nil if the run does not need the program.
func (r programRun) uploadCompiledProgram(t *testing.T) func(context.Context, *client.Client) {
	if r.inputDirectory == "" {
		return nil
	}
	content := require.Value(os.ReadFile(filepath.Join(r.inputDirectory, compiledProgram)))
	return func(ctx context.Context, operator *client.Client) {
		_, err := operator.UploadArtifact(ctx, programTenant, compiledProgram, bytes.NewReader(content), int64(len(content)), nil)
		require.NoError(t, err)
	}
}

// runOnHost returns the result of the program without Umbra, and without its sleeps.
func (p program) runOnHost(t *testing.T, inputDirectory string) *programResult {
	arguments := p.buildCommand(t, inputDirectory)
	command := osexec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Dir, command.Env = t.TempDir(), []string{"PATH=/usr/bin:/bin", "LANG=C.UTF-8"}
	for name, value := range p.env {
		command.Env = append(command.Env, name+"="+value)
	}
	command.Env = append(command.Env, "STEP_SECONDS=0")
	require.NoError(t, command.Run())
	return &programResult{output: require.Value(os.ReadFile(filepath.Join(command.Dir, programOutput))), instanceCount: 1}
}

func TestRealProgramsGiveUndisturbedOutputsInProcessMode(t *testing.T) {
	requireLongFlag(t)
	sandboxtest.RequireManyCores(t)
	acquireSlot(t, getFaultRunSlots())
	// With no cell to move to, the first cell still has its jobs when it degrades.
	t.Run("evacuated", func(t *testing.T) { compareProcessProgramsWithHost(t, 1, []string{"p0", "p1", "p2"}) })
	t.Run("moved_while_suspended", func(t *testing.T) {
		compareProcessProgramsWithHost(t, 3, []string{"p0-c0"}, newFault(30, kill, leader, 1))
	})
}

// compareWithHost plays r with the programs in process mode, requires the outputs that they give on the host, and returns the results.
func (r programRun) compareWithHost(t *testing.T) map[string][]*programResult {
	_, sandboxErr := exec.New(exec.Config{})
	_, engineErr := gvisor.Find()
	sandboxtest.SkipIfUnavailable(t, errors.Join(sandboxErr, engineErr, osexec.Command(pythonPath, "-c", "import numpy").Run()))
	r.inputDirectory = t.TempDir()
	require.NoError(t, osexec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-o", r.inputDirectory, "./testdata/programs/"+compiledProgram).Run())

	results := r.play(t)

	for _, p := range listProcessPrograms() {
		expectSameOutputs(t, p.runOnHost(t, r.inputDirectory), results[p.name])
	}
	return results
}

// compareProcessProgramsWithHost cuts the power of cutTargets for 2 s, and then degrades, kills and wipes one cell each.
func compareProcessProgramsWithHost(t *testing.T, serverCount int, cutTargets []string, laterFaults ...scenario.Event) {
	results := programRun{
		serverCount: serverCount, endSeconds: timeoutSeconds,
		starts: []programStart{{0, "p0-c0"}, {2, "p1-c0"}, {4, "p2-c0"}},
		events: append([]scenario.Event{
			newPowerStep(8, 0.1, cutTargets...), newPowerStep(10, 1, cutTargets...),
			&scenario.Degrade{Header: atSecond(20), Cell: "p0-c0", FailAfterSeconds: new(8.0)},
			newFault(24, kill, "p1-c0", 1), newFault(28, wipe, "p2-c0", 0),
		}, laterFaults...),
	}.compareWithHost(t)

	for _, p := range listProcessPrograms() {
		expectInterruption(t, p.name, p.keepsState, results[p.name])
		for _, result := range results[p.name] {
			if !bytes.Contains(result.log, []byte("restored")) {
				t.Errorf("%s did not continue from an image in any of its %d instances; log: %s", result.requestID, result.instanceCount, result.log)
			}
		}
	}
}
