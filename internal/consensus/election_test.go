package consensus

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// manualGroup runs nodes without time passing unless a test ticks them, and lets the
// test hold back individual messages.
type manualGroup struct {
	t          *testing.T
	names      []string
	fs         vfs.FS
	nodes      map[string]*Node
	now        time.Duration
	startCount uint64
	held       []Message
	// stalledName is the node whose state machine takes no events.
	stalledName string
	// stalledDiskName is the node whose writes do not complete.
	stalledDiskName string
	loadingNames    []string
	assignedNames   []string
	unassignedNames []string
	wallOffsets     map[string]time.Duration

	mayHaveOtherVoters bool
}

func newManualGroup(t *testing.T, names ...string) *manualGroup {
	g := &manualGroup{t: t, names: names, fs: vfs.NewMem(), nodes: map[string]*Node{}, wallOffsets: map[string]time.Duration{}}
	for _, name := range names {
		require.NoError(t, Bootstrap(g.fs, name, names))
		g.startNode(name)
	}
	g.runFor(time.Second, func(Message) bool { return true })
	return g
}

func (g *manualGroup) runFor(duration time.Duration, isAllowed func(Message) bool) {
	for range duration / TickInterval {
		g.tickNodes()
		g.deliverMessages(isAllowed)
	}
}

func (g *manualGroup) tickNodes() {
	g.now += TickInterval
	for _, name := range g.names {
		g.nodes[name].Tick()
	}
}

func (g *manualGroup) startNode(name string) {
	g.startCount++
	node, err := OpenNode(NodeConfig{
		Name: name, FS: g.fs, Directory: name, Seed: g.startCount, Logger: slog.New(slog.DiscardHandler),
		IsLoading: func() bool { return slices.Contains(g.loadingNames, name) },
		GetAssignment: func(uint32) Assignment {
			return Assignment{Servers: slices.Concat(g.assignedNames, g.unassignedNames), Replicas: g.assignedNames, MayHaveOtherVoters: g.mayHaveOtherVoters}
		},
		Clock: func() Instant {
			return Instant{Monotonic: g.now, WallUnixNanoseconds: int64(time.Hour + g.now + g.wallOffsets[name])}
		},
	})
	require.NoError(g.t, err)
	g.nodes[name] = node
}

// deliverMessages runs the nodes until every message left is one that isAllowed holds back.
func (g *manualGroup) deliverMessages(isAllowed func(Message) bool) {
	for {
		for _, name := range g.names {
			node := g.nodes[name]
			for name != g.stalledDiskName && node.HasWrite() {
				write := node.TakeWrite()
				write.Execute()
				node.CompleteWrite(write)
			}
			if name != g.stalledName {
				node.TakeEvents()
			}
			g.held = append(g.held, node.TakeMessages()...)
		}
		index := slices.IndexFunc(g.held, isAllowed)
		if index < 0 {
			return
		}
		message := g.held[index]
		g.held = slices.Delete(g.held, index, index+1)
		g.nodes[message.To].Step(message)
	}
}

// TestVoteOfRestartedReplicaDoesNotCount has c vote for b and restart. The third vote
// must not complete b's majority, since c may have forgotten its own.
func TestVoteOfRestartedReplicaDoesNotCount(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		g := newManualGroup(t, "a", "b", "c", "d", "e")
		if leader := g.nodes["b"].Leader(); leader != "a" {
			t.Fatalf("first leader = %q, expected a", leader)
		}
		for _, name := range []string{"b", "c", "d"} {
			g.nodes[name].ReportPeerDown("a")
		}
		isConnected := func(message Message) bool { return message.To != "a" && message.To != "e" }
		g.deliverMessages(func(message Message) bool {
			return isConnected(message) && (message.To != "d" || message.Raft.GetType() != raftpb.MsgVote)
		})
		if isRestarted {
			g.startNode("c")
		}
		g.deliverMessages(isConnected)

		if isLeader := g.nodes["b"].Leader() == "b"; isLeader == isRestarted {
			t.Errorf("with isRestarted=%v, isLeader = %v, expected %v", isRestarted, isLeader, !isRestarted)
		}
	}
}

// TestLeaderDoesNotSpinOnShrunkenLog withholds the pongs from which a rolled-back replica
// would learn that it must request a new term. Meanwhile it rejects every append.
func TestLeaderDoesNotSpinOnShrunkenLog(t *testing.T) {
	const tickCount, maxAppendCount = 30, 30
	g := newManualGroup(t, "a", "b", "c")
	require.NoError(t, g.fs.RemoveAll("c"))
	require.NoError(t, Bootstrap(g.fs, "c", g.names))
	g.startNode("c")
	require.NoError(t, g.nodes["a"].Propose(g.nodes["a"].Status().Term, []byte("entry")))
	appendCount := 0
	for range tickCount {
		g.tickNodes()
		g.deliverMessages(func(message Message) bool {
			if message.To == "c" && message.Raft.GetType() == raftpb.MsgApp {
				appendCount++
				return appendCount <= maxAppendCount
			}
			return message.To != "c" || !message.Header.GetPong().GetLeading() || g.nodes["c"].peers.getPeer("a").pong == nil
		})
	}
	if appendCount == 0 || appendCount > maxAppendCount {
		t.Errorf("appendCount = %d in %d ticks, expected 1 to %d", appendCount, tickCount, maxAppendCount)
	}
}

func isAwayFromA(message Message) bool { return message.To != "a" && message.From != "a" }

