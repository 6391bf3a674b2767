package inputs_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

const gapSourceCell = "p0-c0"

// gapCluster has the artifact "scene", and dispatches for a gap of p0 that begins when the test says.
type gapCluster struct {
	testCluster
	simulator umbrav1.SimulatorServiceClient
}

func startGapCluster(t *testing.T) gapCluster {
	t.Parallel()
	shape := devcluster.NewShape(2, 2)
	shape.ServerCount, shape.Fleet.GroundLink, shape.Fleet.Crosslink = 1, &scenario.LinkConditions{}, &scenario.LinkConditions{}
	c := testCluster{clustertest.Start(t, shape)}
	if reason := require.Value(c.Operator.Fleet.GetCell(t.Context(), &umbrav1.GetCellRequest{Cell: gapSourceCell})).Cell.ExecUnavailable; reason != "" {
		sandboxtest.SkipIfUnavailable(t, errors.New(reason))
	}
	path := filepath.Join(t.TempDir(), "scene")
	require.NoError(t, os.WriteFile(path, []byte("pixels\n"), 0o600))
	require.Value(c.RunCommand(t, "artifact", "upload", "--tenant", clustertest.TenantName, path))
	connection := require.Value(client.New(&client.Config{Endpoints: []string{c.Config.SimulatorEndpoint}, CAFile: c.Config.CAFile}, client.Options{Token: c.Config.OperatorToken}))
	t.Cleanup(func() { connection.Close() })
	started := gapCluster{c, umbrav1.NewSimulatorServiceClient(connection)}
	started.announceGap(t)
	return started
}

// announceGap plans a gap whose dispatch has begun.
func (c gapCluster) announceGap(t *testing.T) {
	require.Value(c.Operator.Fleet.SetLinkPlan(t.Context(), &umbrav1.SetLinkPlanRequest{Platform: "p0", GroundLink: []*umbrav1.LinkStep{
		{Start: timestamppb.New(time.Now().Add(10 * time.Minute))}, {Start: timestamppb.New(time.Now().Add(7 * time.Hour)), BitsPerSecond: 1e9},
	}}))
}

func (c gapCluster) setLinksDown(t *testing.T, isDown bool) {
	for _, link := range []umbrav1.LinkKind{umbrav1.LinkKind_LINK_KIND_GROUND, umbrav1.LinkKind_LINK_KIND_CROSSLINK} {
		require.Value(c.simulator.InjectLink(t.Context(), &umbrav1.InjectLinkRequest{Link: link, Platforms: []string{"p0"}, Down: isDown}))
	}
}

// waitForFile waits until a path below the directory of the cell matches pattern, and returns it.
func (c gapCluster) waitForFile(t *testing.T, cell, pattern string) string {
	t.Helper()
	var paths []string
	require.WaitUntil(t, cell+" has "+pattern, func() bool {
		paths = require.Value(filepath.Glob(filepath.Join(c.FindProcess(cell).DataDirectory, "cells", cell, pattern)))
		return len(paths) > 0
	})
	return paths[0]
}

// submitResumableJob starts a job that saves on board and then waits. Only an instance that resumes from that save reads its input and ends.
func (c gapCluster) submitResumableJob(t *testing.T) *umbrav1.Task {
	spec := newSpec(`if [ -e saved ]; then cat /umbra/inputs/scene; touch finished; exit; fi
		touch started; until [ -e proceed ]; do sleep 0.1; done; touch saved; umbra job checkpoint --local; touch waiting; sleep 600`, "scene")
	spec.Cells, spec.CheckpointMode = []string{gapSourceCell}, umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT
	task := require.Value(c.Tenant.Submit(t.Context(), "job", spec))
	stateDirectory := filepath.Dir(c.waitForFile(t, gapSourceCell, "jobs/*/state/started"))
	c.setLinksDown(t, true)
	c.waitForFile(t, gapSourceCell, "schedule-v1")
	require.NoError(t, os.WriteFile(filepath.Join(stateDirectory, "proceed"), nil, 0o600))
	c.waitForFile(t, gapSourceCell, "jobs/*/state/waiting")
	return task
}

