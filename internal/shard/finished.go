package shard

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/kobalt-orbital/umbra/internal/base/hashindex"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store"
)

// finishedTasks closes the gap between memory and the store.
//
// A task leaves the ledger when it finishes, and reaches the store later. A
// caller's lookup is older still. So the core keeps every task that finished
// after floor, and accepts a lookup that reflects at least floor: between them,
// the ledger, this set and the lookup cover every request ID.
type finishedTasks struct {
	floor uint64
	// byRequest holds the sequences of order, under the hash of each task's key.
	byRequest hashindex.Table[uint64]
	order     fifo[finishedTask]
	// batches holds the committed transactions after floor. Decoded, they would be most of what the collector marks.
	batches fifo[encodedBatch]
	// nextFloor is the store's sequence at the last trim. Lagging by one trim
	// keeps valid the lookups that are on their way to Submit.
	nextFloor uint64
	// calls have a lookup that must stay valid while their commands are queued.
	calls []*call
	holds []*floorHold
}

// floorHold keeps the floor from passing sequence while another goroutine makes a long lookup.
type floorHold struct {
	sequence   uint64
	isReleased atomic.Bool
}

type finishedTask struct{ sequence, hash uint64 }

type encodedBatch struct {
	lastSequence uint64
	transactions [][]byte
	// changes is nil unless the encodings may lack specs.
	changes []*ledger.Change
}

func newFinishedTasks(sequence uint64) finishedTasks {
	return finishedTasks{floor: sequence, nextFloor: sequence}
}

func (f *finishedTasks) add(transaction *ledgerpb.Transaction) {
	for _, task := range transaction.Tasks {
		if ledger.IsFinished(task) {
			hash := ledger.HashRequest(task.Tenant, task.RequestId)
			f.byRequest.Insert(hash, transaction.Sequence)
			f.order.push(finishedTask{transaction.Sequence, hash})
		}
	}
}

// addCommitted takes the log entry that follows previousSequence, with its encoded transactions and their changes.
func (f *finishedTasks) addCommitted(previousSequence uint64, entry []byte, transactions [][]byte, changes []*ledger.Change) {
	if !store.MayOmitSpecs(entry) {
		changes = nil
	}
	f.batches.push(encodedBatch{previousSequence + uint64(len(transactions)), transactions, changes})
}

func (f *finishedTasks) decodeCommitted(sequence uint64) (*ledgerpb.Transaction, error) {
	index, _ := slices.BinarySearchFunc(f.batches.list(), sequence, func(batch encodedBatch, sequence uint64) int { return cmp.Compare(batch.lastSequence, sequence) })
	batch, transaction := f.batches.list()[index], &ledgerpb.Transaction{}
	offset := len(batch.transactions) - 1 - int(batch.lastSequence-sequence)
	if batch.changes != nil {
		return batch.changes[offset].Transaction, nil
	}
	return transaction, transaction.UnmarshalVT(batch.transactions[offset])
}

// findRecentTask returns the last task with the given key and its hash that finished after the floor, or nil.
func (c *Core) findRecentTask(key store.RequestKey, hash uint64) (last *ledgerpb.Task, err error) {
	c.finished.byRequest.Find(hash, func(sequence uint64) bool {
		var transaction *ledgerpb.Transaction
		if sequence > c.committedSequence {
			transaction = c.pipeline.uncommitted.list()[sequence-c.committedSequence-1].Transaction
		} else if transaction, err = c.finished.decodeCommitted(sequence); err != nil {
			return true
		}
		for _, task := range transaction.Tasks {
			if ledger.IsFinished(task) && task.Tenant == key.Tenant && task.RequestId == key.RequestID &&
				cmp.Or(cmp.Compare(task.Id, last.GetId()), cmp.Compare(task.Revision, last.GetRevision())) > 0 {
				last = task
			}
		}
		return false
	})
	return last, err
}

func (f *finishedTasks) remove(finished finishedTask) {
	f.byRequest.Delete(finished.hash, func(sequence uint64) bool { return sequence == finished.sequence })
}

// canUseLookup reports whether lookup, which may be nil, has every task that f has forgotten.
func (f *finishedTasks) canUseLookup(lookup *store.Lookup) bool {
	return lookup != nil && lookup.Sequence >= f.floor
}

func (f *finishedTasks) retainFor(call *call) { f.calls = append(f.calls, call) }

