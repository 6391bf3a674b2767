package consensus

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobalt-orbital/umbra/internal/base/raftlog"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

const testTimeout = 30 * time.Second

// testCluster runs hosts on loopback TCP and real files.
type testCluster struct {
	t      testing.TB
	limits Limits
	// onSnapshot is passed to the machines that start later.
	onSnapshot func()
	mutex      sync.Mutex
	servers    map[string]*testServer
}

type testServer struct {
	name      string
	directory string
	listener  net.Listener
	host      *Host
	group     *Group
	machine   *testMachine
	stop      func()
}

// machineState is the list of applied values.
type machineState struct {
	Applied Position
	Values  []string
}

// testMachine is a state machine whose every change is durable at once.
type testMachine struct {
	mutex      sync.Mutex
	state      machineState
	staged     machineState
	readyTerm  uint64
	lastReadID uint64
	onEntry    atomic.Pointer[func(data []byte)]
	// onSnapshot, if set, runs when a snapshot has been received.
	onSnapshot func()
}

func newTestCluster(t testing.TB, limits Limits, names ...string) *testCluster {
	c := &testCluster{t: t, limits: limits, servers: map[string]*testServer{}}
	for _, name := range names {
		directory := filepath.Join(t.TempDir(), "group")
		require.NoError(t, Bootstrap(vfs.Default, directory, names))
		c.startServer(name, GroupConfig{Directory: directory}, machineState{})
	}
	return c
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}

func (c *testCluster) getServer(name string) *testServer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.servers[name]
}

func (c *testCluster) listServers() (servers []*testServer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, server := range c.servers {
		servers = append(servers, server)
	}
	return servers
}

func (c *testCluster) dial(ctx context.Context, from, to string) (net.Conn, error) {
	server := c.getServer(to)
	if server == nil {
		return nil, fmt.Errorf("server %s is stopped", to)
	}
	conn, err := (&net.Dialer{}).DialContext(ctx, "tcp", server.listener.Addr().String())
	if err == nil {
		_, err = conn.Write([]byte(from[:1]))
	}
	return conn, err
}

// startServer starts a server, whose name must be one letter.
func (c *testCluster) startServer(name string, config GroupConfig, state machineState) *testServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	server := &testServer{name: name, directory: config.Directory, listener: listener, machine: &testMachine{state: state, onSnapshot: c.onSnapshot}}
	server.host = NewHost(HostConfig{
		Name:   name,
		Dial:   func(ctx context.Context, to string) (net.Conn, error) { return c.dial(ctx, name, to) },
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("server", name),
	})
	config.Durable, config.Snapshots, config.Limits = state.Applied, server.machine, c.limits
	server.group, err = server.host.OpenGroup(config)
	require.NoError(c.t, err)

	var workers sync.WaitGroup
	workers.Go(func() { server.machine.run(server.group) })
	workers.Go(func() { server.acceptConnections(&workers) })
	server.stop = sync.OnceFunc(func() {
		c.mutex.Lock()
		delete(c.servers, name)
		c.mutex.Unlock()
		// As in a crash, the connections close without a resignation.
		server.host.cancel()
		require.NoError(c.t, errors.Join(listener.Close(), server.host.Close()))
		workers.Wait()
	})
	c.t.Cleanup(server.stop)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.servers[name] = server
	return server
}

func (s *testServer) acceptConnections(workers *sync.WaitGroup) {
	for {
		conn, err := s.listener.Accept()
		if err != nil {
			return
		}
		workers.Go(func() {
			var name [1]byte
			_, _ = conn.Read(name[:])
			s.host.Accept(string(name[:]), conn)
		})
	}
}

func (c *testCluster) restartServer(server *testServer) *testServer {
	server.stop()
	return c.startServer(server.name, GroupConfig{Directory: server.directory}, server.machine.getState())
}

