package shard

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/arena"
	"github.com/kobalt-orbital/umbra/internal/hashindex"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// Durations in milliseconds.
const (
	// heartbeatInterval spaces the heartbeats that a busy session passes to the planner.
	heartbeatInterval = 250
	// keepaliveInterval leaves a maintenanceInterval of margin below agentpb.HeartbeatInterval.
	keepaliveInterval = 400
	// sendTimeout ends a session whose agent accepts nothing, which bounds its pending updates.
	sendTimeout = 10_000
)

// SessionSink carries a session's responses to its agent. Its methods must not block.
type SessionSink interface {
	// IsReady reports whether Send may be called. Until then, updates coalesce.
	IsReady() bool
	Send(*agentpb.SessionResponse)
	// Close ends the session. The agent should find the leader and register again.
	Close()
}

// Session is the leader's side of one agent process's stream.
type Session struct {
	sink  SessionSink
	cells []*attachedCell
	// pending is the next response. It is non-nil while the session is in sessionTable.unsent.
	pending *agentpb.SessionResponse
	// updatedCells have an entry in pending.
	updatedCells      []*attachedCell
	lastSendTime      int64
	lastHeartbeatTime int64
	isClosed          bool
}

// attachedCell is a cell whose schedule a session follows.
type attachedCell struct {
	name, platform string
	session        *Session
	// update is the cell's entry in the session's pending response, or nil.
	update *agentpb.ScheduleUpdate
}

// sessionTable holds the leader's sessions, and what every replica tracks for them.
type sessionTable struct {
	// wheel has one bucket for each millisecond of a maintenanceInterval. Thousands
	// of keepalives sent at once would queue in front of replies and the log.
	wheel                    [maintenanceInterval][]*Session
	wheelTime                int64
	sessionCount, nextBucket int

	unsent     []*Session
	cells      hashindex.Names[attachedCell]
	byPlatform map[string][]*attachedCell
	// registered are the cells that have registered in the open stage.
	registered []*attachedCell
	updates    arena.Arena[updateBlock]

	// movePlatforms holds the source platform of each task that is being rescued, as committed.
	movePlatforms map[uint64]string
	moveCounts    map[string]int
}

func newSessionTable() sessionTable {
	return sessionTable{
		byPlatform:    map[string][]*attachedCell{},
		movePlatforms: map[uint64]string{},
		moveCounts:    map[string]int{},
	}
}

// OpenSession starts an agent's session. On a replica that is not the leader, it closes sink at once.
func (c *Core) OpenSession(sink SessionSink) *Session {
	session := &Session{sink: sink, lastSendTime: c.getTime()}
	if c.isLeader() {
		c.sessions.add(session)
	} else {
		c.sessions.close(session)
	}
	return session
}

// CloseSession ends a session whose stream has ended.
func (c *Core) CloseSession(session *Session) { c.sessions.close(session) }

// RefuseRegistration tells the agent that it may not register the cell.
func (c *Core) RefuseRegistration(session *Session, cellName, message string) {
	response := c.sessions.getPending(session)
	response.Refusals = append(response.Refusals, &agentpb.RegistrationRefusal{Cell: cellName, Message: message})
}

// HandleSessionRequest takes an agent's request. The caller has checked that
// the agent may act for each cell that it registers. A report counts only if
// its cell is registered in this session.
func (c *Core) HandleSessionRequest(session *Session, request *agentpb.SessionRequest) {
	if session.isClosed {
		return
	}
	if now := c.getTime(); now-session.lastHeartbeatTime >= heartbeatInterval {
		session.lastHeartbeatTime = now
		for _, cell := range session.cells {
			c.planner.RecordHeartbeat(now, cell.name)
		}
	}
	if len(request.Registrations) > 0 {
		c.submitRegistrations(session, request.Registrations)
	}
	if len(request.Reports) > 0 {
		c.submitReports(session, request.Reports)
	}
}

func (c *Core) submitRegistrations(session *Session, registrations []*ledgerpb.Registration) {
	commands := make([]*ledgerpb.Command, len(registrations))
	for index, registration := range registrations {
		commands[index] = &ledgerpb.Command{Kind: &ledgerpb.Command_Register{Register: registration}}
	}
	c.enqueueCall(&call{commands: commands, session: session, done: func(results []*ledgerpb.Result, _ error) {
		for index, result := range results {
			if result.Refusal != ledgerpb.Refusal_REFUSAL_NONE {
				c.RefuseRegistration(session, registrations[index].Cell, result.Message)
			}
		}
	}})
}