func (c gapCluster) finishOnBoard(t *testing.T, cell string, expectedEpoch uint64) {
	t.Helper()
	c.waitForFile(t, cell, "jobs/*/state/finished")
	c.setLinksDown(t, false)
	task := require.Value(c.Tenant.Wait(t.Context(), "", "job", nil))
	if task.State != umbrav1.TaskState_TASK_STATE_SUCCEEDED || task.Cell != cell || task.Epoch != expectedEpoch {
		t.Fatalf("task = %v, expected a success on %s under epoch %d", task, cell, expectedEpoch)
	}
	if _, logs := c.download(t, c.Config.TenantTokens[clustertest.TenantName], "/v1/logs?request_id=job"); !strings.HasSuffix(logs, "pixels\n") {
		t.Errorf("logs = %q, expected them to end with the input", logs)
	}
}

func TestDispatchedJobStartsWithItsInputOutOfContact(t *testing.T) {
	c := startGapCluster(t)
	spec := newSpec("cat /umbra/inputs/scene; touch finished", "scene")
	spec.Cells, spec.EarliestStart = []string{gapSourceCell}, timestamppb.New(time.Now().Add(8*time.Second))
	task := require.Value(c.Tenant.Submit(t.Context(), "job", spec))
	if task.StartedAt != nil && time.Now().Before(spec.EarliestStart.AsTime()) || task.Dispatch == nil {
		t.Errorf("task = %v, expected a dispatch and no started_at", task)
	}
	c.waitForFile(t, gapSourceCell, "inputs/*/scene")
	c.setLinksDown(t, true)

	c.finishOnBoard(t, gapSourceCell, task.Epoch)
}

func TestJobWithAnInputResumesAfterAResetOutOfContact(t *testing.T) {
	c := startGapCluster(t)
	task := c.submitResumableJob(t)

	c.FindProcess(gapSourceCell).Kill()
	require.NoError(t, c.FindProcess(gapSourceCell).Start(t.Context()))

	c.finishOnBoard(t, gapSourceCell, task.Dispatch.ResetEpoch)
}

func TestJobWithAnInputIsHandedOffOutOfContact(t *testing.T) {
	c := startGapCluster(t)
	task := c.submitResumableJob(t)

	require.Value(c.simulator.InjectHealth(t.Context(), &umbrav1.InjectHealthRequest{Cell: gapSourceCell, Degraded: true}))
	c.waitForFile(t, task.Dispatch.PartnerCell, "jobs/*/state/finished")
	c.FindProcess(gapSourceCell).Kill()

	c.finishOnBoard(t, task.Dispatch.PartnerCell, task.Dispatch.HandoffEpoch)
}