// waitForLeader returns the ready leader and its term.
func (c *testCluster) waitForLeader() (leader *testServer, term uint64) {
	c.t.Helper()
	waitUntil(c.t, "a leader is ready", func() bool {
		for _, leader = range c.listServers() {
			if term = leader.machine.getReadyTerm(); term != 0 && leader.group.Status().Ready {
				return true
			}
		}
		return false
	})
	return leader, term
}

func (c *testCluster) waitForFollower() *testServer {
	leader, _ := c.waitForLeader()
	servers := c.listServers()
	return servers[slices.IndexFunc(servers, func(server *testServer) bool { return server != leader })]
}

// commitValue proposes value until a leader has applied it.
func (c *testCluster) commitValue(value string) {
	c.t.Helper()
	for {
		leader, term := c.waitForLeader()
		isApplied := func() bool { return slices.Contains(leader.machine.getState().Values, value) }
		if isApplied() {
			return
		}
		if leader.group.Propose(term, []byte(value)) == nil {
			waitUntil(c.t, value+" is applied", func() bool { return isApplied() || leader.machine.getReadyTerm() != term })
		}
	}
}

func (c *testCluster) commitValues(prefix string, count int) (values []string) {
	for i := range count {
		values = append(values, fmt.Sprint(prefix, i))
		c.commitValue(values[i])
	}
	return values
}

// checkValues checks that every server is active and that a linearizable read on it returns expected.
func (c *testCluster) checkValues(expected []string) {
	c.t.Helper()
	for _, server := range c.listServers() {
		readID := server.group.RequestRead()
		waitUntil(c.t, server.name+" is active and has confirmed a read", func() bool {
			return server.machine.getLastReadID() >= readID && server.group.Status().RecoveryState == RecoveryActive
		})
		if values := server.machine.getState().Values; !slices.Equal(values, expected) {
			c.t.Fatalf("server %s has values %q, expected %q", server.name, values, expected)
		}
	}
}

func (m *testMachine) run(group *Group) {
	for {
		select {
		case <-group.ctx.Done():
			return
		case <-group.EventsReady():
		}
		for _, event := range group.TakeEvents() {
			m.handleEvent(group, event)
		}
		group.ReportDurable(m.getState().Applied.Index)
	}
}

func (m *testMachine) handleEvent(group *Group, event Event) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch event.Kind {
	case EventEntry:
		m.state.Applied = event.Position
		if onEntry := m.onEntry.Load(); onEntry != nil && len(event.Data) > 0 {
			(*onEntry)(event.Data)
		} else if len(event.Data) > 0 {
			m.state.Values = append(m.state.Values, string(event.Data))
		}
	case EventLeadership:
		if m.readyTerm = 0; event.Ready {
			m.readyTerm = event.Term
		}
	case EventRead:
		m.lastReadID = event.ReadID
	case EventSnapshot:
		m.state = m.staged
		group.ReportSnapshotInstalled()
	}
}

func (m *testMachine) getState() machineState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return machineState{m.state.Applied, slices.Clip(m.state.Values)}
}

func (m *testMachine) getReadyTerm() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.readyTerm
}

func (m *testMachine) getLastReadID() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.lastReadID
}

type testSnapshot struct {
	*bytes.Buffer
	position Position
}

func (s testSnapshot) Position() Position { return s.position }

func (testSnapshot) Close() error { return nil }

func (m *testMachine) OpenSnapshot() (raftlog.Snapshot, error) {
	state := m.getState()
	snapshot := testSnapshot{&bytes.Buffer{}, state.Applied}
	return snapshot, gob.NewEncoder(snapshot).Encode(state)
}

func (m *testMachine) StageSnapshot(_ Position, source io.Reader) error {
	data, err := io.ReadAll(source)
	if err != nil {
		return err
	}
	if m.onSnapshot != nil {
		m.onSnapshot()
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.staged = machineState{}
	return gob.NewDecoder(bytes.NewReader(data)).Decode(&m.staged)
}
