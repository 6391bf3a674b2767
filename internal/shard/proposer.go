package shard

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/kobalt-orbital/umbra/internal/ledger"
)

// proposer encodes the changes of one term, in order, and proposes them. An entry
// holds whatever has accumulated, so batches grow with the load and add no delay
// without it. proposeQueued runs on a worker, and the other methods in Step.
type proposer struct {
	log  Log
	term uint64

	mutex     sync.Mutex
	unencoded []*ledger.Change
	proposals fifo[proposal]
	// byteCount sums the entries of proposals.
	byteCount int
	err       error
}

// proposal is an entry that has not committed.
type proposal struct {
	entry   []byte
	changes []*ledger.Change
	// encodedTransactions and liveTasks spare Step from reading the changes again.
	encodedTransactions [][]byte
	liveTasks           []ledger.EncodedTask
}

func (p *proposer) addChanges(changes []*ledger.Change) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.unencoded = append(p.unencoded, changes...)
}

func (p *proposer) proposeQueued() {
	p.mutex.Lock()
	changes, err := p.unencoded, p.err
	p.unencoded = nil
	p.mutex.Unlock()
	for len(changes) > 0 && err == nil {
		var changeCount int
		if changeCount, err = p.proposeBatch(changes); err != nil {
			p.mutex.Lock()
			p.err = fmt.Errorf("propose transactions from sequence=%d: %w", changes[0].Transaction.Sequence, err)
			p.mutex.Unlock()
		}
		changes = changes[changeCount:]
	}
}

func (p *proposer) proposeBatch(changes []*ledger.Change) (changeCount int, err error) {
	entry, changeCount, err := encodeBatch(p.term, changes)
	if err != nil {
		return 0, err
	}
	encodedTransactions, liveTasks := make([][]byte, changeCount), make([]ledger.EncodedTask, 0, changeCount)
	for index, change := range changes[:changeCount] {
		encodedTransactions[index], liveTasks = change.Encoded, change.AppendLiveTasks(liveTasks)
	}
	p.mutex.Lock()
	p.proposals.push(proposal{entry, changes[:changeCount], encodedTransactions, liveTasks})
	p.byteCount += len(entry)
	p.mutex.Unlock()
	return changeCount, p.log.Propose(p.term, entry)
}

// getStatus returns the size of the uncommitted entries, and the error that ended the proposals, if any.
func (p *proposer) getStatus() (byteCount int, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.byteCount, p.err
}

func (p *proposer) countEntries() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.proposals.count()
}

// takeCommitted removes and returns the oldest proposal, if that is entry.
func (p *proposer) takeCommitted(entry []byte) (committed proposal, found bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.proposals.count() == 0 || !bytes.Equal(p.proposals.list()[0].entry, entry) {
		return proposal{}, false
	}
	p.byteCount -= len(entry)
	return p.proposals.pop(), true
}
