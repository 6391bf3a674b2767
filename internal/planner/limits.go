package planner

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/telemetry"
)

// stalenessGrace gives a publisher that many milliseconds to reach a new leader or a reconnected cell.
const stalenessGrace = 5_000

// findStalenessTime returns when the cell falls back to conservative limits, or Never.
func (p *Planner) findStalenessTime(cell *cellEntry) int64 {
	return p.addPublisherGrace(cell, cell.validUntil, stalenessGrace)
}

// addPublisherGrace postpones dueAt, which may be Never, until grace after the last election or reconnection of cell.
// However many of those happen, they postpone it by at most grace, unless an outage has already exceeded that.
func (p *Planner) addPublisherGrace(cell *cellEntry, dueAt, grace int64) int64 {
	reachableSince := max(p.leaderSince, cell.connectedAt)
	if reachableSince-grace-telemetry.MaxObservationAge < dueAt {
		reachableSince = min(reachableSince, dueAt)
	}
	return max(dueAt, reachableSince+grace)
}

// commitLimits commits record, the next record of cell, together with the shedding
// that its limits force. cell is nil if it is new.
func (p *Planner) commitLimits(now int64, cell *cellEntry, record *ledgerpb.Cell) error {
	cut := &p.scratch.cut
	defer cut.releaseRecords()
	p.planShedding(now, cell, record, cut)
	return p.commitCut(now, cut)
}

// riseTimeout is how many milliseconds after its start a forecast rise is withdrawn without a publication that
// observes it, which is before a window that counts on it starts. The publisher's clock, or its forecast, may be wrong.
const riseTimeout = ledger.RiseDelay - 2*lifecycle.StartLead

// findRiseExpiry returns when the cell's rises are withdrawn unless it publishes, or Never.
func (p *Planner) findRiseExpiry(cell *cellEntry) int64 {
	if cell.unobservedRiseAt == Never {
		return Never
	}
	return p.addPublisherGrace(cell, cell.unobservedRiseAt+riseTimeout, riseTimeout)
}

// publishTelemetry commits each publication, together with the shedding that it
// forces, in a transaction of its own. It drops those that are not the cell's newest. cut may be nil.
func (p *Planner) publishTelemetry(now int64, command *ledgerpb.PublishCommand, cut *PreparedCut) *ledgerpb.Result {
	result, hasNewCells := &ledgerpb.Result{}, false
	for _, publication := range command.Publications {
		var previous *ledgerpb.Cell
		cell, isRetired := p.fleet.cells.Get(publication.Cell), false
		if cut.isResultOf(now, publication, cell) {
			if err := p.commitCut(now, cut); err != nil {
				result = commit.Refuse(ledgerpb.Refusal_REFUSAL_INTERNAL, "%v", err)
			}
			continue
		}
		if cell != nil {
			previous = cell.Record
		} else if previous, isRetired = p.state.NewCellRecord(publication.Cell, publication.Platform); !isRetired && command.SkipsNewCells {
			hasNewCells = true
			continue
		}
		record, refusal := telemetry.ApplyPublication(now, previous, publication)
		if refusal != nil && !isRetired {
			result = refusal
		}
		if record == nil {
			continue
		}
		if isRetired {
			transaction := p.committer.NewTransaction(now)
			transaction.Settings = []*ledgerpb.Setting{ledger.NewRetirementMarker(transaction, record)}
			result = p.committer.CommitResult(transaction, result)
		} else if err := p.commitLimits(now, cell, record); err != nil {
			result = commit.Refuse(ledgerpb.Refusal_REFUSAL_INTERNAL, "%v", err)
		}
	}
	result.HasNewCells = hasNewCells
	return result
}

// FindPublicationDueTime returns by when publication should be planned.
func (p *Planner) FindPublicationDueTime(now int64, publication *ledgerpb.Publication) (dueTime int64, mayShed bool) {
	return telemetry.FindDueTime(now, p.state.Cell(publication.Cell), publication)
}

// recordOverhead commits what the cell reserves for its agent, together with the shedding that this forces.
func (p *Planner) recordOverhead(now int64, cellName string, report *ledgerpb.OverheadReport) *ledgerpb.Result {
	cell := p.fleet.cells.Get(cellName)
	if cell == nil || cell.Record.Agent == nil {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_NOT_FOUND, "cell %q has no registered agent", cellName)
	}
	record := lifecycle.CopyCell(cell.Record)
	record.Agent = ledger.CopyMessage(record.Agent)
	record.Agent.OverheadPower, record.Agent.OverheadHeat = max(0, report.Power), max(0, report.Heat)
	if err := p.commitLimits(now, cell, record); err != nil {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_INTERNAL, "%v", err)
	}
	return commit.EmptyResult
}
