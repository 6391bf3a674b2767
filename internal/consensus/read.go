package consensus

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"
)

// readQueue batches linearizable reads. One ReadIndex request is outstanding at a
// time, and covers every read ID issued before it was sent.
type readQueue struct {
	issued    uint64
	requested uint64
	confirmed uint64
	delivered uint64
	retryAt   time.Duration
	// waiting holds confirmed read IDs, in order, until their index is delivered.
	waiting []confirmedRead
}

type confirmedRead struct{ readID, index uint64 }

// restart returns a queue that asks again for every read ID not yet delivered.
func (q readQueue) restart() readQueue {
	return readQueue{issued: q.issued, requested: q.delivered, confirmed: q.delivered, delivered: q.delivered}
}

// RequestRead returns an increasing read ID that an EventRead will cover. It works
// on any member, and retries until there is a quorum.
func (n *Node) RequestRead() uint64 {
	n.reads.issued++
	n.advanceRaft()
	return n.reads.issued
}

// canAnswerReads covers a gap in Raft, where a leader that is the only voter answers
// with its commit index before it has committed an entry of its own term.
func (n *Node) canAnswerReads() bool {
	return len(n.membership.GetVoters()) > 1 || n.delivered.Term == n.state.Term
}

func (n *Node) requestReadIndex() {
	reads := &n.reads
	isOutstanding := reads.requested > reads.confirmed && n.uptime < reads.retryAt
	if reads.confirmed == reads.issued || isOutstanding || n.leader == "" || n.isLeader() && !n.canAnswerReads() {
		return
	}
	reads.requested, reads.retryAt = reads.issued, n.uptime+readRetryInterval
	context := binary.LittleEndian.AppendUint64(make([]byte, 0, 16), n.recovery.incarnation)
	n.raft.ReadIndex(binary.LittleEndian.AppendUint64(context, reads.requested))
}

func (n *Node) acceptReadStates(states []raft.ReadState) {
	for _, state := range states {
		if len(state.RequestCtx) != 16 || binary.LittleEndian.Uint64(state.RequestCtx) != n.recovery.incarnation {
			continue
		}
		if readID := binary.LittleEndian.Uint64(state.RequestCtx[8:]); readID > n.reads.confirmed {
			n.reads.confirmed = readID
			n.reads.waiting = append(n.reads.waiting, confirmedRead{readID, state.Index})
		}
	}
}

func (n *Node) deliverReads() {
	reads := &n.reads
	previous := reads.delivered
	for len(reads.waiting) > 0 && reads.waiting[0].index <= n.delivered.Index {
		reads.delivered, reads.waiting = reads.waiting[0].readID, reads.waiting[1:]
	}
	if reads.delivered > previous {
		n.events = append(n.events, Event{Kind: EventRead, ReadID: reads.delivered})
	}
}
