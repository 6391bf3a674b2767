package simulation

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/harness/simulation/world"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard"
	"github.com/kobalt-orbital/umbra/internal/store"
)

// maxConsecutiveSteps bounds the steps at one instant; more means that the core spins.
const maxConsecutiveSteps = 200

// shardMachine runs the production shard.Core on a simulated replica.
type shardMachine struct {
	*replica
	fleet *fleetWorkload
	core  *shard.Core
	store *shardStore
	// hasInput is set by whatever calls the core between two steps.
	hasInput bool
	wakeAt   time.Duration
	sinks    []*sessionSink
	// Until slowUntil, a step takes stepDuration. busyUntil is the end of the last one.
	stepDuration, slowUntil, busyUntil time.Duration
}

// violationWriter turns whatever the core logs as an error into a violation.
type violationWriter struct{ machine *shardMachine }

func (w violationWriter) Write(line []byte) (int, error) {
	w.machine.fleet.Failf("%s logged an error: %s", w.machine.name, line)
	return len(line), nil
}

func (w *fleetWorkload) openMachine(r *replica) stateMachine {
	m := &shardMachine{replica: r, fleet: w, store: &shardStore{replica: r}}
	m.store.adoptImage(r.server.storage.images[r.group.id])
	var err error
	m.core, err = shard.NewCore(m.store, newTimelessLogger(violationWriter{m}, slog.LevelError))
	if err != nil {
		panic(err)
	}
	m.core.SetLog(r)
	r.server.process.Repeat(w.DrawDuration(100*time.Millisecond, time.Second), m.store.write)
	r.server.process.Repeat(w.DrawDuration(200*time.Millisecond, 5*time.Second), m.store.flush)
	return m
}

func getMachine(s *server, checker *ledgerChecker) *shardMachine {
	return s.replicas[checker.id].machine.(*shardMachine)
}

// run steps the core if it has an input or a due timer, which is noticed within a tick.
func (m *shardMachine) run() {
	if !m.hasInput && !m.HasEvents() && m.fleet.Now() < m.wakeAt || m.isBusy() {
		return
	}
	m.hasInput = false
	for range maxConsecutiveSteps {
		if err := m.core.Step(); err != nil {
			panic(fmt.Sprintf("%s stopped: %v", m.name, err))
		}
		if m.fleet.Now() < m.slowUntil {
			m.busyUntil, m.hasInput = m.fleet.Now()+m.stepDuration, true
			return
		}
		if wakeTime := m.core.NextWakeTime(); wakeTime != 0 {
			m.wakeAt = m.fleet.Now() + min(time.UnixMilli(wakeTime).Sub(m.Node.Now()), 100*time.Millisecond)
			return
		}
	}
	panic(fmt.Sprintf("%s still has work after %d steps at one instant", m.name, maxConsecutiveSteps))
}

func (m *shardMachine) isBusy() bool { return m.fleet.Now() < m.busyUntil }

func (m *shardMachine) takeImage() image { return m.store.takeImage() }

func (m *shardMachine) crash(isPowerLost bool) {
	for _, sink := range m.sinks {
		if !isPowerLost {
			sink.Send(&agentpb.SessionResponse{Redirect: &agentpb.Redirect{}})
		}
	}
}

// sendToMachine runs action on the shard's core in whatever process target has when the packet arrives.
func (w *fleetWorkload) sendToMachine(from string, target *server, checker *ledgerChecker, action func(*shardMachine)) {
	w.network.SendPacket(from, target.name, func() {
		target.process.Run(func() {
			machine := getMachine(target, checker)
			machine.hasInput = true
			action(machine)
		})
	})
}

// callServer makes one attempt at a command. reply receives its result, or nil if the
// attempt may be repeated, and the leader that the server knows.
func (w *fleetWorkload) callServer(from string, target *server, checker *ledgerChecker, command *ledgerpb.Command, reply func(*ledgerpb.Result, string)) {
	commands := []*ledgerpb.Command{proto.CloneOf(command)}
	w.sendToMachine(from, target, checker, func(m *shardMachine) {
		// As in production, the lookup precedes the submission, and may be outdated by then.
		var lookup *store.Lookup
		if w.DrawPercent(70) {
			lookup, _ = shard.LookUpCommands(m.store, commands)
		}
		target.process.Schedule(world.DrawOne(w.World, 0, 0, 0, 300*time.Millisecond), func() {
			m.hasInput = true
			m.core.Submit(commands, lookup, func(results []*ledgerpb.Result, err error) {
				var result *ledgerpb.Result
				if err == nil && results[0].Refusal != ledgerpb.Refusal_REFUSAL_EXHAUSTED {
					result = results[0]
				}
				leader := m.Leader()
				w.network.SendPacket(target.name, from, func() { reply(result, leader) })
			})
		})
	})
}

// queryResult is what a read of a shard returns.
type queryResult struct {
	// tasks holds the task or the pointer of each request, or nil.
	tasks []*ledgerpb.Task
	fence *ledgerpb.Setting
}

func (r queryResult) getFence() uint64 {
	version, _ := binary.Uvarint(r.fence.GetValue())
	return version
}