func TestStagesFollowEachOtherOutOfContact(t *testing.T) {
	c := startGapCluster(t)
	first := newSpec("touch started; until [ -e proceed ]; do sleep 0.1; done; echo first > text")
	second := newSpec("cat /umbra/inputs/first/text /umbra/inputs/scene > text", "scene")
	last := newSpec("cat /umbra/inputs/second/text; touch finished")
	// The first stage is expected to end in the planned gap.
	first.Duration, first.OutputPaths, first.Cells = durationpb.New(15*time.Minute), []string{"text"}, []string{gapSourceCell}
	second.Inputs, second.OutputPaths = append(second.Inputs, &umbrav1.Input{Task: "first"}), []string{"text"}
	last.Inputs = []*umbrav1.Input{{Task: "second"}}
	for index, spec := range []*umbrav1.TaskSpec{first, second, last} {
		spec.Group = "pipeline"
		require.Value(c.Tenant.Submit(t.Context(), []string{"first", "second", "job"}[index], spec))
	}
	stateDirectory := filepath.Dir(c.waitForFile(t, gapSourceCell, "jobs/*/state/started"))
	c.announceGap(t)
	require.WaitUntil(t, "the last stage is dispatched", func() bool {
		return require.Value(c.Tenant.Tasks.GetTask(t.Context(), &umbrav1.GetTaskRequest{RequestId: "job"})).Task.Dispatch.GetAwaitsDependencies()
	})
	c.waitForFile(t, gapSourceCell, "inputs/*/content")
	// A cell receives records in order, so it has those of all stages once it has run a later task.
	barrier := newSpec("cat /umbra/inputs/scene", "scene")
	barrier.Cells = []string{gapSourceCell}
	c.runTask(t, "barrier", barrier, "pixels\n")
	c.setLinksDown(t, true)
	c.waitForFile(t, gapSourceCell, "schedule-v1")

	require.NoError(t, os.WriteFile(filepath.Join(stateDirectory, "proceed"), nil, 0o600))

	c.waitForFile(t, gapSourceCell, "jobs/*/state/finished")
	c.setLinksDown(t, false)
	if task := c.finishTask(t, "job", "first\npixels\n"); task.Epoch != 1 {
		t.Errorf("epoch = %d, expected that of the dispatch", task.Epoch)
	}
}

func TestStageThatBeganOnBoardResumesAfterAResetInTheNextGap(t *testing.T) {
	c := startGapCluster(t)
	first := newSpec("touch started; until [ -e proceed ]; do sleep 0.1; done; cp /umbra/inputs/scene text", "scene")
	first.Duration, first.OutputPaths, first.Cells = durationpb.New(15*time.Minute), []string{"text"}, []string{gapSourceCell}
	stage := newSpec(`if [ -e saved ]; then cat /umbra/inputs/first/text; touch finished; exit; fi
		touch saved; umbra job checkpoint --local; touch waiting; sleep 600`)
	stage.Inputs, stage.CheckpointMode = []*umbrav1.Input{{Task: "first"}}, umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT
	first.Group, stage.Group = "pipeline", "pipeline"
	require.Value(c.Tenant.Submit(t.Context(), "first", first))
	require.Value(c.Tenant.Submit(t.Context(), "job", stage))
	stateDirectory := filepath.Dir(c.waitForFile(t, gapSourceCell, "jobs/*/state/started"))
	c.announceGap(t)
	var dispatch *umbrav1.Dispatch
	readDispatch := func() *umbrav1.Dispatch {
		dispatch = require.Value(c.Tenant.Tasks.GetTask(t.Context(), &umbrav1.GetTaskRequest{RequestId: "job"})).Task.Dispatch
		return dispatch
	}
	// A cell receives records in order, so it has that of the stage once it has run a later task.
	enterGap := func(barrierID string) {
		barrier := newSpec("cat /umbra/inputs/scene", "scene")
		barrier.Cells = []string{gapSourceCell}
		c.runTask(t, barrierID, barrier, "pixels\n")
		c.setLinksDown(t, true)
		c.waitForFile(t, gapSourceCell, "schedule-v1")
	}
	require.WaitUntil(t, "the stage is dispatched", func() bool { return readDispatch().GetAwaitsDependencies() })
	enterGap("barrier-1")
	require.NoError(t, os.WriteFile(filepath.Join(stateDirectory, "proceed"), nil, 0o600))
	c.waitForFile(t, gapSourceCell, "jobs/*/state/waiting")
	c.setLinksDown(t, false)
	require.WaitUntil(t, "the stage has its grants", func() bool { return readDispatch().GetResetEpoch() != 0 })
	enterGap("barrier-2")

	c.FindProcess(gapSourceCell).Kill()
	require.NoError(t, c.FindProcess(gapSourceCell).Start(t.Context()))

	c.finishOnBoard(t, gapSourceCell, dispatch.ResetEpoch)
}
