package shard

import (
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/hashindex"
	"github.com/kobalt-orbital/umbra/internal/base/prefetch"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// commandClass is a command's precedence. Each Step serves the limit publications and then the classes
// in this order, each for a time slice, so no class starves another.
type commandClass int

const (
	// classControl is the operators' commands. Publications have a queue of their own, and share its bound.
	classControl commandClass = iota
	// classReport is handoffs, checkpoints and exits. The planner's ticks precede it and share its bound.
	classReport
	// classLag is the progress reports that arrive during a cut. Each would have its job planned against the old limit, so they wait for the new one.
	classLag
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

var limitsByClass = [classCount]classLimits{
	classControl:      {capacity: 1 << 16, timeSlice: 4 * time.Millisecond, chunkSize: 1, uncommittedTransactions: 1 << 15, uncommittedBytes: 64 << 20},
	classReport:       {capacity: 1 << 18, timeSlice: 2 * time.Millisecond, chunkSize: ledger.PrefetchCount, uncommittedTransactions: 1 << 14, uncommittedBytes: 32 << 20},
	classLag:          {capacity: 1 << 20, timeSlice: time.Millisecond, chunkSize: ledger.PrefetchCount, uncommittedTransactions: 1 << 14, uncommittedBytes: 32 << 20},
	classRegistration: {capacity: 1 << 18, timeSlice: time.Millisecond / 2, chunkSize: 8, uncommittedTransactions: 1 << 14, uncommittedBytes: 32 << 20},
	classTenant:       {capacity: 1 << 15, timeSlice: time.Millisecond, chunkSize: 16, uncommittedTransactions: 1 << 13, uncommittedBytes: 16 << 20},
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
	case *ledgerpb.Command_CancelTasks:
		return classTenant, kind.CancelTasks.GetCancellation().GetTenant()
	case *ledgerpb.Command_LockArrays:
		return classTenant, kind.LockArrays.GetTenant()
	case *ledgerpb.Command_Artifact:
		return classTenant, kind.Artifact.GetTenant()
	}
	if tenant := getRequestKey(command).Tenant; tenant != "" {
		return classTenant, tenant
	}
	return classControl, ""
}

// A queue begins to rotate when it has maxOrderedCommands, or one has waited for maxOrderedWait milliseconds.
const (
	maxOrderedCommands = 1 << 12
	maxOrderedWait     = 30
)

// A call of up to maxSparseCommands goes ahead of a backlog of minSparseBacklog commands if its tenant has nothing queued.
// Tenants share sparseBucketCount counters, so a collision only costs that precedence.
const (
	maxSparseCommands = 16
	minSparseBacklog  = 32
	sparseBucketCount = 1 << 10
)

// commandQueue is a bounded queue. It serves commands in order of arrival until it
// is congested, and then its tenants in rotation until it is empty. Rotation after
// every short stall would leave the whole backlog to the busiest tenants, for several times as long.
// In a queue of reports, cells take the role of tenants.
//
// A tenant's command is accepted while the tenant's length is below capacity-length.
// One flooding tenant therefore gets half the capacity, n of them get 1/(n+1)
// each, and the first command of any other tenant is accepted.
type commandQueue struct {
	capacity int
	length   int
	// sparse holds the commands that go first, and bucketLengths counts all queued commands by call.bucket.
	sparse        fifo[*queuedCommand]
	bucketLengths [sparseBucketCount]int32
	// arrivals holds the other commands while the queue does not rotate.
	arrivals fifo[*queuedCommand]
	// byTenant is indexed by queuedCommand.queueKey, and rotation holds the first command of each tenant.
	byTenant hashindex.Table[tenantQueue]
	rotation fifo[*queuedCommand]
}

// tenantQueue is a nonempty list of commands, linked by queuedCommand.next.
type tenantQueue struct {
	last   *queuedCommand
	length int
}

// push returns false if the tenant's share is full.
func (q *commandQueue) push(command *queuedCommand) bool {
	call, bucketLength := command.call, &q.bucketLengths[command.call.bucket]
	if command.index == 0 {
		call.isSparse = command.class == classTenant && *bucketLength == 0 && len(call.commands) <= maxSparseCommands && q.length >= minSparseBacklog
	}
	if q.arrivals.count() == maxOrderedCommands {
		q.beginRotation()
	}
	switch {
	case call.isSparse && command.class == classTenant:
		q.sparse.push(command)
	case q.rotation.count() == 0:
		q.arrivals.push(command)
	case !q.pushForTenant(command):
		return false
	}
	q.length++
	*bucketLength++
	return true
}

func (q *commandQueue) beginRotation() {
	for q.arrivals.count() > 0 {
		q.pushForTenant(q.arrivals.pop())
	}
}

func (q *commandQueue) pushForTenant(command *queuedCommand) bool {
	switch queue := q.byTenant.Find(command.queueKey, nil); {
	case queue == nil && q.length < q.capacity:
		q.byTenant.Insert(command.queueKey, tenantQueue{command, 1})
		q.rotation.push(command)
	case queue != nil && queue.length < q.capacity-q.length:
		queue.last.next = command
		*queue = tenantQueue{command, queue.length + 1}
	default:
		return false
	}
	return true
}

// getNextInBacklog returns the next command that is not sparse, or nil.
func (q *commandQueue) getNextInBacklog() *queuedCommand {
	switch {
	case q.length == q.sparse.count():
		return nil
	case q.arrivals.count() > 0:
		return q.arrivals.list()[0]
	}
	return q.rotation.list()[0]
}

// computeWaitTime returns how long the next command of the backlog has waited, or 0 if there is none.
func (q *commandQueue) computeWaitTime(now int64) int64 {
	if next := q.getNextInBacklog(); next != nil {
		return now - next.call.arrivalTime
	}
	return 0
}

// isFlooded reports whether the tenant of the backlog's next command has more than 1/floodDivisor of the queue.
func (q *commandQueue) isFlooded() bool {
	const floodDivisor = 5
	next := q.getNextInBacklog()
	return next != nil && next.queueKey != severalTenantsHash && floodDivisor*int(q.bucketLengths[next.call.bucket]) > q.length
}

// popChunk fills chunk, up to its capacity, with the next commands.
func (q *commandQueue) popChunk(chunk []*queuedCommand, now int64) []*queuedCommand {
	if q.arrivals.count() > 0 && q.computeWaitTime(now) >= maxOrderedWait {
		q.beginRotation()
	}
	// Commands that have waited are in no cache.
	heads, hashes := q.rotation.list()[:min(cap(chunk), q.rotation.count())], make([]uint64, 0, ledger.PrefetchCount)
	prefetch.Structs(heads)
	for _, head := range heads {
		hashes = append(hashes, head.queueKey)
	}
	q.byTenant.Prefetch(hashes)
	for len(chunk) < cap(chunk) && q.length > 0 {
		chunk = append(chunk, q.pop())
	}
	return chunk
}

// pop requires a nonempty queue.
func (q *commandQueue) pop() (command *queuedCommand) {
	switch {
	case q.sparse.count() > 0:
		command = q.sparse.pop()
	case q.arrivals.count() > 0:
		command = q.arrivals.pop()
	default:
		command = q.popInRotation()
	}
	q.length--
	q.bucketLengths[command.call.bucket]--
	return command
}

func (q *commandQueue) popInRotation() *queuedCommand {
	command := q.rotation.pop()
	if command.next == nil {
		q.byTenant.Delete(command.queueKey, nil)
	} else {
		q.byTenant.Find(command.queueKey, nil).length--
		q.rotation.push(command.next)
		command.next = nil
	}
	return command
}
