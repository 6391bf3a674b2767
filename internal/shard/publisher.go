package shard

import (
	"slices"
	"sync/atomic"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/arena"
	"github.com/kobalt-orbital/umbra/internal/base/hashindex"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/schedule"
)

// Durations in milliseconds.
const (
	// The keepalive intervals leave a maintenanceInterval of margin below agentpb.HeartbeatInterval and MaxHeartbeatInterval.
	// Between them, a leader sends keepalivesPerMillisecond; see journal/agent-connections.md.
	minKeepaliveInterval     = 400
	maxKeepaliveInterval     = 900
	keepalivesPerMillisecond = 4
	// sendTimeout ends a session whose agent neither accepts nor sends anything, which bounds its pending updates.
	sendTimeout = 10_000
)

// publisher turns committed changes into the agents' responses. It runs on a
// worker and never reads the ledger: it knows only what its jobs have told it.
type publisher struct {
	// wheel has one bucket for each millisecond of a maintenanceInterval. Thousands
	// of keepalives sent at once would queue in front of replies and the log.
	wheel      [maintenanceInterval][]*Session
	wheelTime  int64
	nextBucket int
	// sessionCount is the only field that the Core reads.
	sessionCount atomic.Int64

	unsent     []*Session
	cells      hashindex.Names[attachedCell]
	byPlatform map[string][]*attachedCell
	updates    arena.Arena[updateBlock]
	// attachedCells has the values of cells, and noticeIndex is that of the first which got the last notice.
	attachedCells []*attachedCell
	noticeIndex   int
	// pendingNotices is in order of sequence.
	pendingNotices []*pendingNotice

	// Followers keep these up to date too.
	flags     *schedule.FlagTracker
	addresses *schedule.AddressBook
}

// subscription is the publisher's part of a Session.
type subscription struct {
	sink SessionSink
	// pending is the next response. It is non-nil while the session is in publisher.unsent.
	pending *agentpb.SessionResponse
	// updatedCells have an entry in pending.
	updatedCells  []*attachedCell
	lastSendTime  int64
	sentAddresses schedule.SentAddresses
	// keepaliveDelay lengthens the keepalive interval on a slow link.
	keepaliveDelay int64
	isSinkClosed   bool
}

// attachedCell is a cell whose schedule a session follows.
type attachedCell struct {
	name, platform string
	session        *Session
	// index is the cell's index in publisher.attachedCells.
	index int
	// update is the cell's entry in the session's pending response, or nil.
	update *agentpb.ScheduleUpdate
}

func newPublisher() *publisher {
	return &publisher{byPlatform: map[string][]*attachedCell{}, flags: schedule.NewFlagTracker(), addresses: schedule.NewAddressBook()}
}

// addPublisherJob queues run, which handles changeCount changes, for the publisher.
func (c *Core) addPublisherJob(changeCount int, run func(*publisher)) {
	p := c.publisher
	c.publishingWorker.addJob(changeCount, func() { run(p) })
}

// flushPublisher starts the queued jobs, and sends the responses that result.
func (c *Core) flushPublisher() {
	now, shardCellCount := c.getTime(), c.state.CellCount()
	c.addPublisherJob(0, func(p *publisher) {
		p.maintainSessions(now)
		p.sendResponses(now, shardCellCount)
	})
	c.publishingWorker.flushJobs(c.runInBackground)
}

func (p *publisher) addSession(session *Session, now int64) {
	session.lastSendTime = now
	p.wheel[p.nextBucket] = append(p.wheel[p.nextBucket], session)
	p.nextBucket = (p.nextBucket + 1) % len(p.wheel)
	p.sessionCount.Add(1)
}

func (p *publisher) attachCell(cell *attachedCell, fullUpdate *agentpb.ScheduleUpdate) {
	session, earlier := cell.session, p.cells.Get(cell.name)
	if earlier != nil && earlier.session != session {
		// The ledger may now name another agent, so the earlier one must register again even if session has ended.
		p.closeSession(earlier.session)
	}
	switch {
	case session.isSinkClosed:
		return
	case earlier != nil && earlier.session == session:
		cell = earlier
	default:
		p.cells.Put(cell.name, cell)
		cell.index, p.attachedCells = len(p.attachedCells), append(p.attachedCells, cell)
		p.byPlatform[cell.platform] = append(p.byPlatform[cell.platform], cell)
		session.addCell(cell.name)
	}
	session.removePendingCell(cell.name)
	fullUpdate.Flags = p.flags.MakeFlags(cell.platform)
	p.addPendingNotices(cell, fullUpdate)
	p.addUpdate(cell, fullUpdate)
}

func (p *publisher) addUpdate(cell *attachedCell, update *agentpb.ScheduleUpdate) {
	response := p.getPending(cell.session)
	response.Updates = append(response.Updates, update)
	cell.update = update
	cell.session.updatedCells = append(cell.session.updatedCells, cell)
}

