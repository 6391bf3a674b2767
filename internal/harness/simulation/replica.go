package simulation

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/kobalt-orbital/umbra/internal/consensus"
)

// maxClockError is how far a ready leader's time may be from the true time.
const maxClockError = 2 * time.Second

// stateMachine is a workload's part of one replica.
type stateMachine interface {
	// run handles the replica's events, and any work that is due.
	run()
	// isBusy reports whether run must wait for earlier work.
	isBusy() bool
	// takeImage returns the applied state, for a snapshot.
	takeImage() image
	// crash tells the machine that its process has died.
	crash(isPowerLost bool)
}

// group is what has been observed of one Raft group, on any replica.
type group struct {
	cluster *cluster
	id      consensus.GroupID
	// entries holds every delivered entry; entries[i] has index i+firstIndex.
	entries []consensus.Event
	leaders map[uint64]string
	// onEntry, if set, receives the data of each entry when it is first delivered.
	onEntry func(data []byte)
}

const firstIndex = 2

func (g *group) getDirectory() string { return fmt.Sprint("/group-", g.id) }

func (g *group) getLastIndex() uint64 { return firstIndex + uint64(len(g.entries)) - 1 }

// replica is a consensus.Node with a simulated host around it. It checks the
// contract of consensus on every event that the state machine takes.
type replica struct {
	*consensus.Node
	name    string
	server  *server
	group   *group
	machine stateMachine
	write   *consensus.Write // in flight
	// staged is the last snapshot received.
	staged    image
	flushedAt time.Duration

	appliedIndex uint64
	readyTerm    uint64
	reads        []pendingRead
	// isAbandoned is set until a snapshot replaces the server's abandoned history.
	isAbandoned bool
}

// pendingRead must observe minIndex, which had been delivered somewhere when it began.
type pendingRead struct{ readID, minIndex uint64 }

func openReplica(s *server, g *group) (*replica, error) {
	c, durable := s.cluster, s.storage.images[g.id].position
	r := &replica{name: fmt.Sprint(s.name, "/", g.id), server: s, group: g, appliedIndex: max(durable.Index, firstIndex-1), isAbandoned: s.hasAbandonedHistory}
	startedAt := c.Now()
	var err error
	r.Node, err = consensus.OpenNode(consensus.NodeConfig{
		Name:          s.name,
		Group:         g.id,
		FS:            s.storage.disk,
		Directory:     g.getDirectory(),
		Durable:       durable,
		ForceRecovery: s.isRecoveryForced,
		Limits:        c.limits,
		Seed:          c.Random.Uint64(),
		Logger:        c.newLogger(r.name),
		Clock: func() consensus.Instant {
			return consensus.Instant{Monotonic: c.Now() - startedAt, WallUnixNanoseconds: epochUnixNanoseconds + int64(c.Now()+s.clockOffset)}
		},
	})
	return r, err
}

type traceWriter struct {
	cluster *cluster
	prefix  string
}

func (w traceWriter) Write(line []byte) (int, error) {
	w.cluster.Logf("%s: %s", w.prefix, bytes.TrimSpace(line))
	return len(line), nil
}

func (c *cluster) newLogger(prefix string) *slog.Logger {
	if !c.IsTracing() {
		return slog.New(slog.DiscardHandler)
	}
	return newTimelessLogger(traceWriter{c, prefix}, slog.LevelInfo)
}

// newTimelessLogger returns a logger that omits the real time, which would not replay.
func newTimelessLogger(destination io.Writer, level slog.Level) *slog.Logger {
	dropRealTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(destination, &slog.HandlerOptions{Level: level, ReplaceAttr: dropRealTime}))
}

// dispatchOutput plays the part of consensus.Group.
func (r *replica) dispatchOutput() {
	for r.machine.run(); r.HasEvents() && !r.machine.isBusy(); {
		r.machine.run()
	}
	for _, name := range r.TakeSnapshotRequests() {
		r.sendSnapshot(name)
	}
	if r.write == nil {
		r.write = r.TakeWrite()
		if r.write != nil {
			r.server.process.Schedule(r.server.drawSyncDelay(), r.completeWrite)
		}
	}
	for _, message := range r.TakeMessages() {
		r.sendToPeer(message.To, func(peer *replica) { peer.Step(message) })
	}
}

func (r *replica) completeWrite() {
	write := r.write
	r.write = nil
	write.Execute()
	r.CompleteWrite(write)
	_ = write.RemoveObsoleteSegments() // The next compaction repeats a failed removal.
}

// sendToPeer runs action on the replica that the named server has when the packet arrives.
func (r *replica) sendToPeer(name string, action func(peer *replica)) {
	c := r.server.cluster
	target := c.findServer(name)
	c.network.SendPacket(r.server.name, name, func() {
		target.process.Run(func() { action(target.replicas[r.group.id]) })
	})
}

