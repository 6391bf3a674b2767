package runner

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/exec"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/history"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

const (
	programTenant = "programs"
	// A program writes programOutput after programStepCount steps, in each of which its files are inconsistent for programStepSeconds.
	programOutput      = "result"
	programStepCount   = 16
	programStepSeconds = 0.5
	pythonPath         = "/usr/bin/python3"
)

var resumePattern = regexp.MustCompile(`first step [1-9]|restored`)

// program is a file of testdata/programs, with the way in which it is checkpointed.
type program struct {
	name, fileName string
	env            map[string]string
	// keepsState is false if every instance starts from an empty directory.
	keepsState bool
}

func listPrograms() (programs []program) {
	type checkpointMode struct {
		name                       string
		env                        map[string]string
		keepsState, needsCrashSafe bool
	}
	modes := []checkpointMode{
		{name: "default", env: map[string]string{"CHECKPOINT_COMMAND": "true"}},
		{name: "calls", env: map[string]string{"CHECKPOINT_COMMAND": "umbra job checkpoint"}, keepsState: true},
		{name: "automatic", env: map[string]string{"CHECKPOINT_COMMAND": "true", "UMBRA_CHECKPOINTS": "automatic"}, keepsState: true, needsCrashSafe: true},
	}
	for _, source := range []struct {
		name, fileName, journalMode string
		isCrashSafe                 bool
	}{
		{name: "append", fileName: "append.sh"},
		{name: "fork", fileName: "fork.sh"},
		{name: "mapped_file", fileName: "mapped_file.py"},
		{name: "sqlite_wal", fileName: "sqlite.py", journalMode: "WAL", isCrashSafe: true},
		{name: "sqlite_journal", fileName: "sqlite.py", journalMode: "DELETE", isCrashSafe: true},
	} {
		for _, mode := range modes {
			if mode.needsCrashSafe && !source.isCrashSafe {
				continue
			}
			env := map[string]string{"STEP_COUNT": fmt.Sprint(programStepCount), "STEP_SECONDS": fmt.Sprint(programStepSeconds), "JOURNAL_MODE": source.journalMode}
			maps.Copy(env, mode.env)
			programs = append(programs, program{source.name + "-" + mode.name, source.fileName, env, mode.keepsState})
		}
	}
	return programs
}

func (p program) buildJob(t *testing.T) *umbrav1.ExecJob {
	command := p.buildCommand(t, "/umbra/inputs")
	if p.isInProcessMode() {
		command = append([]string{"/bin/sh", "-c", restoreReporter, "sh"}, command...)
	}
	return &umbrav1.ExecJob{Command: command, Env: p.env}
}

func (p program) buildCommand(t *testing.T, inputDirectory string) []string {
	if p.fileName == compiledProgram {
		return []string{filepath.Join(inputDirectory, compiledProgram)}
	}
	source, err := os.ReadFile(filepath.Join("testdata", "programs", p.fileName))
	require.NoError(t, err)
	return []string{map[string]string{".sh": "/bin/sh", ".py": pythonPath}[filepath.Ext(p.fileName)], "-c", string(source)}
}

// programStart starts every program on a cell.
type programStart struct {
	at   float64
	cell string
}

// programRun is a scenario of faults on 3 platforms of 3 cells, among whose tasks are real programs.
type programRun struct {
	serverCount int
	starts      []programStart
	events      []scenario.Event
	endSeconds  float64
	// groundLink is nil for an ideal one.
	groundLink *scenario.LinkConditions
	// inputDirectory, if set, holds compiledProgram, and selects the programs in process mode in place of the others.
	inputDirectory string
	// rotatesPrograms limits each start to one program, in turn from firstProgramIndex.
	rotatesPrograms   bool
	firstProgramIndex int
}

func (r programRun) listPrograms() []program {
	if r.inputDirectory != "" {
		return listProcessPrograms()
	}
	return listPrograms()
}

// programResult is what became of one task of a program.
type programResult struct {
	requestID string
	output    []byte
	// log has a line "first step N" for each instance whose log survived.
	log           []byte
	instanceCount int
}

