// Package fault injects network, clock and disk faults into a running process
// without root. A process that is started with a fault socket creates an
// [Injector] and routes its connections, wall clock and disk writes through it;
// a [Controller] in another process then sets the faults.
//
// Every method of a nil *Injector passes through, so production code calls them
// unconditionally and a process without the flag pays nothing.
package fault

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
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
