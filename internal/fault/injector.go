// Package fault injects network, clock and disk faults into a running process
// without root. A process that is started with a fault socket creates an
// [Injector] and routes its connections, wall clock and disk writes through it;
// a [Controller] in another process then sets the faults.
//
// Every method of a nil *Injector passes through, so production code calls them
// unconditionally and a process without the flag pays nothing.
package fault

import (
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// State is the set of faults in force in one process. The zero value has none.
type State struct {
	// BlockInbound and BlockOutbound stall the wrapped connections in that direction.
	BlockInbound  bool `json:"block_inbound,omitempty"`
	BlockOutbound bool `json:"block_outbound,omitempty"`
	// ReachableHost is a remote IP address that the two fields above do not
	// affect. It lets a client talk to a server that is cut off from its peers.
	ReachableHost string `json:"reachable_host,omitempty"`
	// ClockOffset is added to the wall clock.
	ClockOffset time.Duration `json:"clock_offset,omitempty"`
	// SyncDelay delays each disk sync, or until the state changes. A long delay is a stalled disk.
	SyncDelay time.Duration `json:"sync_delay,omitempty"`
	// DiskFull makes disk writes fail with ENOSPC.
	DiskFull bool `json:"disk_full,omitempty"`
	// CorruptTransfers damages the data on the connections of WrapTransfer.
	CorruptTransfers bool `json:"corrupt_transfers,omitempty"`
}

// stateVersion is an immutable State whose channel closes when it is replaced.
type stateVersion struct {
	State
	replaced chan struct{}
}

// Injector applies the faults of one process. It is safe for concurrent use.
type Injector struct {
	current  atomic.Pointer[stateVersion]
	listener net.Listener
	// name and linkSocketPath are empty without a control socket.
	name, linkSocketPath string
	// bulkWriteCount counts the writes of chunks while State.CorruptTransfers is set.
	bulkWriteCount atomic.Int64

	mutex       sync.Mutex
	breakpoints map[Point][]*breakpoint
}

// NewInjector returns an injector without a control socket, for tests in one process.
func NewInjector() *Injector {
	injector := &Injector{breakpoints: map[Point][]*breakpoint{}}
	injector.current.Store(&stateVersion{replaced: make(chan struct{})})
	return injector
}

// SetState replaces the faults in force. The injector must not be nil.
func (i *Injector) SetState(state State) {
	close(i.current.Swap(&stateVersion{State: state, replaced: make(chan struct{})}).replaced)
}

// Now returns the wall time plus State.ClockOffset. A step of a real wall clock
// leaves the monotonic clock alone, so measure intervals with time.Now instead.
func (i *Injector) Now() time.Time {
	if i == nil {
		return time.Now()
	}
	return time.Now().Round(0).Add(i.current.Load().ClockOffset)
}

// CheckWrite returns an error that wraps syscall.ENOSPC while State.DiskFull is set. Call it before a disk write.
func (i *Injector) CheckWrite() error {
	if i != nil && i.current.Load().DiskFull {
		return fmt.Errorf("injected fault: %w", syscall.ENOSPC)
	}
	return nil
}

// DelaySync blocks for State.SyncDelay. Call it before a disk sync.
func (i *Injector) DelaySync() {
	if i == nil {
		return
	}
	start := time.Now()
	for version := i.current.Load(); time.Since(start) < version.SyncDelay; version = i.current.Load() {
		select {
		case <-version.replaced:
		case <-time.After(version.SyncDelay - time.Since(start)):
		}
	}
}

// WrapFS returns a filesystem that calls CheckWrite and DelaySync.
func (i *Injector) WrapFS(inner vfs.FS) vfs.FS {
	if i == nil {
		return inner
	}
	return errorfs.Wrap(inner, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch operation.Kind {
		case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate:
			return i.CheckWrite()
		case errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpFileSyncTo:
			i.DelaySync()
		}
		return nil
	}))
}

// minBulkWriteBytes separates the writes that carry chunks from a transfer's control messages.
const minBulkWriteBytes = 8 << 10

// WrapTransfer returns a connection that inverts one byte in every second write of
// chunks while State.CorruptTransfers is set. Wrap above TLS: the damage then
// passes its authentication, as that of a faulty memory does, and only the chunks'
// digests can reveal it.
func (i *Injector) WrapTransfer(inner net.Conn) net.Conn {
	if i == nil {
		return inner
	}
	return corruptingConn{inner, i}
}

type corruptingConn struct {
	net.Conn
	injector *Injector
}

func (c corruptingConn) Write(data []byte) (int, error) {
	if len(data) >= minBulkWriteBytes && c.injector.current.Load().CorruptTransfers && c.injector.bulkWriteCount.Add(1)%2 == 1 {
		data = slices.Clone(data)
		data[len(data)/2] ^= 0xff
	}
	return c.Conn.Write(data)
}

func (i *Injector) getCounters() Counters {
	return Counters{CorruptedWrites: (i.bulkWriteCount.Load() + 1) / 2}
}