func (r *replica) sendSnapshot(to string) {
	c, snapshot, isDelivered := r.server.cluster, r.machine.takeImage(), false
	if message, err := r.BeginSnapshot(to, snapshot.position); err == nil {
		r.sendToPeer(to, func(peer *replica) {
			if peer.AcceptsSnapshot(message) {
				peer.staged, isDelivered = snapshot, true
				peer.Step(message)
			}
		})
	}
	r.server.process.Schedule(3*c.network.Latency+c.DrawDuration(0, 200*time.Millisecond), func() { r.FinishSnapshot(to, isDelivered) })
}

// RequestRead notes what the read must observe.
func (r *replica) RequestRead() uint64 {
	read := pendingRead{minIndex: r.group.getLastIndex()}
	read.readID = r.Node.RequestRead()
	r.reads = append(r.reads, read)
	return read.readID
}

// Now checks that a ready leader's time is right, whatever its wall clock shows.
func (r *replica) Now() time.Time {
	now, c := r.Node.Now(), r.server.cluster
	if clockError := now.Sub(c.getTrueTime()); r.readyTerm != 0 && !c.mayTimeBeWrong() && clockError.Abs() > maxClockError {
		c.Failf("clock: the ready leader %s has a time that is wrong by %v", r.name, clockError)
	}
	return now
}

// TakeEvents checks each event.
func (r *replica) TakeEvents() []consensus.Event {
	events := r.Node.TakeEvents()
	for _, event := range events {
		switch event.Kind {
		case consensus.EventEntry:
			if !r.isAbandoned {
				r.checkEntry(event)
			}
		case consensus.EventLeadership:
			r.checkLeadership(event)
		case consensus.EventRead:
			r.checkRead(event.ReadID)
		case consensus.EventSnapshot:
			r.server.cluster.counters["snapshots installed"]++
			r.isAbandoned = false
			r.appliedIndex = event.Index
			if r.staged.position != event.Position {
				r.server.cluster.Failf("snapshot: %s must install %+v but has staged %+v", r.name, event.Position, r.staged.position)
			}
		}
	}
	return events
}

func (r *replica) checkEntry(event consensus.Event) {
	c, g := r.server.cluster, r.group
	r.appliedIndex++
	if event.Index != r.appliedIndex {
		c.Failf("order: %s delivered index %d, expected %d", r.name, event.Index, r.appliedIndex)
		return
	}
	if event.Index > g.getLastIndex() {
		g.entries = append(g.entries, event)
		c.counters["entries committed"]++
		c.Mix(xxhash.Sum64(event.Data))
		if g.onEntry != nil && len(event.Data) > 0 {
			g.onEntry(event.Data)
		}
	}
	if first := g.entries[event.Index-firstIndex]; first.Term != event.Term || !bytes.Equal(first.Data, event.Data) {
		c.Failf("agreement: %s delivered %+v, but that index was committed in term %d", r.name, event.Position, first.Term)
	}
}

func (r *replica) checkLeadership(event consensus.Event) {
	c, g := r.server.cluster, r.group
	if known := g.leaders[event.Term]; event.Leader != "" && known != "" && known != event.Leader {
		c.Failf("election: term %d of group %d has the leaders %s and %s", event.Term, g.id, known, event.Leader)
	} else if event.Leader != "" {
		g.leaders[event.Term] = event.Leader
	}
	r.readyTerm = 0
	if event.Ready {
		r.readyTerm = event.Term
		c.counters["leaders ready"]++
		if g.entries[r.appliedIndex-firstIndex].Term != event.Term {
			c.Failf("readiness: %s is ready in term %d before delivering an entry of that term", r.name, event.Term)
		}
	}
}

func (r *replica) checkRead(readID uint64) {
	for ; len(r.reads) > 0 && r.reads[0].readID <= readID; r.reads = r.reads[1:] {
		r.server.cluster.counters["reads confirmed"]++
		if r.appliedIndex < r.reads[0].minIndex {
			r.server.cluster.Failf("stale read: %s confirmed a read at index %d, expected at least %d", r.name, r.appliedIndex, r.reads[0].minIndex)
		}
	}
}

// flushImage stores an image after the delay of a sync, and then calls onDurable.
// Flushes complete in order, and the process may crash between one and its report.
func (r *replica) flushImage(flushed image, onDurable func()) {
	c, isAbandoned := r.server.cluster, r.isAbandoned
	r.flushedAt = max(r.flushedAt, c.Now()+r.server.drawSyncDelay())
	r.server.process.Schedule(r.flushedAt-c.Now(), func() {
		r.server.storage.images[r.group.id], r.server.hasAbandonedHistory = flushed, isAbandoned
		r.server.process.Schedule(c.syncLatency, onDurable)
	})
}
