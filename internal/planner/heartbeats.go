package planner

import "github.com/kobalt-orbital/umbra/internal/planner/liveness"

// RecordLinkStatus is RecordHeartbeat with what the heartbeat shows about the cell's ground link.
func (p *Planner) RecordLinkStatus(now int64, cell string, status liveness.LinkStatus) {
	p.liveness.RecordLinkStatus(max(now, p.state.Time()), cell, status)
}

// RecordLeaderLag notes that this leader was behind at now, which postpones the fencing of silent cells.
func (p *Planner) RecordLeaderLag(now int64) { p.liveness.RecordLeaderLag(now) }