// play requires a run without a finding, and returns the results by the programs' names.
func (r programRun) play(t *testing.T) map[string][]*programResult {
	shape := devcluster.NewShape(3, 3)
	shape.ServerCount, shape.Fleet.GroundLink = r.serverCount, r.groundLink
	events := append(slices.Clone(r.events), &scenario.End{Header: atSecond(r.endSeconds)})
	jobs, byRequestID, byProgram := map[string]*umbrav1.ExecJob{}, map[string]*programResult{}, map[string][]*programResult{}
	programs := r.listPrograms()
	for programIndex, p := range programs {
		for startIndex, start := range r.starts {
			if r.rotatesPrograms && (r.firstProgramIndex+startIndex)%len(programs) != programIndex {
				continue
			}
			submit := newCanary(start.at, start.cell, programStepCount*programStepSeconds)
			submit.Tenant, submit.RequestID, submit.StateBytes = programTenant, p.name+"-"+submit.RequestID, 8<<20
			if p.isInProcessMode() {
				submit.DurationSeconds, submit.CheckpointIntervalSeconds = processStepCount*programStepSeconds, processCheckpointSeconds
			}
			events = append(events, submit)
			result := &programResult{requestID: submit.RequestID}
			jobs[submit.RequestID], byRequestID[submit.RequestID] = p.buildJob(t), result
			byProgram[p.name] = append(byProgram[p.name], result)
		}
	}
	var mutex sync.Mutex
	report, _ := runScenario(t, Options{
		Shape: shape, EndsWhenIdle: true, OnStart: r.uploadCompiledProgram(t),
		EditSpec: func(key scenario.TaskKey, spec *umbrav1.TaskSpec) {
			if key.Tenant == programTenant {
				spec.Driver = &umbrav1.TaskSpec_Exec{Exec: jobs[key.RequestID]}
				spec.OutputPaths, spec.MemoryBytes, spec.MaxDuration = []string{programOutput}, 128<<20, durationpb.New(10*time.Minute)
			}
			if strings.HasPrefix(key.RequestID, compiledProgram) {
				spec.Inputs = []*umbrav1.Input{{Artifact: compiledProgram}}
			}
		},
		OnRecord: func(record history.Record) {
			mutex.Lock()
			defer mutex.Unlock()
			for _, event := range record.JobEvents {
				if event.Tenant == programTenant && event.Kind == history.JobStarted {
					byRequestID[event.RequestID].instanceCount++
				}
			}
		},
		OnEnd: func(ctx context.Context, operator *client.Client) {
			var downloads sync.WaitGroup
			defer downloads.Wait()
			for requestID, result := range byRequestID {
				downloads.Go(func() {
					result.output = downloadProgramOutput(ctx, t, operator, requestID)
					err := operator.ReadLogs(ctx, programTenant, requestID, false, func(piece *umbrav1.ReadLogsResponse) error {
						result.log = append(result.log, piece.Data...)
						return nil
					})
					if err != nil {
						t.Errorf("read the log of %s: %v", requestID, err)
					}
				})
			}
		},
	}, sortEvents(events))
	if len(report.FindingCounts) > 0 {
		t.Errorf("findings = %v, expected none", report.FindingCounts)
	}
	return byProgram
}

func downloadProgramOutput(ctx context.Context, t *testing.T, operator *client.Client, requestID string) []byte {
	directory := t.TempDir()
	outputs, err := operator.ListOutputs(ctx, programTenant, requestID)
	if err == nil {
		err = operator.DownloadOutputs(ctx, programTenant, requestID, outputs, directory, nil)
	}
	content, readErr := os.ReadFile(filepath.Join(directory, programOutput))
	if err != nil || readErr != nil || len(content) == 0 {
		found, _ := operator.Tasks.GetTask(ctx, &umbrav1.GetTaskRequest{Tenant: programTenant, RequestId: requestID})
		task := found.GetTask()
		t.Errorf("task %s has no output (%v): it is %s with the failure %q and the decision %v", requestID, err, task.GetState(), task.GetFailure(), task.GetDecision())
	}
	return content
}

// compareWithUndisturbedRun requires each program to give its undisturbed output, and the faults to have interrupted it at least once.
func (r programRun) compareWithUndisturbedRun(t *testing.T) {
	_, sandboxErr := exec.New(exec.Config{})
	sandboxtest.SkipIfUnavailable(t, sandboxErr)
	if _, err := os.Stat(pythonPath); err != nil {
		sandboxtest.SkipIfUnavailable(t, err)
	}
	acquireSlot(t, getFaultRunSlots())
	var undisturbed, disturbed map[string][]*programResult
	isComplete := t.Run("undisturbed", func(t *testing.T) {
		undisturbed = programRun{serverCount: 1, starts: []programStart{{0, "p0-c0"}}, endSeconds: timeoutSeconds}.play(t)
	})
	if !isComplete {
		return
	}
	t.Run("faults", func(t *testing.T) {
		disturbed = r.play(t)
		for _, p := range listPrograms() {
			expectSameOutputs(t, undisturbed[p.name][0], disturbed[p.name])
			expectInterruption(t, p.name, p.keepsState, disturbed[p.name])
		}
	})
}

