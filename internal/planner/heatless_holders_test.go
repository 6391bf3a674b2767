package planner_test

import (
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestCellWithoutHeatIsAHolderIfNoOtherGivesTheRequiredCopies(t *testing.T) {
	for name, shape := range map[string]struct{ platformCount, cellCount int }{"three cells": {3, 1}, "two platforms": {2, 3}} {
		t.Run(name, func(t *testing.T) {
			d := newDataPlane(t, shape.platformCount, shape.cellCount)
			for _, cell := range slices.Collect(d.state.Cells("")) {
				if telemetry := ledger.CopyMessage(cell.Record.Telemetry); cell.Record.Platform == "p1" {
					telemetry.Sequence, telemetry.HeatLimit = d.state.Sequence(), telemetry.SafetyHeat
					publication := &pb.Publication{Cell: cell.Name, Platform: "p1", Telemetry: telemetry}
					d.execute(&pb.Command{Kind: &pb.Command_Publish{Publish: &pb.PublishCommand{Publications: []*pb.Publication{publication}}}}, pb.Refusal_REFUSAL_NONE)
				}
			}
			id := d.submit("p0-c0")
			report := d.newCheckpointReport(id)

			// The copy is slow, and its receipts must stay valid.
			d.report(newReplicaFailureReport("p0-c0", id, ""), pb.Refusal_REFUSAL_NONE)
			d.advance(10 * second)
			d.report(report, pb.Refusal_REFUSAL_NONE)

			if holders := d.listHolders(id); len(holders) != ledger.RequiredCopies || !slices.Contains(d.listReplicaPlatforms(id), "p1") {
				t.Errorf("holders = %v, expected three, one of them on p1", holders)
			}
			d.uploadArtifact()
		})
	}
}
