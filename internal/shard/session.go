package shard

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/schedule"
)

// heartbeatInterval spaces the heartbeats that a busy session passes to the planner, in milliseconds.
const heartbeatInterval = 250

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
	isClosed atomic.Bool
	link     sessionLink
	// The next three fields belong to the Core, and subscription to its publisher.
	term              uint64
	lastHeartbeatTime int64
	awaitedSchedules  bool
	subscription
	// isHeartbeatQueued belongs to the heartbeatQueue.
	isHeartbeatQueued bool

	// mutex guards the names of the cells whose registration has committed. Names are only appended.
	mutex        sync.Mutex
	cellNames    []string
	isRegistered map[string]bool
	// pendingCells holds the registrations that have not committed, by cell. mutex guards it too.
	pendingCells map[string]pendingRegistration
}

type pendingRegistration struct {
	bootID      uint64
	heldDigests []uint64
}

func newSession(sink SessionSink) *Session {
	return &Session{subscription: subscription{sink: sink}, isRegistered: map[string]bool{}, pendingCells: map[string]pendingRegistration{}}
}

func (s *Session) addPendingCells(request *agentpb.SessionRequest) {
	digests := map[string][]uint64{}
	for _, held := range request.HeldRecords {
		digests[held.Cell] = held.Digests
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, registration := range request.Registrations {
		s.pendingCells[registration.Cell] = pendingRegistration{registration.Agent.GetBootId(), digests[registration.Cell]}
	}
}

func (s *Session) getHeldDigests(name string) []uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.pendingCells[name].heldDigests
}

func (s *Session) removePendingCell(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.pendingCells, name)
}

// listLiveCells returns the cells for which the session's requests are heartbeats: those registered in it, and
// those whose registration is pending, if it only repeats the process that the ledger names.
func (s *Session) listLiveCells(state *ledger.State) []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	names := slices.Clip(s.cellNames)
	for name, pending := range s.pendingCells {
		if cell := state.Cell(name); cell != nil && cell.Record.Agent != nil && cell.Record.Agent.BootId == pending.bootID {
			names = append(names, name)
		}
	}
	slices.Sort(names[len(s.cellNames):])
	return names
}

func (s *Session) addCell(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cellNames, s.isRegistered[name] = append(s.cellNames, name), true
}

func (s *Session) listCells() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.cellNames
}

// findForeignReport returns a report for a cell that is not registered in the session, or nil.
func (s *Session) findForeignReport(reports []*agentpb.NumberedReport) *agentpb.NumberedReport {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, numbered := range reports {
		if !s.isRegistered[numbered.Report.GetCell()] {
			return numbered
		}
	}
	return nil
}

// OpenSession starts an agent's session. On a replica that is not the leader, the next Step closes sink.
func (c *Core) OpenSession(sink SessionSink) *Session {
	session := newSession(sink)
	c.addSession(session)
	return session
}

func (c *Core) addSession(session *Session) {
	if !c.isLeader() {
		c.CloseSession(session)
		return
	}
	session.term = c.leadership.Term
	now := c.getTime()
	c.addPublisherJob(0, func(p *publisher) { p.addSession(session, now) })
}

// CloseSession ends a session whose stream has ended.
func (c *Core) CloseSession(session *Session) {
	session.isClosed.Store(true)
	c.addPublisherJob(0, func(p *publisher) { p.closeSession(session) })
}

// RefuseRegistration tells the agent that it may not register the cell.
func (c *Core) RefuseRegistration(session *Session, refusal *agentpb.RegistrationRefusal) {
	session.removePendingCell(refusal.Cell)
	c.addPublisherJob(0, func(p *publisher) {
		response := p.getPending(session)
		response.Refusals = append(response.Refusals, refusal)
	})
}

// HandleSessionRequest takes an agent's request. The caller has checked that
// the agent may act for each cell that it registers. A report counts only if
// its cell is registered in this session.
func (c *Core) HandleSessionRequest(session *Session, request *agentpb.SessionRequest) {
	session.link.observeRequest(c.getTime(), request)
	c.prepareSessionRequest(session, request)()
}