// readServer makes one attempt at a read. As in production, what is not live comes from the store.
func (w *fleetWorkload) readServer(target *server, checker *ledgerChecker, requests []*request, reply func(queryResult)) {
	w.sendToMachine(clientHost, target, checker, func(m *shardMachine) {
		var result queryResult
		m.core.Read(func(state *ledger.State, _ int64) {
			result.fence = state.Setting(ledger.SlotFenceKey)
			for _, r := range requests {
				result.tasks = append(result.tasks, state.FindTask(r.key.Tenant, r.key.RequestId))
			}
		}, func(err error) {
			if err != nil {
				return
			}
			for index, r := range requests {
				if result.tasks[index] == nil {
					result.tasks[index] = findLastRecord(m.store.transactions, r.key.RequestId)
				}
				if task := result.tasks[index]; task != nil {
					checker.checkCommitted("a read", task)
				}
			}
			w.network.SendPacket(target.name, clientHost, func() { reply(result) })
		})
	})
}

// sessionSink is the server's end of an agent's session. It implements shard.SessionSink.
type sessionSink struct {
	machine *shardMachine
	session *shard.Session
	stream  *world.Stream
	deliver func(*agentpb.SessionResponse)
	// busyUntil imitates flow control, under which updates coalesce.
	busyUntil time.Duration
}

func (s *sessionSink) IsReady() bool { return s.machine.fleet.Now() >= s.busyUntil }

func (s *sessionSink) Send(response *agentpb.SessionResponse) {
	if w := s.machine.fleet; w.DrawPercent(10) {
		s.busyUntil = w.Now() + w.DrawDuration(0, 300*time.Millisecond)
	}
	s.stream.SendBytes(response.SizeVT(), func() { s.deliver(response) })
}

func (s *sessionSink) Close() {
	m, redirect := s.machine, &agentpb.Redirect{}
	m.sinks = slices.DeleteFunc(m.sinks, func(sink *sessionSink) bool { return sink == s })
	if m.Leader() != m.server.name {
		redirect.Address = m.Leader()
	}
	s.Send(&agentpb.SessionResponse{Redirect: redirect})
}

// connectSessionThrough opens a stream from a cell to target, whose messages the server relay copies unless it is nil.
func (w *fleetWorkload) connectSessionThrough(relay *server, c *cell, target *server, deliver func(*agentpb.SessionResponse)) (send func(*agentpb.SessionRequest), closeStream func()) {
	if relay == nil {
		return w.connectSession(c.name, c, target, deliver)
	}
	upstream, downstream := w.network.Connect(c.name, relay.name)
	process := relay.process
	sendToTarget, closeTarget := w.connectSession(relay.name, c, target, func(response *agentpb.SessionResponse) {
		process.Run(func() { downstream.Send(func() { deliver(response) }) })
	})
	send = func(request *agentpb.SessionRequest) {
		upstream.Send(func() { process.Run(func() { sendToTarget(request) }) })
	}
	return send, func() { upstream.Send(func() { process.Run(closeTarget) }) }
}

// connectSession opens a stream of a cell, from the host source to the process that target has now.
func (w *fleetWorkload) connectSession(source string, c *cell, target *server, deliver func(*agentpb.SessionResponse)) (send func(*agentpb.SessionRequest), closeStream func()) {
	upstream, downstream := w.network.Connect(source, target.name)
	sink, process := &sessionSink{stream: downstream, deliver: deliver}, target.process
	if !process.IsAlive() {
		sink.stream.Send(func() { deliver(&agentpb.SessionResponse{Redirect: &agentpb.Redirect{}}) })
		return func(*agentpb.SessionRequest) {}, func() {}
	}
	m := getMachine(target, c.shard)
	sendAction := func(action func()) {
		upstream.Send(func() {
			process.Run(func() {
				m.hasInput = true
				action()
			})
		})
	}
	sendAction(func() {
		sink.machine, m.sinks = m, append(m.sinks, sink)
		sink.session = m.core.OpenSession(sink)
	})
	send = func(request *agentpb.SessionRequest) {
		sendAction(func() { m.core.HandleSessionRequest(sink.session, request) })
	}
	return send, func() { sendAction(func() { m.core.CloseSession(sink.session) }) }
}

// findLaggingReplica compares every replica's ledger with the committed history.
func (w *fleetWorkload) findLaggingReplica(checker *ledgerChecker) string {
	for _, server := range w.servers {
		core := getMachine(server, checker).core
		state := core.State()
		// A deposed leader may have as many transactions of its own as its successor has committed.
		if count := core.Stats().UncommittedTransactions; count > 0 {
			return fmt.Sprintf("%s has %d uncommitted transactions", server.name, count)
		}
		if state.Sequence() != checker.sequence {
			return fmt.Sprintf("%s is at transaction %d, expected %d", server.name, state.Sequence(), checker.sequence)
		}
		if state.TaskCount() != len(checker.liveTasks) {
			w.Failf("divergence: %s has %d live tasks, expected %d", server.name, state.TaskCount(), len(checker.liveTasks))
		}
		for cell := range state.Cells("") {
			if expected := checker.cells[cell.Record.Name]; !proto.Equal(cell.Record, expected) {
				w.Failf("divergence: %s has cell {%v}, expected {%v}", server.name, cell.Record, expected)
			}
		}
	}
	return ""
}
