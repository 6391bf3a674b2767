package simulation

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/kobalt-orbital/umbra/internal/consensus"
	"github.com/kobalt-orbital/umbra/internal/harness/simulation/world"
)

// logWorkload has each leader propose a numbered series of entries, and each replica
// read. It also transfers leadership and replaces members.
type logWorkload struct {
	*cluster
	// stopIndex is the last committed index when the faults ended.
	stopIndex uint64
}

// logState is the state machine: a hash of every entry, and the last proposal number.
type logState struct{ hash, term, number uint64 }

func (s logState) apply(event consensus.Event) logState {
	s.hash = s.hash*0x100000001b3 + event.Index ^ event.Term<<32
	if len(event.Data) > 0 {
		s.term, s.number = event.Term, binary.LittleEndian.Uint64(event.Data)
	}
	return s
}

type logMachine struct {
	*replica
	workload      *logWorkload
	position      consensus.Position
	state         logState
	proposalCount uint64
}

func newLogWorkload(c *cluster) *logWorkload {
	if c.DrawPercent(30) {
		c.addServer()
	}
	return &logWorkload{cluster: c}
}

func (w *logWorkload) openMachine(r *replica) stateMachine {
	stored := r.server.storage.images[r.group.id]
	m := &logMachine{replica: r, workload: w, position: stored.position}
	m.state, _ = stored.state.(logState)
	r.server.process.Repeat(world.DrawOne(w.World, 20*time.Millisecond, 100*time.Millisecond, time.Second), m.propose)
	r.server.process.Repeat(w.DrawDuration(50*time.Millisecond, time.Second), func() { r.RequestRead() })
	r.server.process.Repeat(w.DrawDuration(50*time.Millisecond, 2*time.Second), func() {
		index := m.position.Index
		r.flushImage(m.takeImage(), func() { r.ReportDurable(index) })
	})
	return m
}

func (m *logMachine) propose() {
	if m.readyTerm == 0 {
		return
	}
	m.Now()
	for range 1 + m.workload.Random.IntN(3) {
		// A refusal still uses up a number, so a later acceptance shows as a hole.
		m.proposalCount++
		_ = m.Propose(m.readyTerm, binary.LittleEndian.AppendUint64(nil, m.proposalCount))
	}
}

func (m *logMachine) run() {
	for _, event := range m.TakeEvents() {
		switch event.Kind {
		case consensus.EventEntry:
			m.applyEntry(event)
		case consensus.EventLeadership:
			m.proposalCount = 0
		case consensus.EventSnapshot:
			m.position, m.state = m.staged.position, m.staged.state.(logState)
			m.flushImage(m.staged, m.ReportSnapshotInstalled)
		}
	}
}

func (m *logMachine) applyEntry(event consensus.Event) {
	previous := m.state
	m.position, m.state = event.Position, previous.apply(event)
	if previous.term != event.Term {
		previous.number = 0
	}
	if len(event.Data) > 0 && m.state.number != previous.number+1 {
		m.workload.Failf("hole: proposal %d of term %d follows proposal %d", m.state.number, event.Term, previous.number)
	}
}

func (m *logMachine) takeImage() image { return image{m.position, m.state} }

func (*logMachine) isBusy() bool { return false }

func (*logMachine) crash(bool) {}

func (w *logWorkload) startLoad() []fault {
	faults := []fault{{name: "leadership transfer", inject: w.transferLeadership}}
	if len(w.servers) > w.voterCount {
		faults = append(faults, fault{name: "membership change", inject: w.changeMembership}, fault{name: "membership change", inject: w.changeMembership})
	}
	return faults
}

func (c *cluster) transferLeadership(time.Duration) func() {
	leader := c.findLeader(world.DrawOne(c.World, c.groups...).id)
	if leader == nil {
		return nil
	}
	target := world.DrawOne(c.World, c.servers...).name
	leader.server.process.Run(func() { _ = leader.TransferLeadership(target) })
	return func() {}
}

// changeMembership takes one step toward replacing a voter by the spare server.
func (w *logWorkload) changeMembership(time.Duration) func() {
	leader := w.findLeader(0)
	if leader == nil {
		return nil
	}
	members := leader.Status().Members
	change, name := consensus.RemoveMember, world.DrawOne(w.World, members...).Name
	for _, server := range w.servers {
		index := slices.IndexFunc(members, func(member consensus.MemberStatus) bool { return member.Name == server.name })
		if index < 0 {
			change, name = consensus.AddLearner, server.name
		} else if members[index].Learner {
			change, name = consensus.PromoteLearner, server.name
		}
	}
	leader.server.process.Run(func() { _, _ = leader.ChangeMembership(change, name, consensus.PingRound{}) })
	return func() {}
}

func (w *logWorkload) stopLoad() { w.stopIndex = w.groups[0].getLastIndex() }

func (w *logWorkload) findUnfinishedWork() string {
	for _, member := range w.findLeader(0).Status().Members {
		machine := w.findServer(member.Name).replicas[0].machine.(*logMachine)
		if machine.position.Index <= w.stopIndex {
			return fmt.Sprintf("%s has applied index %d, expected more than %d", member.Name, machine.position.Index, w.stopIndex)
		}
		if len(machine.reads) > 0 && machine.reads[0].minIndex <= w.stopIndex {
			return fmt.Sprintf("%s has an unanswered read", member.Name)
		}
		var expected logState
		for _, event := range w.groups[0].entries[:machine.position.Index-firstIndex+1] {
			expected = expected.apply(event)
		}
		if machine.state != expected {
			w.Failf("divergence: %s has state %+v at %+v, expected %+v", member.Name, machine.state, machine.position, expected)
		}
	}
	return ""
}
