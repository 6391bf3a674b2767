package planner_test

import (
	"slices"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestOutputsThatAnEarlierAgentAddsToAFailureAreAhead(t *testing.T) {
	const automatic, explicit = umbrav1.CheckpointMode_CHECKPOINT_MODE_AUTOMATIC, umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT
	for name, test := range map[string]struct {
		newDataPlane              func(*testing.T) *dataPlane
		mode                      umbrav1.CheckpointMode
		stateTree                 string
		addedCount, expectedCount uint64
		countsOutputsAhead        bool
	}{
		"no added output":                       {newEarlierDataPlane, automatic, "state", 0, 0, false},
		"outputs beside the acknowledged state": {newEarlierDataPlane, explicit, "state", 2, 2, false},
		"outputs beside an unacknowledged one":  {newEarlierDataPlane, automatic, "later", 2, 2, false},
		"outputs of an unacknowledged call":     {newEarlierDataPlane, explicit, "later", 2, 0, false},
		"upgraded agent":                        {newConfirmingDataPlane, automatic, "state", 2, 0, true},
		"result from before the upgrade":        {newConfirmingDataPlane, explicit, "state", 2, 2, false},
	} {
		t.Run(name, func(t *testing.T) {
			d := test.newDataPlane(t)
			id := d.submit("p0-c0", asProgram(1), func(spec *pb.Spec) { spec.CheckpointMode = test.mode })
			report := d.newCheckpointReport(id)
			checkpoint := report.GetCheckpoint().Checkpoint
			checkpoint.Content.ResultTree, checkpoint.OutputCount, checkpoint.NewOutputs = []byte("first"), 1, []*umbrav1.Output{{}}
			d.report(report, pb.Refusal_REFUSAL_NONE)
			version := d.newCheckpointReport(id).GetCheckpoint()
			result := version.Checkpoint
			result.Content.StateTree, result.Content.ResultTree = []byte(test.stateTree), []byte("result")
			result.OutputCount, result.NewOutputs = 1+test.addedCount, []*umbrav1.Output{{}, {}}[:test.addedCount]
			d.planner.TakeChanges()

			exit := &pb.ExitReport{Instance: version.Instance, ExitCode: -1, Failure: "timeout", Result: result, Receipts: version.Receipts, CountsOutputsAhead: test.countsOutputsAhead}
			d.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_Exit{Exit: exit}}, pb.Refusal_REFUSAL_NONE)

			changes := d.planner.TakeChanges()
			failed := changes[slices.IndexFunc(changes, func(change *ledger.Change) bool {
				return slices.ContainsFunc(change.Transaction.Tasks, ledger.IsFinished)
			})].Transaction.Tasks[0]
			if actual := ledger.CountOutputsAhead(failed); actual != test.expectedCount {
				t.Errorf("%d outputs are ahead, expected %d", actual, test.expectedCount)
			}
		})
	}
}

func newEarlierDataPlane(t *testing.T) *dataPlane { return newDataPlane(t, 2, 2) }