// TestPreVoteBeforeResetIsAnswered has b's pre-vote reach c before c's own connection
// to the leader is reset. No tick follows, so b cannot repeat the pre-vote.
func TestPreVoteBeforeResetIsAnswered(t *testing.T) {
	g := newManualGroup(t, "a", "b", "c")
	for _, step := range []struct{ reporter, expectedLeader string }{{"b", "a"}, {"c", "b"}} {
		g.nodes[step.reporter].ReportPeerDown("a")
		g.deliverMessages(isAwayFromA)
		if leader := g.nodes["c"].Leader(); leader != step.expectedLeader {
			t.Fatalf("after the reset on %s, the leader of c = %q, expected %s", step.reporter, leader, step.expectedLeader)
		}
	}
}

// TestCandidateWithShorterLogLosesItsTurn elects c, whose rank is second, without a tick.
func TestCandidateWithShorterLogLosesItsTurn(t *testing.T) {
	g := newManualGroup(t, "a", "b", "c")
	require.NoError(t, g.nodes["a"].Propose(g.nodes["a"].Status().Term, []byte("entry")))
	g.deliverMessages(func(message Message) bool { return message.To != "b" })
	g.nodes["b"].ReportPeerDown("a")
	g.nodes["c"].ReportPeerDown("a")
	g.deliverMessages(isAwayFromA)
	if leader := g.nodes["b"].Leader(); leader != "c" {
		t.Errorf("leader = %q, expected c", leader)
	}
}

// TestElectionOutlastsSlowSyncs stalls the candidate's disk and then the voter's, each for longer than any vote timeout.
func TestElectionOutlastsSlowSyncs(t *testing.T) {
	g := newManualGroup(t, "a", "b", "c")
	expectedTerm := g.nodes["b"].Status().Term + 1
	g.nodes["b"].ReportPeerDown("a")
	g.nodes["c"].ReportPeerDown("a")
	for _, g.stalledDiskName = range []string{"b", "c", ""} {
		g.runFor(3*time.Second, isAwayFromA)
	}
	if status := g.nodes["b"].Status(); !status.Ready || status.Term != expectedTerm {
		t.Errorf("b has Ready=%v in term %d, expected the ready leader of term %d", status.Ready, status.Term, expectedTerm)
	}
}

// TestSuccessorNeedsNoSnapshotForLaggingPeer elects b while its only voter lacks more entries than RetainedBytes.
func TestSuccessorNeedsNoSnapshotForLaggingPeer(t *testing.T) {
	g := newManualGroup(t, "a", "b", "c")
	successor := g.nodes["b"]
	successor.config.Limits.SegmentBytes, successor.config.Limits.RetainedBytes = 1, 1
	for range 10 {
		require.NoError(t, g.nodes["a"].Propose(g.nodes["a"].Status().Term, []byte("entry")))
		g.runFor(TickInterval, func(message Message) bool { return message.To != "c" })
		successor.ReportDurable(successor.delivered.Index)
	}
	g.runFor(time.Second, isAwayFromA)
	if requests := successor.TakeSnapshotRequests(); len(requests) > 0 || !successor.Status().Ready {
		t.Errorf("b has snapshot requests %q and Ready=%v, expected none and true", requests, successor.Status().Ready)
	}
}

// TestFirstLoadedReplicaLeads restarts a group in which only a, whose log is the longest, can be elected at first.
func TestFirstLoadedReplicaLeads(t *testing.T) {
	g := newManualGroup(t, "a", "b", "c")
	require.NoError(t, g.nodes["a"].Propose(g.nodes["a"].Status().Term, []byte("entry")))
	g.deliverMessages(isAwayFromA)
	g.held, g.loadingNames = nil, g.names
	for _, name := range g.names {
		g.startNode(name)
	}
	g.runFor(time.Second, func(Message) bool { return true })
	if status := g.nodes["a"].Status(); status.Leader != "a" || status.Ready {
		t.Fatalf("while all load, the leader is %q with Ready=%v, expected a and false", status.Leader, status.Ready)
	}
	g.loadingNames = []string{"a", "b"}
	g.runFor(pingInterval+2*TickInterval, func(Message) bool { return true })
	if !g.nodes["c"].Status().Ready {
		t.Errorf("the leader is %q, expected c to be ready", g.nodes["c"].Leader())
	}
	if _, err := g.nodes["c"].CheckRestart("c", PingRound{}); !errors.Is(err, ErrUnsafe) {
		t.Errorf("CheckRestart of the only loaded server returned %v, expected ErrUnsafe", err)
	}
}

// TestCandidateDoesNotWaitForStalledMinority has b win a pre-vote with the help of e, whose disk is
// stalled. The old leader a is down, and c refuses b's shorter log, so only c can be elected.
func TestCandidateDoesNotWaitForStalledMinority(t *testing.T) {
	g := newManualGroup(t, "a", "b", "c", "d", "e")
	require.NoError(t, g.nodes["a"].Propose(g.nodes["a"].Status().Term, []byte("entry")))
	g.deliverMessages(func(message Message) bool { return message.To == "c" })
	g.stalledDiskName = "e"
	for _, name := range []string{"b", "d", "e"} {
		g.nodes[name].ReportPeerDown("a")
	}
	g.deliverMessages(func(message Message) bool { return isAwayFromA(message) && message.To != "c" })
	g.runFor(1500*time.Millisecond, isAwayFromA)
	if status := g.nodes["c"].Status(); !status.Ready {
		t.Errorf("the leader is %q in term %d, expected c to be ready", status.Leader, status.Term)
	}
}