func (f *finishedTasks) holdFloor(hold *floorHold) { f.holds = append(f.holds, hold) }

// discardAfter forgets the tasks of reverted transactions.
func (f *finishedTasks) discardAfter(sequence uint64) {
	for f.order.count() > 0 && f.order.list()[f.order.count()-1].sequence > sequence {
		f.remove(f.order.popLast())
	}
}

// trim forgets the tasks that every valid lookup reflects.
func (f *finishedTasks) trim(writtenSequence uint64) {
	floor := f.nextFloor
	f.calls = slices.DeleteFunc(f.calls, func(call *call) bool { return call.remaining <= 0 })
	for _, call := range f.calls {
		floor = min(floor, call.lookup.Sequence)
	}
	f.holds = slices.DeleteFunc(f.holds, func(hold *floorHold) bool { return hold.isReleased.Load() })
	for _, hold := range f.holds {
		floor = min(floor, hold.sequence)
	}
	f.floor, f.nextFloor = max(f.floor, floor), writtenSequence
	for f.batches.count() > 0 && f.batches.list()[0].lastSequence <= f.floor {
		f.batches.pop()
	}
	expiredCount, _ := slices.BinarySearchFunc(f.order.list(), f.floor+1, func(task finishedTask, sequence uint64) int { return cmp.Compare(task.sequence, sequence) })
	hashes := make([]uint64, 0, ledger.PrefetchCount)
	for ; expiredCount > 0; expiredCount -= len(hashes) {
		hashes = hashes[:0]
		for _, task := range f.order.list()[:min(expiredCount, ledger.PrefetchCount)] {
			hashes = append(hashes, task.hash)
		}
		f.byRequest.Prefetch(hashes)
		for range hashes {
			f.remove(f.order.pop())
		}
	}
}

// getRequestKey returns the task that the command names, or the zero key.
func getRequestKey(command *ledgerpb.Command) store.RequestKey {
	var key *ledgerpb.TaskKey
	switch kind := command.Kind.(type) {
	case *ledgerpb.Command_Submit:
		return store.RequestKey{Tenant: kind.Submit.GetTenant(), RequestID: kind.Submit.GetRequestId()}
	case *ledgerpb.Command_Explain:
		key = kind.Explain
	case *ledgerpb.Command_Cancel:
		key = kind.Cancel
	case *ledgerpb.Command_Approve:
		key = kind.Approve.GetKey()
	default:
		key = getAmendment(command).GetKey()
	}
	return store.RequestKey{Tenant: key.GetTenant(), RequestID: key.GetRequestId()}
}

// ListRequestKeys returns the task that each command names, or the zero key.
func ListRequestKeys(commands []*ledgerpb.Command) []store.RequestKey {
	keys := make([]store.RequestKey, len(commands))
	for index, command := range commands {
		keys[index] = getRequestKey(command)
	}
	return keys
}

// findFinishedTask returns the finished task or pointer that the command names, or nil.
func (c *Core) findFinishedTask(queued *queuedCommand) (*ledgerpb.Task, error) {
	if !queued.hasRequestKey {
		return nil, nil
	}
	key := getRequestKey(queued.command)
	task, err := c.findRecentTask(key, queued.requestHash)
	if err != nil {
		return nil, err
	}
	if lookup := queued.call.lookup; task == nil && c.finished.canUseLookup(lookup) {
		task = lookup.Tasks[queued.index]
	} else if task == nil {
		lookup, err := c.store.FindFinishedTasks([]store.RequestKey{key})
		if err != nil {
			return nil, err
		}
		task = lookup.Tasks[0]
	}
	if ledger.IsPointerSuperseded(task, queued.command.GetSubmit()) {
		return nil, nil
	}
	// The store may lag behind the ledger.
	if task != nil && c.hasExpired(task, c.state.Time()) {
		return nil, nil
	}
	// An earlier leader may have expired the request ID, and accepted it again.
	if task != nil && c.state.FindTask(key.Tenant, key.RequestID) != nil {
		return nil, nil
	}
	return task, nil
}

// hasExpired reports whether a replica may delete task once it has a transaction with the time now.
func (c *Core) hasExpired(task *ledgerpb.Task, now int64) bool {
	return c.state.ComputeRetention(now).ComputeCutoffs().HasExpired(task)
}
