package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"lukechampine.com/blake3"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// scriptedProgram is a driver, and its only instance.
type scriptedProgram struct {
	driver.Instance
	driver.Cooperating
	t            *testing.T
	workspace    *workspace
	sequence     uint64
	staged       []*umbrav1.Output
	isConsistent bool
	declared     []*umbrav1.Output
	declaredErr  error
	onCopy       func()
}

func (p *scriptedProgram) Start(context.Context, driver.Job) (driver.Instance, error) { return p, nil }
func (p *scriptedProgram) IsStateConsistent() bool                                    { return p.isConsistent }
func (*scriptedProgram) MustRestart() bool                                            { return false }
func (*scriptedProgram) Resume()                                                      {}
func (*scriptedProgram) Stop()                                                        {}

func (p *scriptedProgram) Pause(context.Context, int64) (staged []*umbrav1.Output, _ error) {
	staged, p.staged = p.staged, nil
	return staged, nil
}

func (p *scriptedProgram) StageDeclaredOutputs(ctx context.Context) ([]*umbrav1.Output, error) {
	p.onCopy()
	return p.declared, errors.Join(p.declaredErr, ctx.Err())
}

type healthyDisk struct{}

func (healthyDisk) CheckWrite() error { return nil }
func (healthyDisk) DelaySync()        {}

func newScriptedProgram(ctx context.Context, t *testing.T) *scriptedProgram {
	p := &scriptedProgram{t: t, isConsistent: true, onCopy: func() {}}
	a := &agent{ctx: ctx, startedAt: time.Now(), record: &ledgerpb.Agent{StorageBytes: 1 << 30}, Config: Config{
		DataDirectory: t.TempDir(), ExecDriver: p, Disk: healthyDisk{}, Logger: slog.New(slog.DiscardHandler), BeginWork: func(int64) func() { return func() {} },
	}}
	a.sensor, a.metrics = newSensor(a), require.Value(newMetrics(a))
	a.exits, a.timers.changed = require.Value(openExitLog(a.DataDirectory, a.Disk)), wait.NewSignal()
	p.workspace = require.Value(newCell(a, "p0-c0", "p0", nil)).getWorkspace(1)
	return p
}

func newProgramTask() *ledgerpb.Task {
	spec := &ledgerpb.Spec{Exec: &umbrav1.ExecJob{}, Power: 1, Duration: 1}
	return &ledgerpb.Task{Id: 1, Epoch: 1, Status: ledgerpb.Status_STATUS_STARTED, Cell: "p0-c0", Spec: spec}
}

// startScriptedProgram starts an instance whose operations the test runs itself.
func startScriptedProgram(t *testing.T) *scriptedProgram {
	p := newScriptedProgram(t.Context(), t)
	p.workspace.cell.close()
	require.Value(p.workspace.startInstance(t.Context(), newProgramTask()))
	return p
}

// runStep stages an output, and records its name as the state.
func (p *scriptedProgram) runStep(name string) *umbrav1.Output {
	job, output := p.workspace.job, &umbrav1.Output{Name: name, Digest: fmt.Sprintf("%x", blake3.Sum256([]byte(name)))}
	path := filepath.Join(job.ResultDirectory, driver.OutputDirectoryName, name)
	require.NoError(p.t, errors.Join(
		os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(name), 0o600), os.WriteFile(filepath.Join(job.StateDirectory, "step"), []byte(name), 0o600)))
	p.staged = append(p.staged, output)
	return output
}

func (p *scriptedProgram) stageDirectory(name string) {
	require.NoError(p.t, os.Mkdir(filepath.Join(p.workspace.job.ResultDirectory, driver.OutputDirectoryName, name), 0o700))
}

// captureVersion describes what a job would restore from the captured version, or returns the capture's status.
func (p *scriptedProgram) captureVersion(ctx context.Context, operation core.Operation) string {
	p.sequence++
	operation.Kind, operation.ID, operation.Task = core.OperationCapture, 1, p.workspace.job.Task
	operation.Content, operation.WorkDone = &ledgerpb.Content{Epoch: 1, Sequence: p.sequence}, int64(p.sequence)
	result := p.workspace.cell.runOperation(ctx, &operation)
	if result.Status != core.StatusOK {
		return result.Status.String()
	}
	restored := locateDirectories(p.t.TempDir())
	for kind, directory := range map[checkpoint.TreeKind]string{checkpoint.StateTree: restored.StateDirectory, checkpoint.ResultTree: restored.ResultDirectory} {
		require.NoError(p.t, p.workspace.cell.store.NewRestorer(1, kind, directory).Restore(ctx, getVersion(result.Content)))
	}
	state, _ := os.ReadFile(filepath.Join(restored.StateDirectory, "step"))
	entries := require.Value(fs.Glob(os.DirFS(filepath.Join(restored.ResultDirectory, driver.OutputDirectoryName)), "*"))
	return fmt.Sprintf("state=%s work=%d entries=%v added=%d ahead=%d", state, operation.WorkDone-result.UnsavedWork, entries, len(result.Outputs), result.OutputsAheadCount)
}

