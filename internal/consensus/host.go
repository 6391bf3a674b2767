package consensus

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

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
	// OnUnknownGroup, if set, is called about once a second while a peer lists this
	// server as a member of a group that is not open here: the server was added
	// to the group, or lost its disk. It should open the group on an empty directory.
	OnUnknownGroup func(GroupID)
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// GroupConfig configures one replica.
type GroupConfig struct {
	ID GroupID
	// Directory holds the log. If it is missing or empty, the replica waits for
	// its peers and receives a snapshot.
	Directory string
	// Durable is the last entry that the state machine holds durably.
	Durable   Position
	Snapshots SnapshotStore
	// ForceRecovery makes this replica the only voter and commits its whole log.
	// Entries that it lacks are lost. Former members that are added again
	// discard their state.
	ForceRecovery bool
}

// Host runs the replicas of one server on a shared transport.
type Host struct{}

// Group is a running replica. Its methods are safe for concurrent use.
type Group struct{}

// Bootstrap writes the log of a new group. Call it once for each of voters, with the same voters.
func Bootstrap(fs vfs.FS, directory string, voters []string) error { return errors.ErrUnsupported }

// NewHost returns a host without groups.
func NewHost(config HostConfig) *Host { return &Host{} }

// Accept serves an authenticated connection until it ends, and closes it.
func (h *Host) Accept(peerName string, conn net.Conn) {}

// OpenGroup starts a replica.
func (h *Host) OpenGroup(config GroupConfig) (*Group, error) { return nil, errors.ErrUnsupported }

// Close closes every group and connection.
func (h *Host) Close() error { return nil }

// Propose appends data to the log if this replica is the ready leader of term. It does not block.
func (g *Group) Propose(term uint64, data []byte) error { return ErrNotLeader }

// EventsReady receives a value when TakeEvents may have something to return.
func (g *Group) EventsReady() <-chan struct{} { return nil }

// TakeEvents returns the pending events, in order.
func (g *Group) TakeEvents() []Event { return nil }

// RequestRead returns an increasing ticket that an EventRead will cover.
func (g *Group) RequestRead() uint64 { return 0 }

// ReportDurable allows compaction up to index.
func (g *Group) ReportDurable(index uint64) {}

// ReportSnapshotInstalled answers an EventSnapshot.
func (g *Group) ReportSnapshotInstalled() {}

// Now returns the time that a majority vouches for.
func (g *Group) Now() time.Time { return time.Time{} }

// Status returns this replica's view of the group.
func (g *Group) Status() Status { return Status{} }

// Leader returns the known leader, or an empty string.
func (g *Group) Leader() string { return "" }

// TransferLeadership hands leadership to target, or to the best voter if target is empty.
func (g *Group) TransferLeadership(ctx context.Context, target string) error { return ErrNotLeader }

// AddLearner adds a non-voting member.
func (g *Group) AddLearner(ctx context.Context, name string) error { return ErrNotLeader }

// PromoteLearner waits until a learner has caught up, and makes it a voter.
func (g *Group) PromoteLearner(ctx context.Context, name string) error { return ErrNotLeader }

// RemoveMember removes a voter or a learner.
func (g *Group) RemoveMember(ctx context.Context, name string) error { return ErrNotLeader }

// CheckRestart returns an error that wraps ErrUnsafe if the group needs the named server for its quorum.
func (g *Group) CheckRestart(name string) error { return ErrUnsafe }

// Close stops the replica and keeps its log.
func (g *Group) Close() error { return nil }

// Delete stops the replica and erases its log.
func (g *Group) Delete() error { return nil }