func (c *Core) submitReports(session *Session, reports []*agentpb.NumberedReport) {
	c.prefetchAttachedCells(len(reports), func(index int) string { return reports[index].Report.GetCell() })
	for _, numbered := range reports {
		if cell := c.sessions.cells.Get(numbered.Report.GetCell()); cell == nil || cell.session != session {
			c.logger.Warn("closed a session that reported for a cell that it had not registered", "cell", numbered.Report.GetCell())
			c.sessions.close(session)
			return
		}
	}
	messages := make([]struct {
		command ledgerpb.Command
		kind    ledgerpb.Command_Report
		answer  agentpb.ReportResult
	}, len(reports))
	commands, answers := make([]*ledgerpb.Command, len(reports)), make([]*agentpb.ReportResult, len(reports))
	for index, numbered := range reports {
		m := &messages[index]
		m.command.Kind, m.kind.Report, m.answer.Cell, m.answer.Number = &m.kind, numbered.Report, numbered.Report.Cell, numbered.Number
		commands[index], answers[index] = &m.command, &m.answer
	}
	c.Submit(commands, nil, func(results []*ledgerpb.Result, err error) {
		if err != nil {
			return
		}
		for index, result := range results {
			answers[index].Refusal = result.Refusal
		}
		response := c.sessions.getPending(session)
		response.Results = append(response.Results, answers...)
	})
}

func (t *sessionTable) noteRegistered(session *Session, cellName string) {
	t.registered = append(t.registered, &attachedCell{name: cellName, session: session})
}

// captureSchedules copies the schedules of the cells that registered in the open
// stage, which is about to close. Each session gets its copy when the stage is
// released, and the changes of later stages after that.
func (c *Core) captureSchedules() {
	for _, cell := range c.sessions.registered {
		// No command that retires a cell runs between a registration and the end of its Step.
		ledgerCell := c.state.Cell(cell.name)
		cell.name, cell.platform = ledgerCell.Name, ledgerCell.Record.Platform
		update := makeFullUpdate(ledgerCell, c.state.Sequence())
		c.pipeline.openEffects = append(c.pipeline.openEffects, func(err error) {
			if err == nil {
				c.sessions.attach(cell, update)
			}
		})
	}
	c.sessions.registered = nil
}

func (t *sessionTable) attach(cell *attachedCell, fullUpdate *agentpb.ScheduleUpdate) {
	session := cell.session
	if session.isClosed {
		return
	}
	switch earlier := t.cells.Get(cell.name); {
	case earlier != nil && earlier.session == session:
		cell = earlier
	case earlier != nil:
		// If the earlier stream is the live one, it must not go on with a schedule that no longer changes.
		t.close(earlier.session)
		fallthrough
	default:
		t.cells.Put(cell.name, cell)
		t.byPlatform[cell.platform] = append(t.byPlatform[cell.platform], cell)
		session.cells = append(session.cells, cell)
	}
	fullUpdate.Flags = t.makeFlags(cell.platform)
	t.addUpdate(cell, fullUpdate)
}

func (t *sessionTable) addUpdate(cell *attachedCell, update *agentpb.ScheduleUpdate) {
	response := t.getPending(cell.session)
	response.Updates = append(response.Updates, update)
	cell.update = update
	cell.session.updatedCells = append(cell.session.updatedCells, cell)
}

// getPending returns the session's next response.
func (t *sessionTable) getPending(session *Session) *agentpb.SessionResponse {
	if session.pending == nil {
		session.pending = &agentpb.SessionResponse{}
		t.unsent = append(t.unsent, session)
	}
	return session.pending
}

// sendUpdates passes each pending response to its sink, if that is ready.
func (t *sessionTable) sendUpdates(now int64, shardCellCount int) {
	t.unsent = slices.DeleteFunc(t.unsent, func(session *Session) bool {
		if session.isClosed || !session.sink.IsReady() {
			return session.isClosed
		}
		response := session.pending
		response.LedgerTime, response.ShardCellCount = now, uint32(shardCellCount)
		for _, cell := range session.updatedCells {
			cell.update = nil
		}
		session.pending, session.updatedCells, session.lastSendTime = nil, session.updatedCells[:0], now
		session.sink.Send(response)
		return true
	})
}

func (t *sessionTable) add(session *Session) {
	t.wheel[t.nextBucket] = append(t.wheel[t.nextBucket], session)
	t.nextBucket = (t.nextBucket + 1) % len(t.wheel)
	t.sessionCount++
}

// maintain schedules keepalives, and drops the closed and the stalled sessions, in the buckets that have become due.
func (t *sessionTable) maintain(now int64) {
	for age := range min(now-t.wheelTime, maintenanceInterval) {
		bucket := &t.wheel[(now-age)%maintenanceInterval]
		t.sessionCount -= len(*bucket)
		*bucket = slices.DeleteFunc(*bucket, func(session *Session) bool {
			switch silence := now - session.lastSendTime; {
			case silence >= sendTimeout && !session.sink.IsReady():
				t.close(session)
			case silence >= keepaliveInterval:
				t.getPending(session)
			}
			return session.isClosed
		})
		t.sessionCount += len(*bucket)
	}
	t.wheelTime = now
}

func (t *sessionTable) close(session *Session) {
	if session.isClosed {
		return
	}
	session.isClosed = true
	session.sink.Close()
	for _, cell := range session.cells {
		t.cells.Delete(cell.name)
		t.byPlatform[cell.platform] = slices.DeleteFunc(t.byPlatform[cell.platform], func(other *attachedCell) bool { return other == cell })
	}
	session.cells = nil
}

func (t *sessionTable) closeAll() {
	for _, session := range slices.Concat(t.wheel[:]...) {
		t.close(session)
	}
	clear(t.wheel[:])
	t.sessionCount, t.unsent, t.registered = 0, nil, nil
}