// prepareSessionRequest is the part of HandleSessionRequest that may run on any goroutine. It returns the rest.
func (c *Core) prepareSessionRequest(session *Session, request *agentpb.SessionRequest) (handle func()) {
	foreignReport := session.findForeignReport(request.Reports)
	var calls []*call
	if len(request.Registrations) > 0 {
		session.addPendingCells(request)
		calls = append(calls, c.newRegistrationCall(session, request.Registrations))
	}
	if len(request.Reports) > 0 && foreignReport == nil {
		calls = append(calls, c.newReportCall(session, request.Reports))
	}
	return func() {
		if !c.isOpen(session) {
			return
		}
		if foreignReport != nil {
			c.logger.Warn("closed a session that reported for a cell that it had not registered", "cell", foreignReport.Report.GetCell())
			c.CloseSession(session)
			return
		}
		c.recordHeartbeat(session)
		for _, call := range calls {
			c.enqueueCall(call)
		}
	}
}

func (c *Core) recordHeartbeat(session *Session) {
	now := c.getTime()
	status := session.link.getStatus(now)
	if c.isOpen(session) && (now-session.lastHeartbeatTime >= heartbeatInterval || status.AwaitsSchedule != session.awaitedSchedules) {
		session.lastHeartbeatTime, session.awaitedSchedules = now, status.AwaitsSchedule
		for _, name := range session.listLiveCells(c.state) {
			c.planner.RecordLinkStatus(now, name, status)
		}
	}
}

// isOpen compares terms because the publisher closes the sessions of an earlier one only a little later.
func (c *Core) isOpen(session *Session) bool {
	return session.term == c.leadership.Term && !session.isClosed.Load()
}

func (c *Core) newRegistrationCall(session *Session, registrations []*ledgerpb.Registration) *call {
	commands := make([]*ledgerpb.Command, len(registrations))
	for index, registration := range registrations {
		commands[index] = &ledgerpb.Command{Kind: &ledgerpb.Command_Register{Register: registration}}
	}
	call := newCall(commands, nil, func(results []*ledgerpb.Result, _ error) {
		for index, result := range results {
			if result.Refusal != ledgerpb.Refusal_REFUSAL_NONE {
				c.RefuseRegistration(session, &agentpb.RegistrationRefusal{
					Cell: registrations[index].Cell, Message: result.Message, IsDuplicate: result.Refusal == ledgerpb.Refusal_REFUSAL_CONFLICT,
					IsUnconfirmed: result.Refusal == ledgerpb.Refusal_REFUSAL_UNCONFIRMED_AGENT,
				})
			}
		}
	})
	call.session = session
	return call
}

func (c *Core) newReportCall(session *Session, reports []*agentpb.NumberedReport) *call {
	messages := make([]struct {
		command ledgerpb.Command
		kind    ledgerpb.Command_Report
	}, len(reports))
	commands := make([]*ledgerpb.Command, len(reports))
	for index, numbered := range reports {
		m := &messages[index]
		m.command.Kind = &m.kind
		m.kind.Report = numbered.Report
		commands[index] = &m.command
	}
	return newCall(commands, nil, func(results []*ledgerpb.Result, err error) {
		if err == nil {
			c.addPublisherJob(len(reports), func(p *publisher) { p.answerReports(session, reports, results) })
		}
	})
}

// captureSchedules copies the schedules of the cells that registered in the open
// stage, which is about to close. Each session gets its copy when the stage is
// released, and the changes of later stages after that.
func (c *Core) captureSchedules() {
	if len(c.pipeline.registered) == 0 {
		return
	}
	type capture struct {
		cell   *attachedCell
		update *agentpb.ScheduleUpdate
	}
	var captures []*capture
	for _, cell := range c.pipeline.registered {
		captured := &capture{cell: cell}
		captures = append(captures, captured)
		// No command that retires a cell runs between a registration and the end of its Step.
		ledgerCell := c.state.Cell(cell.name)
		cell.name, cell.platform = ledgerCell.Name, ledgerCell.Record.Platform
		if c.isOpen(cell.session) {
			c.cellSessions[cell.name] = cell.session
		}
		c.pipeline.openEffects = append(c.pipeline.openEffects, func(err error) {
			if err == nil {
				c.addPublisherJob(1, func(p *publisher) { p.attachCell(cell, captured.update) })
			}
		})
	}
	ledgerID := c.state.GetLedgerID()
	var lostIDs []*agentpb.LostIDs
	for lost := range c.state.ListLostIDs() {
		lostIDs = append(lostIDs, &agentpb.LostIDs{First: lost.First, Last: lost.Last, KeptUntil: lost.KeptUntil})
	}
	runInParallel(c.runInBackground, captures, func(captured *capture) {
		cell := captured.cell
		captured.update = schedule.MakeFullUpdate(c.state.Cell(cell.name), c.state.Sequence(), cell.session.getHeldDigests(cell.name)...)
		captured.update.LostIds, captured.update.LedgerId = lostIDs, ledgerID
	})
	c.pipeline.registered = nil
}
