package shard

import "github.com/kobalt-orbital/umbra/internal/ledger"

const (
	maxQueuedReads = 1 << 14
	// readTimeout is how long a read waits for a quorum, in milliseconds.
	readTimeout = 1000
)

// readQueue holds the reads that wait for their read ID. The reads of one Step share a read ID.
type readQueue struct {
	reads fifo[queuedRead]
	// unrequestedCount is the number of the newest reads that have no read ID yet.
	unrequestedCount int
}

type queuedRead struct {
	readID      uint64
	arrivalTime int64
	inspect     func(state *ledger.State, now int64)
	done        func(error)
}

// Read is a linearizable read on any replica. It calls inspect once the state
// includes everything that had committed when Read was called, and done(nil)
// once what inspect saw has committed. Otherwise it calls done with
// ErrNotLeader or ErrOverloaded, and what inspect saw must be discarded.
func (c *Core) Read(inspect func(state *ledger.State, now int64), done func(error)) {
	if c.reads.reads.count() >= maxQueuedReads {
		c.stats.OverloadRefusals++
		done(ErrOverloaded)
		return
	}
	c.reads.reads.push(queuedRead{arrivalTime: c.getTime(), inspect: inspect, done: done})
	c.reads.unrequestedCount++
}

func (q *readQueue) requestReadID(log Log) {
	if q.unrequestedCount == 0 {
		return
	}
	readID := log.RequestRead()
	for index := q.reads.count() - q.unrequestedCount; index < q.reads.count(); index++ {
		q.reads.list()[index].readID = readID
	}
	q.unrequestedCount = 0
}

func (c *Core) runReads(readID uint64) {
	q := &c.reads
	for q.reads.count() > q.unrequestedCount && q.reads.list()[0].readID <= readID {
		read := q.reads.pop()
		read.inspect(c.state, c.getTime())
		c.pipeline.runWhenCommitted(read.done)
	}
}

func (q *readQueue) expire(now int64) {
	for q.reads.count() > q.unrequestedCount && now-q.reads.list()[0].arrivalTime > readTimeout {
		q.reads.pop().done(ErrNotLeader)
	}
}

func (q *readQueue) failAll() {
	q.unrequestedCount = 0
	for q.reads.count() > 0 {
		q.reads.pop().done(ErrNotLeader)
	}
}
