package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const unknownGroupInterval = time.Second

// HostConfig configures a Host.
type HostConfig struct {
	// Name is this server's name, which is its identity in every group.
	Name string
	// Dial opens an authenticated connection that the named server passes to its Host.Accept.
	Dial func(ctx context.Context, serverName string) (net.Conn, error)
	// FS holds the logs. The default is vfs.Default.
	FS vfs.FS
	// WallClock returns the untrusted wall time. The default is time.Now.
	WallClock func() time.Time
	// IsLoading, if set, reports whether the server still loads its state machines. Its replicas vote and
	// append meanwhile, and pass on a leadership, so a group is ready as soon as any one server has loaded.
	IsLoading func() bool
	// GetAssignment, if set, tells a restarted sole voter which servers to ask whether it still is one, and a member which to tell.
	GetAssignment func(group uint32) Assignment
	// OnUnknownGroup, if set, is called about once a second while a peer lists this
	// server as a member of a group that is not open here: the server was added
	// to the group, or lost its disk. It should open the group on an empty directory.
	OnUnknownGroup func(GroupID)
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Host runs the replicas of one server on a shared transport.
type Host struct {
	config    HostConfig
	startedAt time.Time
	ctx       context.Context
	cancel    context.CancelFunc
	workers   sync.WaitGroup

	// openMutex serializes OpenGroup and Close, which are slow, without delaying messages.
	openMutex sync.Mutex

	mutex           sync.RWMutex
	groups          map[GroupID]*Group
	links           map[linkKey]*link
	unknownGroupsAt map[GroupID]time.Time
}

// NewHost returns a host without groups.
func NewHost(config HostConfig) *Host {
	if config.FS == nil {
		config.FS = vfs.Default
	}
	if config.WallClock == nil {
		config.WallClock = time.Now
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	h := &Host{
		config:          config,
		startedAt:       time.Now(),
		groups:          map[GroupID]*Group{},
		links:           map[linkKey]*link{},
		unknownGroupsAt: map[GroupID]time.Time{},
	}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	return h
}

// readClock repeats a reading during which the thread was descheduled, since that would look like a step of the wall clock.
func (h *Host) readClock() Instant {
	for {
		now := Instant{Monotonic: time.Since(h.startedAt), WallUnixNanoseconds: h.config.WallClock().UnixNano()}
		if time.Since(h.startedAt)-now.Monotonic <= TickInterval {
			return now
		}
	}
}

// OpenGroup starts a replica.
func (h *Host) OpenGroup(config GroupConfig) (*Group, error) {
	h.openMutex.Lock()
	defer h.openMutex.Unlock()
	if h.ctx.Err() != nil {
		return nil, ErrClosed
	}
	if h.getGroup(config.ID) != nil {
		return nil, fmt.Errorf("open group %d: %w", config.ID, ErrAlreadyExists)
	}
	group, err := openGroup(h, config)
	if err != nil {
		return nil, fmt.Errorf("open group %d: %w", config.ID, err)
	}
	h.mutex.Lock()
	h.groups[config.ID] = group
	h.mutex.Unlock()
	group.workers.Go(group.runTicker)
	group.workers.Go(group.runWriter)
	group.workers.Go(group.runSegmentRemover)
	return group, nil
}

func (h *Host) getGroup(id GroupID) *Group {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.groups[id]
}

func (h *Host) listGroups() []*Group {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return slices.Collect(maps.Values(h.groups))
}

func (h *Host) removeGroup(id GroupID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.groups, id)
}

// deliverMessage passes a received message to its group.
func (h *Host) deliverMessage(message Message) {
	id := GroupID(message.Header.GetGroup())
	if group := h.getGroup(id); group != nil {
		group.updateNode(func(node *Node) { node.Step(message) })
		return
	}
	if h.config.OnUnknownGroup == nil || !isMember(message.Header.GetPing().GetMembership(), h.config.Name) {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if time.Since(h.unknownGroupsAt[id]) >= unknownGroupInterval {
		h.unknownGroupsAt[id] = time.Now()
		go h.config.OnUnknownGroup(id)
	}
}

func (h *Host) reportPeerDown(name string) {
	for _, group := range h.listGroups() {
		group.updateNode(func(node *Node) { node.ReportPeerDown(name) })
	}
}

// Close closes every group and connection.
func (h *Host) Close() error {
	h.openMutex.Lock()
	defer h.openMutex.Unlock()
	var err error
	for _, group := range h.listGroups() {
		err = errors.Join(err, group.Close())
	}
	h.cancel()
	h.workers.Wait()
	return err
}
