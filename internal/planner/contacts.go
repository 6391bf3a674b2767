package planner

import (
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// FindFirstContact returns when the first platform that spec allows can next be given a task. That is now unless all are silent in planned gaps.
func (p *Planner) FindFirstContact(now int64, spec *ledgerpb.Spec) int64 {
	if !p.state.HasLinkPlans() {
		return now
	}
	first := int64(Never)
	visit := func(platform string) (isInContact bool) {
		if cells := p.replicas.ListCellsOn(platform); len(cells) > 0 && !cells[0].Record.Agent.GetIsGround() {
			first = min(first, max(now, cells[0].Record.NextContactAt))
		}
		return first == now
	}
	for _, platform := range spec.Platforms {
		if visit(platform) {
			break
		}
	}
	for _, platform := range p.replicas.ListPlatforms() {
		if len(spec.Platforms) > 0 || visit(platform.Name) {
			break
		}
	}
	return first
}

// minHeldReportAge is the milliseconds from which a reconnection explains the age of a report.
const minHeldReportAge = 2_000

// observeExitDelays lets the margins sample an exit, unless a gap has held back its report, which no margin could cover.
func (p *Planner) observeExitDelays(now int64, task *ledgerpb.Task, report *ledgerpb.ExitReport) {
	switch cell := p.fleet.cells.Get(task.Cell); {
	case now-report.ExitedAt > minHeldReportAge && (cell.connectedAt > report.ExitedAt || cell.Record.Liveness != ledgerpb.Liveness_LIVENESS_CONNECTED):
	case p.liveness.HasSlowLink(task.Cell):
		p.margins.ObserveExitOverSlowLink(now, task, report)
	default:
		p.margins.ObserveExit(now, task, report)
	}
}
