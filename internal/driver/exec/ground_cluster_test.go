package exec_test

import (
	"bytes"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/exec"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

func TestGroundCellsServeTenantsWhilePlatformsAreOutOfContact(t *testing.T) {
	t.Parallel()
	_, sandboxErr := exec.New(exec.Config{})
	sandboxtest.SkipIfUnavailable(t, sandboxErr)
	for name, hasCrosslinks := range map[string]bool{"crosslinks": true, "no crosslinks": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shape := devcluster.NewShape(2, 2)
			shape.ServerCount, shape.CellsPerProcess, shape.Fleet.GroundCells = 1, 2, 3
			shape.Fleet.GroundLink, shape.Fleet.Crosslink = &scenario.LinkConditions{RoundTripSeconds: 0.05}, &scenario.LinkConditions{}
			job := jobTest{t, clustertest.Start(t, shape)}
			config, fleet := job.cluster.Config, job.cluster.Operator.Fleet
			simulator := require.Value(client.New(&client.Config{Endpoints: []string{config.SimulatorEndpoint}, CAFile: config.CAFile}, client.Options{Token: config.OperatorToken}))
			defer simulator.Close()
			setLink := func(kind umbrav1.LinkKind, isDown bool) {
				require.Value(umbrav1.NewSimulatorServiceClient(simulator).InjectLink(t.Context(), &umbrav1.InjectLinkRequest{Link: kind, Down: isDown, RoundTrip: durationpb.New(50 * time.Millisecond)}))
			}
			gap := []*umbrav1.LinkStep{{Start: timestamppb.Now()}}
			if !hasCrosslinks {
				setLink(umbrav1.LinkKind_LINK_KIND_CROSSLINK, true)
				for _, platform := range []string{"p0", "p1"} {
					require.Value(fleet.SetLinkPlan(t.Context(), &umbrav1.SetLinkPlanRequest{Platform: platform, Crosslink: gap}))
				}
			}
			getCell := func(name string) *umbrav1.Cell {
				return require.Value(fleet.GetCell(t.Context(), &umbrav1.GetCellRequest{Cell: name})).Cell
			}
			countGroundCopies := func() (count uint32) {
				for index := range shape.Fleet.GroundCells {
					cell := getCell(scenario.FormatGroundCellName(index))
					count += cell.CopyCount - cell.MissingCopyCount
				}
				return count
			}
			content := bytes.Repeat([]byte("tile "), 4000)

			setLink(umbrav1.LinkKind_LINK_KIND_GROUND, true)
			require.Value(job.cluster.Tenant.UploadArtifact(t.Context(), "", "scene", bytes.NewReader(content), int64(len(content)), nil))
			setLink(umbrav1.LinkKind_LINK_KIND_GROUND, false)
			spec := newScriptSpec(`cp /umbra/inputs/scene copy; echo done`)
			spec.Inputs, spec.OutputPaths = []*umbrav1.Input{{Artifact: "scene"}}, []string{"copy"}
			job.submit("copy", spec)
			job.waitForState("copy", umbrav1.TaskState_TASK_STATE_SUCCEEDED)
			require.WaitUntil(t, "the result is on the ground", func() bool { return countGroundCopies() > 3 })
			spec = newScriptSpec(`echo started; sleep 600`)
			spec.Platforms = []string{"p0"}
			job.submit("long", spec)
			job.waitForLog("long", "started")
			setLink(umbrav1.LinkKind_LINK_KIND_GROUND, true)
			contact := &umbrav1.LinkStep{Start: timestamppb.New(time.Now().Add(time.Hour)), BitsPerSecond: 1e9}
			require.Value(fleet.SetLinkPlan(t.Context(), &umbrav1.SetLinkPlanRequest{Platform: "p0", GroundLink: append(gap, contact)}))

			job.requireFile(filepath.Join(job.downloadOutputs("copy"), "copy"), content)
			job.requireLogs("copy", "done\n")
			require.WaitUntil(t, "the cell shows its gap", func() bool { return getCell("p0-c0").OutOfContact != nil })
			require.WaitUntil(t, "task get shows the gap", func() bool {
				return strings.Contains(job.runCommand("task", "get", "long", "--tenant", clustertest.TenantName), "out of contact until "+contact.Start.AsTime().Format(time.RFC3339))
			})
			if !getCell("g0-c0").Ground || getCell("p0-c0").Ground {
				t.Error("Cell.ground is wrong, expected it for g0-c0 and not for p0-c0")
			}
		})
	}
}

// Without ground cells, this is the known issue silent-platform-costs-deadline.
func TestGroundCellsAcknowledgeCheckpointsWhileTheOtherPlatformIsSilent(t *testing.T) {
	t.Parallel()
	_, sandboxErr := exec.New(exec.Config{})
	sandboxtest.SkipIfUnavailable(t, sandboxErr)
	shape := devcluster.NewShape(2, 2)
	shape.ServerCount, shape.CellsPerProcess, shape.Fleet.GroundCells = 1, 2, 3
	job := jobTest{t, clustertest.Start(t, shape)}
	job.cluster.FindProcess("p1-c0").Kill()
	spec := newScriptSpec(`echo 1 > step; umbra job checkpoint && echo acknowledged`)
	spec.Platforms, spec.OutputPaths = []string{"p0"}, []string{"step"}

	job.submit("calling", spec)

	job.waitForState("calling", umbrav1.TaskState_TASK_STATE_SUCCEEDED)
	job.requireLogs("calling", "acknowledged\n")
	if cell := require.Value(job.cluster.Operator.Fleet.GetCell(t.Context(), &umbrav1.GetCellRequest{Cell: "p1-c0"})).Cell; cell.State == umbrav1.CellState_CELL_STATE_LOST {
		t.Errorf("state of p1-c0 = %v, expected an acknowledgement before its platform is fenced", cell.State)
	}
}
