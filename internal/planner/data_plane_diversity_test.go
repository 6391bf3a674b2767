package planner_test

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestJobStartedWhileOnlyOnePlatformIsConnectedCanCheckpointLater(t *testing.T) {
	d := newDataPlane(t, 2, 5)
	for index := range 5 {
		d.silent[fmt.Sprint("p1-c", index)] = true
	}
	d.advance(5 * second)
	id := d.submit("p0-c0")
	clear(d.silent)
	d.advance(10 * second)
	d.checkpoint(id)
}

func TestResultThatWaitsForCopiesOutlastsExitTimeout(t *testing.T) {
	d := newDataPlane(t, 2, 3)
	shorten := func(spec *pb.Spec) { spec.Duration, spec.MaxDuration, spec.Deadline = second, second, d.now+minute }
	exitedID, unreportedID := d.submit("p0-c0", shorten), d.submit("p0-c0", shorten)
	d.reportJobEnd(exitedID)

	d.advance(30 * minute)

	if d.state.Task(exitedID) == nil {
		t.Error("the task has failed, expected it to wait until its result can commit")
	}
	if task := d.state.Task(unreportedID); task != nil {
		t.Errorf("task = %v, expected a failure without a report of its end", task)
	}
}

func TestCellWithoutSensorKeepsCopiesAndGivesUpJobs(t *testing.T) {
	d := newDataPlane(t, 2, 2)
	id := d.submit("p0-c0")
	d.checkpoint(id)
	holders := d.listHolders(id)
	reportSensors := func(isLost bool, cells ...string) {
		for _, cell := range cells {
			d.report(&pb.Report{Cell: cell, Kind: &pb.Report_Sensor{Sensor: &pb.SensorReport{Lost: isLost}}}, pb.Refusal_REFUSAL_NONE)
		}
		d.advance(5 * second)
	}

	reportSensors(true, "p0-c1", "p1-c0", "p1-c1", "p0-c0")
	if task := d.state.Task(id); task.Move != nil || task.Epoch != 1 || !slices.Equal(d.listHolders(id), holders) {
		t.Fatalf("task = %v, holders = %v, expected no change while no cell has a sensor", task, d.listHolders(id))
	}
	d.register("p0-c0", 1, 1)
	reportSensors(false, "p0-c1", "p1-c0", "p1-c1")
	d.checkpoint(id)
	if task := d.state.Task(id); task.Cell == "p0-c0" || task.MoveCount != 1 || task.WorkDone < task.Spec.Power*10*second {
		t.Errorf("task = %v, expected a move without discarded work", task)
	}
}

func TestHolderWithoutHeatIsReplacedWhenCommitWaits(t *testing.T) {
	d := newDataPlane(t, 2, 3)
	id := d.submit("p0-c0")
	d.checkpoint(id)
	holder := d.state.Cell(d.listHolders(id)[1]).Record
	telemetry := proto.CloneOf(holder.Telemetry)
	telemetry.Sequence, telemetry.HeatLimit = d.state.Sequence(), telemetry.SafetyHeat
	d.execute(&pb.Command{Kind: &pb.Command_Publish{Publish: &pb.PublishCommand{
		Publications: []*pb.Publication{{Cell: holder.Name, Platform: holder.Platform, Telemetry: telemetry}},
	}}}, pb.Refusal_REFUSAL_NONE)

	d.report(newReplicaFailureReport("p0-c0", id, ""), pb.Refusal_REFUSAL_NONE)
	d.checkpoint(id)

	if holders := d.listHolders(id); len(holders) != 3 || slices.Contains(holders, holder.Name) {
		t.Errorf("holders = %v, expected three without %s", holders, holder.Name)
	}
}
