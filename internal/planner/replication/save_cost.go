package replication

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// A full copy looks smaller than it is if it continues a failed transfer, so it counts as at least minFullCopyMillionths of the state.
const minFullCopyMillionths = 100_000

// RecordSaveCost sets the measurements of task, a new record, from the report of a version that is no handoff.
// Each is the mean of the new sample and of the previous value.
func (m *Manager) RecordSaveCost(task *ledgerpb.Task, report *ledgerpb.CheckpointReport) {
	old, stateBytes := m.state.Task(task.Id), report.Checkpoint.GetContent().GetStateBytes()
	if stateBytes <= 0 {
		return
	}
	recovery := lifecycle.EditRecovery(task)
	addSample := func(mean *int64, sample int64) { *mean = (cmp.Or(*mean, sample) + sample) / 2 }
	if report.PausedTime > 0 {
		addSample(&recovery.PausedTime, report.PausedTime)
	}
	receiverIndex := slices.IndexFunc(report.Receipts, func(receipt *ledgerpb.Receipt) bool { return receipt.Cell != old.Cell })
	if receiverIndex < 0 || report.TransferredBytes <= 0 {
		return
	}
	switch held := ledger.FindHeldCheckpoint(old, m.state.Object(old.Id), report.Receipts[receiverIndex].Cell); {
	case !ledger.HasData(held.GetContent()):
		addSample(&recovery.FullCopyMillionths, int64(min(max(1e6*float64(report.TransferredBytes)/float64(stateBytes), minFullCopyMillionths), 1e6)))
	case held == ledger.FindOffCellCheckpoint(old):
		addSample(&recovery.DeltaBytes, report.TransferredBytes)
	}
}

// copySavings sums the states of jobs, and the bytes by which their measured full copies are smaller.
type copySavings struct{ stateBytes, savedBytes int64 }

func measureCopySavings(task *ledgerpb.Task) copySavings {
	savings := copySavings{stateBytes: ledger.GetSavedStateBytes(task)}
	if task.Recovery.GetFullCopyMillionths() > 0 {
		savings.savedBytes = savings.stateBytes - ledger.EstimateFullCopyBytes(task)
	}
	return savings
}

func (s *copySavings) add(other copySavings, sign int64) {
	s.stateBytes += sign * other.stateBytes
	s.savedBytes += sign * other.savedBytes
}

// predictCopyRatio gives task, a new record, the mean ratio of the charged jobs until it has its own. Each job without a measurement
// counts as incompressible, so that a few small states cannot overload the link with many large ones. A job that takes
// no recovery points cannot be slowed down afterwards, and keeps its declaration.
func (m *Manager) predictCopyRatio(task *ledgerpb.Task) {
	if !m.mayTakePoints(task) || task.Recovery.GetFullCopyMillionths() > 0 {
		return
	}
	var millionths int64
	if savings := m.copySavings; savings.savedBytes > 0 {
		millionths = int64(1e6 - 1e6*float64(savings.savedBytes)/float64(savings.stateBytes+ledger.GetSavedStateBytes(task)))
	}
	if millionths != task.Recovery.GetExpectedCopyMillionths() {
		lifecycle.EditRecovery(task).ExpectedCopyMillionths = millionths
	}
}
