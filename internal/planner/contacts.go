package planner

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/estimates"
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

// findContactStart returns the next contact of platform, if that pool is one platform that is out of contact, and
// then has the power for the request and for the waiters ahead. Otherwise it returns Never. A supply has only the power that becomes free.
func (f *fleet) findContactStart(platform *pool, query *planQuery, level tier) int64 {
	if platform == f.all || len(platform.members) == 0 {
		return Never
	}
	contactAt := platform.members[0].Record.NextContactAt
	if contactAt <= query.now || contactAt > query.latest {
		return Never
	}
	neededWatts := query.request.Power + platform.plan.queues[level].SumThrough(query.rank).Power
	for higher := range level {
		neededWatts += platform.plan.queues[higher].Sum().Power
	}
	for _, cell := range platform.members {
		if free := cell.Timeline.At(contactAt).Free().Power; free >= query.spec.MinPower && ledger.IsSchedulableAtContact(cell.Record) && !cell.isCordoned {
			neededWatts -= estimates.ToWatts(free)
		}
	}
	if neededWatts > 0 {
		return Never
	}
	return contactAt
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
