package shard

import "github.com/kobalt-orbital/umbra/internal/ledger"

const (
	maxQueuedReads = 1 << 14
	// readTimeout is how long a read waits for a quorum, in milliseconds.
	readTimeout = 1000
)

// readQueue holds the reads that wait for their ticket. The reads of one Step share a ticket.
type readQueue struct {
	reads fifo[queuedRead]
	// unticketedCount is the number of the newest reads that have no ticket yet.
	unticketedCount int
}

type queuedRead struct {
	ticket      uint64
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
	c.reads.unticketedCount++
}

func (q *readQueue) requestTicket(log Log) {
	if q.unticketedCount == 0 {
		return
	}
	ticket := log.RequestRead()
	for index := q.reads.count() - q.unticketedCount; index < q.reads.count(); index++ {
		q.reads.list()[index].ticket = ticket
	}
	q.unticketedCount = 0
}

func (c *Core) runReads(ticket uint64) {
	q := &c.reads
	for q.reads.count() > q.unticketedCount && q.reads.list()[0].ticket <= ticket {
		read := q.reads.pop()
		read.inspect(c.state, c.getTime())
		c.pipeline.runWhenCommitted(read.done)
	}
}

func (q *readQueue) expire(now int64) {
	for q.reads.count() > q.unticketedCount && now-q.reads.list()[0].arrivalTime > readTimeout {
		q.reads.pop().done(ErrNotLeader)
	}
}

func (q *readQueue) failAll() {
	for q.unticketedCount = 0; q.reads.count() > 0; {
		q.reads.pop().done(ErrNotLeader)
	}
}
