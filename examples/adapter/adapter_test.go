package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

func TestAdapterDrivesAClusterWithoutTheSimulator(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.NewShape(2, 1))
	simulator := cluster.FindProcess("simulator")
	simulator.Stop()
	getFlag := func(name string) string { return simulator.Argv[slices.Index(simulator.Argv, name)+1] }
	o := options{getFlag("--credentials-dir"), getFlag("--listen"), filepath.Join(t.TempDir(), "telemetry.json"), time.Hour}
	sample, err := os.ReadFile("telemetry.json")
	if err != nil {
		t.Fatal(err)
	}
	writeTelemetry := func(content string, writtenAt time.Time) {
		temporaryPath := o.path + ".new"
		if err := cmp.Or(os.WriteFile(temporaryPath, []byte(content), 0o644), os.Chtimes(temporaryPath, writtenAt, writtenAt), os.Rename(temporaryPath, o.path)); err != nil {
			t.Fatal(err)
		}
	}
	waitForCell := func(description string, condition func(*umbrav1.Cell) bool) {
		require.WaitUntil(t, description, func() bool {
			response, err := cluster.Operator.Fleet.GetCell(t.Context(), &umbrav1.GetCellRequest{Cell: "p1-c0"})
			return err == nil && condition(response.Cell)
		})
	}
	waitForTask := func(description string, condition func(*umbrav1.Task) bool) {
		require.WaitUntil(t, description, func() bool {
			response, err := cluster.Tenant.Tasks.GetTask(t.Context(), &umbrav1.GetTaskRequest{RequestId: "job"})
			return err == nil && condition(response.Task)
		})
	}
	writeTelemetry(string(sample), time.Now())
	adapterError := make(chan error, 1)
	go func() { adapterError <- runAdapter(t.Context(), o) }()
	t.Cleanup(func() {
		if err := <-adapterError; err != nil {
			t.Error(err)
		}
	})

	waitForCell("the file's limits are committed", func(cell *umbrav1.Cell) bool { return cell.PowerLimitWatts == 1300 && cell.InEclipse })
	_, err = cluster.Tenant.Submit(t.Context(), "job", &umbrav1.TaskSpec{
		PowerWatts: 1000, Duration: durationpb.New(time.Hour), Deadline: timestamppb.New(time.Now().Add(9 * time.Hour)), Cells: []string{"p1-c0"},
		StateBytes: 1e6, CheckpointInterval: durationpb.New(time.Second), Driver: &umbrav1.TaskSpec_Synthetic{Synthetic: &umbrav1.SyntheticJob{}},
	})
	if err != nil {
		t.Fatal(err)
	}
	waitForTask("the job has a checkpoint on both cells", func(task *umbrav1.Task) bool { return task.Cell == "p1-c0" && len(task.Checkpoint.GetHolders()) == 2 })

	writeTelemetry(strings.Replace(string(sample), `"inEclipse"`, `"degraded"`, 1), time.Now())
	waitForTask("the job has left the degraded cell", func(task *umbrav1.Task) bool { return task.Cell == "p0-c0" && task.MoveCount == 1 })

	// The file forecasts a rise, and is not written again. The limit of 1,250 W identifies this version.
	forecast := fmt.Sprintf(`"powerLimitWatts": 1250, "forecast": [{"start": %q, "powerLimitWatts": 2000, "heatLimitWatts": 1900}]`,
		time.Now().Add(3*time.Second).Format(time.RFC3339Nano))
	writeTelemetry(strings.Replace(string(sample), `"powerLimitWatts": 1300`, forecast, 1), time.Now())
	waitForCell("the forecast is committed", func(cell *umbrav1.Cell) bool { return cell.PowerLimitWatts == 1250 })
	waitForCell("the unobserved rise is withdrawn", func(cell *umbrav1.Cell) bool {
		return len(cell.Timeline) > 0 && !slices.ContainsFunc(cell.Timeline, func(step *umbrav1.TimelineStep) bool { return step.PowerLimitWatts > 1250 })
	})

	writeTelemetry(string(sample), time.Now().Add(-2*o.validity))
	waitForCell("expired telemetry lowers the limits", func(cell *umbrav1.Cell) bool { return cell.TelemetryStale && cell.HeatLimitWatts < 1900 })
}
