package shard

import (
	"time"

	"github.com/kobalt-orbital/umbra/internal/hashindex"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/prefetch"
)

// commandClass is a command's precedence. Each Step serves the classes in this
// order, each for a time slice, so no class starves another.
type commandClass int

const (
	// classControl is limits, and the operators' commands.
	classControl commandClass = iota
	// classReport is handoffs, checkpoints and exits. The planner's ticks precede it and share its bound.
	classReport
	// classRegistration has its own slice, so that a fleet that reconnects at once delays no answer.
	classRegistration
	classTenant
	classCount
)

type classLimits struct {
	// capacity bounds the queued commands.
	capacity  int
	timeSlice time.Duration
	// chunkSize commands are prefetched and run together, between two checks of the limits.
	chunkSize int
	// The class waits while this many transactions, or bytes, are uncommitted.
	// That bounds how much a limit cut can find ahead of it in the log.
	uncommittedTransactions int
	uncommittedBytes        int
}

func (c commandClass) getLimits() classLimits {
	switch c {
	case classControl:
		return classLimits{1 << 16, 4 * time.Millisecond, 1, 1 << 15, 64 << 20}
	case classReport:
		return classLimits{1 << 18, 2 * time.Millisecond, ledger.PrefetchCount, 1 << 14, 32 << 20}
	case classRegistration:
		return classLimits{1 << 18, time.Millisecond / 2, 8, 1 << 14, 32 << 20}
	default:
		return classLimits{1 << 15, time.Millisecond, 16, 1 << 13, 16 << 20}
	}
}

// classifyCommand returns the command's class, and its tenant if that is classTenant.
func classifyCommand(command *ledgerpb.Command) (commandClass, string) {
	switch kind := command.Kind.(type) {
	case *ledgerpb.Command_Report:
		return classReport, ""
	case *ledgerpb.Command_Register:
		return classRegistration, ""
	case *ledgerpb.Command_Plan:
		return classTenant, kind.Plan.GetTenant()
	case *ledgerpb.Command_Artifact:
		return classTenant, kind.Artifact.GetTenant()
	}
	if tenant := getRequestKey(command).Tenant; tenant != "" {
		return classTenant, tenant
	}
	return classControl, ""
}

// commandQueue is a bounded queue that serves its tenants in rotation.
//
// A tenant may queue as many commands as the whole queue still has room for.
// One tenant that floods therefore gets half the capacity, n of them get
// 1/(n+1) each, and there is always room for a tenant that has nothing queued.
type commandQueue struct {
	capacity int
	length   int
	// byTenant is indexed by queuedCommand.tenantHash, and rotation holds the first command of each tenant.
	byTenant     hashindex.Table[tenantQueue]
	rotation     fifo[*queuedCommand]
	prefetchSink prefetch.Sink
}

// tenantQueue is a nonempty list of commands, linked by queuedCommand.next.
type tenantQueue struct {
	last   *queuedCommand
	length int
}

// push returns false if the tenant's share is full.
func (q *commandQueue) push(command *queuedCommand) bool {
	switch queue := q.byTenant.Find(command.tenantHash, nil); {
	case queue == nil && q.length < q.capacity:
		q.byTenant.Insert(command.tenantHash, tenantQueue{command, 1})
		q.rotation.push(command)
	case queue != nil && queue.length < q.capacity-q.length:
		queue.last.next = command
		*queue = tenantQueue{command, queue.length + 1}
	default:
		return false
	}
	q.length++
	return true
}

// peek returns the command that pop would.
func (q *commandQueue) peek() *queuedCommand { return q.rotation.list()[0] }

// popChunk fills chunk, up to its capacity, with the next commands.
func (q *commandQueue) popChunk(chunk []*queuedCommand) []*queuedCommand {
	// Commands that have waited are in no cache.
	heads, hashes := q.rotation.list()[:min(cap(chunk), q.rotation.count())], make([]uint64, 0, ledger.PrefetchCount)
	q.prefetchSink = prefetch.Structs(heads)
	for _, head := range heads {
		hashes = append(hashes, head.tenantHash)
	}
	q.prefetchSink += q.byTenant.Prefetch(hashes)
	for len(chunk) < cap(chunk) && q.length > 0 {
		chunk = append(chunk, q.pop())
	}
	return chunk
}

// pop requires a nonempty queue.
func (q *commandQueue) pop() *queuedCommand {
	command := q.rotation.pop()
	if command.next == nil {
		q.byTenant.Delete(command.tenantHash, nil)
	} else {
		q.byTenant.Find(command.tenantHash, nil).length--
		q.rotation.push(command.next)
		command.next = nil
	}
	q.length--
	return command
}

// fifo is a first-in, first-out queue that reuses its array.
type fifo[T any] struct {
	items []T
	head  int
}

func (f *fifo[T]) count() int { return len(f.items) - f.head }

// list returns the items, oldest first.
func (f *fifo[T]) list() []T { return f.items[f.head:] }

func (f *fifo[T]) push(item T) {
	if len(f.items) == cap(f.items) && f.head >= f.count() {
		count := copy(f.items, f.list())
		clear(f.items[count:])
		f.items, f.head = f.items[:count], 0
	}
	f.items = append(f.items, item)
}

func (f *fifo[T]) pop() T {
	item := f.items[f.head]
	f.discard(1)
	return item
}

// discard removes the oldest count items.
func (f *fifo[T]) discard(count int) {
	clear(f.list()[:count])
	if f.head += count; f.head == len(f.items) {
		// The start of the array is the most likely to be in the cache.
		f.items, f.head = f.items[:0], 0
	}
}

// popLast removes the newest item.
func (f *fifo[T]) popLast() T {
	last := len(f.items) - 1
	item := f.items[last]
	clear(f.items[last:])
	f.items = f.items[:last]
	return item
}