func (p *publisher) answerReports(session *Session, reports []*agentpb.NumberedReport, results []*ledgerpb.Result) {
	response, answers := p.getPending(session), make([]agentpb.ReportResult, len(reports))
	response.Results = slices.Grow(response.Results, len(reports))
	for index, numbered := range reports {
		answer := &answers[index]
		answer.Cell = numbered.Report.Cell
		answer.Number = numbered.Number
		answer.Refusal = results[index].Refusal
		response.Results = append(response.Results, answer)
	}
}

// getPending returns the session's next response.
func (p *publisher) getPending(session *Session) *agentpb.SessionResponse {
	if session.pending == nil {
		session.pending = &agentpb.SessionResponse{}
		p.unsent = append(p.unsent, session)
	}
	return session.pending
}

// sendResponses passes each pending response to its sink, if that is ready.
func (p *publisher) sendResponses(now int64, shardCellCount int) {
	p.unsent = slices.DeleteFunc(p.unsent, func(session *Session) bool {
		if session.isSinkClosed || !session.sink.IsReady() {
			return session.isSinkClosed
		}
		response := session.pending
		response.LedgerTime, response.ShardCellCount = now, uint32(shardCellCount)
		p.addresses.AddAddresses(response, &session.sentAddresses)
		response.RoundTrip, session.keepaliveDelay = session.link.takeSample()
		for _, cell := range session.updatedCells {
			cell.update = nil
		}
		session.pending = nil
		session.updatedCells = session.updatedCells[:0]
		session.lastSendTime = now
		session.sink.Send(response)
		return true
	})
}

// maintainSessions schedules keepalives, and drops the closed and the stalled sessions, in the buckets that have become due.
func (p *publisher) maintainSessions(now int64) {
	keepaliveInterval := min(max(p.sessionCount.Load()/keepalivesPerMillisecond, minKeepaliveInterval), maxKeepaliveInterval)
	for age := range min(now-p.wheelTime, maintenanceInterval) {
		bucket := &p.wheel[(now-age)%maintenanceInterval]
		previousCount := len(*bucket)
		*bucket = slices.DeleteFunc(*bucket, func(session *Session) bool {
			switch idleTime := now - session.lastSendTime; {
			case idleTime >= sendTimeout && !session.sink.IsReady() && session.link.isSilent(now, sendTimeout):
				p.closeSession(session)
			case idleTime >= keepaliveInterval+session.keepaliveDelay:
				p.getPending(session)
			}
			return session.isSinkClosed
		})
		p.sessionCount.Add(int64(len(*bucket) - previousCount))
	}
	p.wheelTime = now
}

func (p *publisher) closeSession(session *Session) {
	if session.isSinkClosed {
		return
	}
	session.isSinkClosed = true
	session.isClosed.Store(true)
	session.sink.Close()
	for _, name := range session.listCells() {
		cell := p.cells.Get(name)
		p.cells.Delete(name)
		last := p.attachedCells[len(p.attachedCells)-1]
		p.attachedCells[cell.index] = last
		p.attachedCells = slices.Delete(p.attachedCells, last.index, last.index+1)
		last.index = cell.index
		p.byPlatform[cell.platform] = slices.DeleteFunc(p.byPlatform[cell.platform], func(other *attachedCell) bool { return other == cell })
	}
}

func (p *publisher) closeSessions() {
	for _, session := range slices.Concat(p.wheel[:]...) {
		p.closeSession(session)
	}
	clear(p.wheel[:])
	p.sessionCount.Store(0)
	p.unsent = nil
}

// publishChanges adds committed changes to the pending responses.
func (p *publisher) publishChanges(changes []*ledger.Change) {
	for chunk := range slices.Chunk(changes, ledger.PrefetchCount) {
		if p.cells.Count() > 0 {
			p.prefetchChanges(chunk)
		}
		for _, change := range chunk {
			p.publishChange(change)
		}
	}
}

func (p *publisher) publishChange(change *ledger.Change) {
	sequence := change.Transaction.Sequence
	if p.cells.Count() > 0 {
		schedule.AddChange(change, func(cellName string) *agentpb.ScheduleUpdate {
			return p.getUpdate(p.cells.Get(cellName), sequence)
		})
	}
	p.publishNotices(change)
	p.addresses.Observe(change)
	p.flags.Observe(change, func(platform string) {
		flags := p.flags.MakeFlags(platform)
		for _, cell := range p.byPlatform[platform] {
			p.getUpdate(cell, sequence).Flags = flags
		}
	})
}

// updateBlock is an update with capacity for the exits that most have.
type updateBlock struct {
	update         agentpb.ScheduleUpdate
	removedTaskIDs [2]uint64
}

// getUpdate returns the cell's pending update, advanced to sequence, or nil if cell is nil.
func (p *publisher) getUpdate(cell *attachedCell, sequence uint64) *agentpb.ScheduleUpdate {
	if cell == nil {
		return nil
	}
	if cell.update == nil {
		block := p.updates.New()
		block.update.Cell, block.update.RemovedTaskIds = cell.name, block.removedTaskIDs[:0]
		p.addUpdate(cell, &block.update)
	}
	cell.update.Sequence = sequence
	return cell.update
}
