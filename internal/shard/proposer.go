package shard

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/kobalt-orbital/umbra/internal/ledger"
)

// maxInlineChanges is the most that Step encodes itself when a background
// goroutine could. For so few, waking that goroutine costs more than it saves.
const maxInlineChanges = 8

// proposer encodes the changes of one term, in order, and proposes them. It is
// the only part of a Core that another goroutine may run, which takes an eighth of
// the work off the serial path. An entry holds whatever has accumulated, so
// batches grow with the load and add no delay without it.
type proposer struct {
	log  Log
	term uint64
	// proposeMutex is held from taking changes until they are proposed.
	proposeMutex sync.Mutex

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
}

// addChanges queues changes. It proposes them too, unless it passes proposeQueued to runInBackground, which may be nil.
func (p *proposer) addChanges(changes []*ledger.Change, runInBackground func(func())) {
	p.mutex.Lock()
	p.unencoded = append(p.unencoded, changes...)
	isFew := len(p.unencoded) <= maxInlineChanges
	p.mutex.Unlock()
	if (isFew || runInBackground == nil) && p.proposeMutex.TryLock() {
		defer p.proposeMutex.Unlock()
		p.proposeLocked()
	} else {
		runInBackground(p.proposeQueued)
	}
}

func (p *proposer) proposeQueued() {
	p.proposeMutex.Lock()
	defer p.proposeMutex.Unlock()
	p.proposeLocked()
}

func (p *proposer) proposeLocked() {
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
	p.mutex.Lock()
	p.proposals.push(proposal{entry, changes[:changeCount]})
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

// takeCommitted returns the changes of the oldest proposal if that is entry, and nil otherwise.
func (p *proposer) takeCommitted(entry []byte) []*ledger.Change {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.proposals.count() == 0 || !bytes.Equal(p.proposals.list()[0].entry, entry) {
		return nil
	}
	p.byteCount -= len(entry)
	return p.proposals.pop().changes
}