func expectSameOutputs(t *testing.T, undisturbed *programResult, disturbed []*programResult) {
	if undisturbed.instanceCount != 1 {
		t.Errorf("the undisturbed task %s had %d instances, expected 1", undisturbed.requestID, undisturbed.instanceCount)
	}
	for _, result := range disturbed {
		if !bytes.Equal(result.output, undisturbed.output) {
			t.Errorf("output of %s after %d instances = %q, expected %q; log: %s", result.requestID, result.instanceCount, result.output, undisturbed.output, result.log)
		}
	}
}

// expectInterruption requires a further instance among disturbed and, with keepsState, one that skipped completed steps.
func expectInterruption(t *testing.T, name string, keepsState bool, disturbed []*programResult) {
	restartCount, resumeCount := 0, 0
	for _, result := range disturbed {
		restartCount += max(0, result.instanceCount-1)
		resumeCount += len(resumePattern.FindAll(result.log, -1))
	}
	t.Logf("%s: %d tasks, %d further instances, %d known to have skipped completed steps", name, len(disturbed), restartCount, resumeCount)
	if restartCount == 0 || keepsState && resumeCount == 0 {
		t.Errorf("%s had %d further instances and %d that skipped completed steps, so the faults did not test it", name, restartCount, resumeCount)
	}
}

// The programs must have saved before faults at fixed times. Saves are too slow for that while other packages' tests use every core.
func TestRealProgramsGiveUndisturbedOutputs(t *testing.T) {
	requireLongFlag(t)
	sandboxtest.RequireManyCores(t)
	programRun{
		serverCount: 3, endSeconds: timeoutSeconds,
		starts: []programStart{{0, "p0-c0"}, {0.5, "p1-c0"}, {1, "p2-c0"}},
		events: []scenario.Event{
			// The first cell's jobs are suspended and then moved, the second's restart in place, and the third's lose their disk.
			newPowerStep(2, 0.1, "p0-c0"), newPowerStep(3, 1, "p0-c0"), &scenario.Degrade{Header: atSecond(4), Cell: "p0-c0", FailAfterSeconds: new(3.0)},
			newFault(5, kill, "p1-c0", 1), newFault(6, wipe, "p2-c0", 0), newFault(8, kill, leader, 1),
		},
	}.compareWithUndisturbedRun(t)
}

func TestLongRealProgramsUnderRandomFaults(t *testing.T) {
	requireLongFlag(t)
	t.Run("without_engine", func(t *testing.T) { drawProgramRun().compareWithUndisturbedRun(t) })
	t.Run("process_mode", func(t *testing.T) {
		acquireSlot(t, getFaultRunSlots())
		// Every program meets every start, but one run with all of them would have 120 engines.
		programs, results := listProcessPrograms(), map[string][]*programResult{}
		for index, first := range programs {
			t.Run("from_"+first.name, func(t *testing.T) {
				run := drawProgramRun()
				run.rotatesPrograms, run.firstProgramIndex = true, index
				for name, runResults := range run.compareWithHost(t) {
					results[name] = append(results[name], runResults...)
				}
			})
		}
		for _, p := range programs {
			expectInterruption(t, p.name, p.keepsState, results[p.name])
		}
	})
}

// drawProgramRun returns random faults under load, and starts the programs on each cell shortly before its fault.
func drawProgramRun() programRun {
	const loadSeconds = 122
	random := rand.New(rand.NewPCG(*seedFlag, 0))
	run := programRun{serverCount: 5, endSeconds: loadSeconds + timeoutSeconds, events: drawFaults(random, 3, loadSeconds)}
	for _, event := range run.events {
		switch event := event.(type) {
		case *scenario.Degrade:
			run.starts = append(run.starts, programStart{max(0, event.At-3), event.Cell})
		case *scenario.Submit:
			run.starts = append(run.starts, programStart{event.At, event.Cells[0]})
		}
	}
	run.events = append(run.events, generateLoad(random, scenario.NewFleet(3, 3), loadSeconds)...)
	return run
}
