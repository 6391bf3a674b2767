// Package liveness decides which cells are in service: it registers agents, follows
// their heartbeats and failures, and fences the jobs of the cells that are lost.
package liveness

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
)

// Monitor follows the cells of one shard.
type Monitor struct {
	state     *ledger.State
	committer *commit.Committer
	placer    lifecycle.Placer
	replicas  *replication.Manager

	// livenessQueue has the cells that a tick must check.
	livenessQueue commit.CellQueue
	health        cellHealth
	duplicates    duplicateAgents
	// links has the result of the last scan, by platform.
	links map[string]groundLink

	// The remaining fields are local to one term of leadership.
	heartbeats map[string]int64
	cellLinks  map[string]cellLink
	// mayHaveSlowLink is false while cellLinks has never had a slow link, which spares each exit a lookup.
	mayHaveSlowLink       bool
	silences              map[string]platformSilence
	contacts              map[string]*contactHistory
	leaderSince, lastScan int64
	// laggedAt is the time of the last RecordLeaderLag, or 0.
	laggedAt     int64
	reconnection massReconnection
	// isMajorityUnreachable tells whether most platforms were unreachable at the last scan.
	isMajorityUnreachable bool
	// recoveries holds the pending recoveries of the cells of unreachable platforms, in order of time.
	recoveries map[string][]recovery
}

// groundLink tells whether any cell of a platform sends heartbeats, and since when.
type groundLink struct {
	isReachable    bool
	reachableSince int64
	// confirmedAt is the time of the last response that any of those cells has answered.
	confirmedAt int64
}

// NewMonitor returns a monitor that has observed no record.
func NewMonitor(state *ledger.State, committer *commit.Committer, placer lifecycle.Placer, replicas *replication.Manager) *Monitor {
	return &Monitor{
		state: state, committer: committer, placer: placer, replicas: replicas, silences: map[string]platformSilence{}, contacts: map[string]*contactHistory{},
		health:     cellHealth{series: map[seriesKey]failureSeries{}, disconnectedTimes: map[string]int64{}},
		duplicates: duplicateAgents{refusals: map[string]refusalSpan{}, unconfirmed: map[string]unconfirmedAgent{}},
		links:      map[string]groundLink{}, heartbeats: map[string]int64{}, cellLinks: map[string]cellLink{}, recoveries: map[string][]recovery{},
	}
}

// Observe updates the indexes after change was applied or reverted.
func (m *Monitor) Observe(change *ledger.Change) {
	for _, cell := range change.Cells {
		name := cmp.Or(cell.New, cell.Old).Name
		m.health.observeCell(name, cell.New)
		m.duplicates.observeCell(name, cell.New)
		if cell.New == nil || lifecycle.HasAvailabilityChanged(cell.Old, cell.New) {
			delete(m.recoveries, name)
		}
	}
	for _, task := range change.Tasks {
		m.health.observeCheckpoint(task.Old, task.New)
	}
	for _, object := range change.Objects {
		m.health.observeCopies(object.Old, object.New)
	}
}

// BecomeLeader restarts the timers, so that an election fences no cell.
func (m *Monitor) BecomeLeader(now int64) {
	clear(m.heartbeats)
	clear(m.cellLinks)
	m.loadAllowances()
	clear(m.silences)
	clear(m.contacts)
	clear(m.health.series)
	clear(m.duplicates.refusals)
	clear(m.duplicates.unconfirmed)
	clear(m.recoveries)
	m.leaderSince, m.lastScan, m.laggedAt = now, now, 0
	m.reconnection, m.isMajorityUnreachable = massReconnection{}, false
}

// ScanIfDue queues the cells that need a check, once in commit.ScanInterval, and reports whether it has.
func (m *Monitor) ScanIfDue(now int64) bool {
	if now < m.lastScan+commit.ScanInterval {
		return false
	}
	m.scanLiveness(now)
	for _, name := range slices.Concat(m.health.quarantinedCells.Keys(), m.duplicates.reportedCells.Keys()) {
		m.livenessQueue.Push(name)
	}
	m.lastScan = now
	return true
}

// CheckCells commits what the passage of time implies for the cells that are unreachable, quarantined or duplicated.
func (m *Monitor) CheckCells(now int64) {
	m.committer.ServeCells(now, &m.livenessQueue, func(now int64, cell *ledger.Cell) {
		m.checkLiveness(now, cell)
		m.checkQuarantine(now, cell)
		m.checkDuplicate(now, cell)
	})
}

// NextWakeTime returns when ScanIfDue or CheckCells next has work.
func (m *Monitor) NextWakeTime() int64 {
	if !m.livenessQueue.IsEmpty() {
		return 0
	}
	return m.lastScan + commit.ScanInterval
}

// GetLastHeartbeat returns when this leader last had a heartbeat of the named cell, or 0.
func (m *Monitor) GetLastHeartbeat(cellName string) int64 { return m.heartbeats[cellName] }
