package agent

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/fault"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// captureResult stores the program's result, and returns the content that its exit would name.
func (p *scriptedProgram) captureResult() *ledgerpb.Content {
	program := &core.ExitedProgram{Task: newProgramTask(), Exit: &ledgerpb.ExitReport{Instance: &ledgerpb.Instance{TaskId: 1, Epoch: 1}}}
	p.captureVersion(p.t.Context(), core.Operation{Purpose: core.PurposeResult, ExitedProgram: program})
	return describeSnapshot(require.Value(p.workspace.cell.store.GetSnapshot(1, checkpoint.Version{Epoch: 1, Sequence: p.sequence})))
}

// damageStoredFiles applies damage to each file of the program's object that matches pattern.
func (p *scriptedProgram) damageStoredFiles(pattern string, damage func(path string) error) {
	paths := require.Value(filepath.Glob(filepath.Join(filepath.Dir(p.workspace.cell.store.GetLogDirectory(1)), pattern)))
	if len(paths) == 0 {
		p.t.Fatalf("no stored file matches %q", pattern)
	}
	for _, path := range paths {
		require.NoError(p.t, damage(path))
	}
}

func invertFirstByte(path string) error {
	content := require.Value(os.ReadFile(path))
	content[0] ^= 0xff
	return os.WriteFile(path, content, 0o600)
}

// replicateResult needs no receiver, because the sender reads a small version before it dials.
func replicateResult(t *testing.T, c *cell, content *ledgerpb.Content) core.Result {
	return c.runOperation(t.Context(), &core.Operation{Kind: core.OperationReplicate, ID: 1, Task: newProgramTask(), Purpose: core.PurposeResult, Content: content})
}

func TestExitSurvivesDamageToItsUnreplicatedResult(t *testing.T) {
	for name, test := range map[string]struct {
		pattern     string
		damage      func(path string) error
		declaredErr error
	}{
		"corrupt chunk":           {"*.pack", invertFirstByte, nil},
		"truncated pack":          {"*.pack", func(path string) error { return os.Truncate(path, 1) }, nil},
		"corrupt record":          {"*", invertFirstByte, nil},
		"missing files":           {"*", os.Remove, nil},
		"missing declared output": {"*.pack", invertFirstByte, errors.New("an output is missing")},
	} {
		t.Run(name, func(t *testing.T) {
			p := startScriptedProgram(t)
			p.declared, p.declaredErr = []*umbrav1.Output{p.runStep("first"), p.runStep("second")}, test.declaredErr
			p.stageDirectory("empty")
			c, content := p.workspace.cell, p.captureResult()
			p.damageStoredFiles(test.pattern, test.damage)

			if result := replicateResult(t, c, content); result.Status != core.StatusOK {
				t.Fatalf("status = %s with message %q, expected %s", result.Status, result.Message, core.StatusOK)
			}

			require.Value(c.findSnapshot(1, content))
			require.NoError(t, c.store.Scrub(t.Context(), 1))
		})
	}
}

func TestRepairOfAResultIsRetriedAfterAFullDisk(t *testing.T) {
	p, injector := startScriptedProgram(t), fault.NewInjector()
	c := p.workspace.cell
	c.store.Faults = injector
	p.runStep("first")
	content := p.captureResult()
	p.damageStoredFiles("*.pack", invertFirstByte)

	for _, expected := range []core.Status{core.StatusFailed, core.StatusOK} {
		injector.SetState(fault.State{DiskFull: expected == core.StatusFailed})
		if result := replicateResult(t, c, content); result.Status != expected {
			t.Fatalf("status = %s with message %q, expected %s", result.Status, result.Message, expected)
		}
	}
	require.NoError(t, c.store.Scrub(t.Context(), 1))
}

func TestResultIsNotRepairedFromAChangedWorkingCopy(t *testing.T) {
	for _, name := range []string{driver.OutputDirectoryName + "/first", driver.LogDirectoryName + "/stdout"} {
		p := startScriptedProgram(t)
		p.runStep("first")
		logDirectory := getLogDirectory(p.workspace.job)
		require.NoError(t, errors.Join(os.Mkdir(logDirectory, 0o700), os.WriteFile(filepath.Join(logDirectory, "stdout"), []byte("text"), 0o600)))
		c, content := p.workspace.cell, p.captureResult()
		p.damageStoredFiles("*", os.Remove)
		require.NoError(t, invertFirstByte(filepath.Join(p.workspace.job.ResultDirectory, name)))

		result := replicateResult(t, c, content)

		if _, err := c.store.GetSnapshot(1, getVersion(content)); result.Status != core.StatusLost || !errors.Is(err, checkpoint.ErrNotFound) {
			t.Errorf("%s: status = %s and GetSnapshot error = %v, expected %s and no version", name, result.Status, err, core.StatusLost)
		}
	}
}

func TestExitSurvivesDamageToItsUnreplicatedResultAfterARestart(t *testing.T) {
	for _, pattern := range []string{"*.pack", "*"} {
		p := startScriptedProgram(t)
		p.runStep("first")
		p.captureVersion(t.Context(), core.Operation{Purpose: core.PurposeRequested})
		p.runStep("tiles/second")
		p.stageDirectory("empty")
		content := p.captureResult()
		p.damageStoredFiles(pattern, invertFirstByte)
		exit := &ledgerpb.ExitReport{Instance: &ledgerpb.Instance{TaskId: 1, Epoch: 1}, Result: &ledgerpb.Checkpoint{Content: content}}
		restarted := require.Value(newCell(p.workspace.cell.agent, "p0-c0", "p0", []*ledgerpb.ExitReport{exit}))

		if result := replicateResult(t, restarted, content); result.Status != core.StatusOK {
			t.Errorf("%s: status = %s with message %q, expected %s", pattern, result.Status, result.Message, core.StatusOK)
		}

		restarted.applyInput(func(now int64) {
			restarted.core.ApplyUpdate(&agentpb.ScheduleUpdate{Full: true, Objects: []*ledgerpb.Object{{Id: 1, Content: content}}})
			restarted.core.EndSession(now)
		})
		restarted.agent.goroutines.Wait()
		if _, err := os.Stat(p.workspace.directory); !errors.Is(err, os.ErrNotExist) {
			t.Errorf("%s: Stat error = %v, expected the acknowledgement to remove the job's directories", pattern, err)
		}
	}
}