func TestVersionHasTheOutputsAndTheWorkOfItsState(t *testing.T) {
	const firstInstant = "state=a work=1 entries=[a] added=0 ahead=0"
	periodic, precopy := core.Operation{Purpose: core.PurposePeriodic}, core.Operation{Purpose: core.PurposePrecopy}
	success, failure := core.Operation{Purpose: core.PurposeResult}, core.Operation{Purpose: core.PurposeResult, HasFailed: true}
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	for name, test := range map[string]struct {
		prepare   func(*scriptedProgram)
		operation core.Operation
		expected  string
	}{
		"timeout":                     {func(*scriptedProgram) {}, failure, firstInstant},
		"failure after a pre-copy":    {func(p *scriptedProgram) { p.captureVersion(t.Context(), precopy) }, failure, firstInstant},
		"checkpoint after a pre-copy": {func(p *scriptedProgram) { p.captureVersion(t.Context(), precopy) }, periodic, "state=b/1 work=3 entries=[a b] added=1 ahead=0"},
		"repeated state after a failed capture": {func(p *scriptedProgram) {
			p.captureVersion(cancelled, periodic)
			p.isConsistent = false
		}, core.Operation{Purpose: core.PurposeHandoff}, firstInstant},
		"missing declared output": {func(p *scriptedProgram) {
			p.declared, p.declaredErr = []*umbrav1.Output{{Name: "a"}, p.runStep("c")}, fs.ErrNotExist
		}, success, "state=a work=1 entries=[a c] added=1 ahead=1"},
		"missing declared output beside a file and an empty directory": {func(p *scriptedProgram) {
			p.declared, p.declaredErr = []*umbrav1.Output{p.runStep("c")}, fs.ErrNotExist
			p.stageDirectory("empty")
		}, success, "state=a work=1 entries=[a c empty] added=1 ahead=1"},
		"missing declared output beside no file": {func(p *scriptedProgram) {
			p.declaredErr = fs.ErrNotExist
			p.stageDirectory("empty")
		}, success, firstInstant},
		"full disk": {func(p *scriptedProgram) { p.declaredErr = syscall.ENOSPC }, success, core.StatusFailed.String()},
		"success after a full disk": {func(p *scriptedProgram) {
			p.declaredErr = syscall.ENOSPC
			p.captureVersion(t.Context(), success)
			p.declared, p.declaredErr = []*umbrav1.Output{p.runStep("c")}, nil
		}, success, "state= work=3 entries=[a b c] added=2 ahead=0"},
		"damaged output": {func(p *scriptedProgram) {
			require.NoError(p.t, os.WriteFile(filepath.Join(p.workspace.job.ResultDirectory, driver.OutputDirectoryName, "a"), []byte("X"), 0o600))
		}, periodic, core.StatusDiskAtFault.String()},
	} {
		t.Run(name, func(t *testing.T) {
			p := startScriptedProgram(t)
			p.runStep("a")
			p.captureVersion(t.Context(), periodic)
			p.runStep("b/1")
			test.prepare(p)
			if actual := p.captureVersion(t.Context(), test.operation); actual != test.expected {
				t.Errorf("version has %s, expected %s", actual, test.expected)
			}
		})
	}
}

func TestFailureWithoutACheckpointSavesNoWork(t *testing.T) {
	p := startScriptedProgram(t)
	p.runStep("a")
	const expected = "state= work=0 entries=[] added=0 ahead=0"
	if actual := p.captureVersion(t.Context(), core.Operation{Purpose: core.PurposeResult, HasFailed: true}); actual != expected {
		t.Errorf("result has %s, expected %s", actual, expected)
	}
}

func TestShutdownSavesTheExitOfAJobWhoseOutputsAreBeingCopied(t *testing.T) {
	ctx, shutDown := context.WithCancel(t.Context())
	p := newScriptedProgram(ctx, t)
	c := p.workspace.cell
	p.onCopy = func() {
		c.close()
		shutDown()
	}
	object := &ledgerpb.Object{Id: 1, Replicas: []*ledgerpb.Replica{{Cell: c.name}}}
	c.applyInput(func(now int64) {
		c.core.ApplyUpdate(&agentpb.ScheduleUpdate{Full: true, Tasks: []*ledgerpb.Task{newProgramTask()}, Objects: []*ledgerpb.Object{object}})
		c.core.EndSession(now)
	})

	c.applyInput(func(now int64) { c.core.NotifyExit(now, 1, 1, driver.Exit{}) })
	<-ctx.Done()
	c.agent.goroutines.Wait()

	if exits := c.agent.exits.groupByCell()[c.name]; len(exits) != 1 || exits[0].Result == nil {
		t.Errorf("saved exits = %v, expected one with a result", exits)
	}
}

func TestShutdownKeepsUnsavedLogs(t *testing.T) {
	w := startScriptedProgram(t).workspace
	require.NoError(t, os.Mkdir(getLogDirectory(w.job), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(getLogDirectory(w.job), "stdout.1.0"), []byte("line"), 0o600))

	require.NoError(t, w.cell.removeWorkspaces())

	if content, err := os.ReadFile(filepath.Join(w.cell.getLogDirectory(1, 1), "stdout.1.0")); string(content) != "line" {
		t.Errorf("log = %q, error = %v, expected its line", content, err)
	}
}

func TestInventoryListsTheUnacknowledgedOutputsOfAVersion(t *testing.T) {
	p := startScriptedProgram(t)
	earlier := p.runStep("a")
	p.captureVersion(t.Context(), core.Operation{Purpose: core.PurposePeriodic})
	later := p.runStep("b")

	p.captureVersion(t.Context(), core.Operation{Purpose: core.PurposePeriodic, OutputCount: 1, UnacknowledgedOutputs: []*umbrav1.Output{earlier}})

	versions := require.Value(p.workspace.cell.listVersions())
	if outputs := versions[len(versions)-1].Checkpoint.NewOutputs; len(outputs) != 2 || outputs[0].Digest != earlier.Digest || outputs[1].Digest != later.Digest {
		t.Errorf("new outputs = %v, expected %v and %v", outputs, earlier, later)
	}
}
