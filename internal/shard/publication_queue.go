package shard

import (
	"cmp"

	"github.com/tidwall/btree"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// publicationQueue holds the limit publications that wait for the planner. A publication is a cell's whole
// state, so only the newest one of each key is kept, and its result answers the commands of the older ones too.
// However fast limits change, one pass over the cells therefore commits them all.
type publicationQueue struct {
	byKey     map[publicationKey]*queuedPublication
	byDueTime *btree.BTreeG[*queuedPublication]
	// commandCount counts the commands without a result.
	commandCount int
	lastNumber   uint64
}

// publicationKey is equal for publications that the planner orders only by their incarnation and sequence.
type publicationKey struct {
	cell, platform, publisher string
	skipsNewCells             bool
	// A valid publication may replace an expired one with a higher incarnation.
	isExpired bool
}

type queuedPublication struct {
	key         publicationKey
	publication *ledgerpb.Publication
	// dueTime is the earliest of the publications that this one stands for, and number is their order of arrival.
	dueTime int64
	number  uint64
	waiters []*publishCommand
	mayShed bool
}

// publishCommand collects the results of the publications of one command.
type publishCommand struct {
	queued         *queuedCommand
	remainingCount int
	result         ledgerpb.Result
}

func newPublicationQueue() publicationQueue {
	return publicationQueue{
		byKey: map[publicationKey]*queuedPublication{},
		byDueTime: btree.NewBTreeGOptions(func(a, b *queuedPublication) bool {
			return cmp.Or(cmp.Compare(a.dueTime, b.dueTime), cmp.Compare(a.number, b.number)) < 0
		}, btree.Options{NoLocks: true}),
	}
}

// push adds publication, which is a part of waiter, and returns the entry that stands for it.
func (q *publicationQueue) push(key publicationKey, publication *ledgerpb.Publication, dueTime int64, waiter *publishCommand) *queuedPublication {
	entry := q.byKey[key]
	if entry == nil {
		q.lastNumber++
		entry = &queuedPublication{key: key, publication: publication, dueTime: dueTime, number: q.lastNumber}
		q.byKey[key] = entry
	}
	if ledger.ComparePublications(publication.Telemetry, entry.publication.Telemetry) > 0 {
		entry.publication = publication
	}
	q.byDueTime.Delete(entry)
	entry.dueTime, entry.waiters = min(entry.dueTime, dueTime), append(entry.waiters, waiter)
	q.byDueTime.Set(entry)
	return entry
}

// pop removes the publication that is due first. It requires a nonempty queue.
func (q *publicationQueue) pop() *queuedPublication {
	entry, _ := q.byDueTime.PopMin()
	delete(q.byKey, entry.key)
	return entry
}

func (q *publicationQueue) isEmpty() bool { return len(q.byKey) == 0 }

// hasDuePublication reports whether a publication was due by now.
func (q *publicationQueue) hasDuePublication(now int64) bool {
	entry, found := q.byDueTime.Min()
	return found && entry.dueTime <= now
}
