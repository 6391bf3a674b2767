package shard

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kobalt-orbital/umbra/internal/consensus"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/store"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

// BatchFormatVersion is the version of a log entry's content.
const BatchFormatVersion = 1

// targetBatchBytes is the size at which a batch takes no more transactions.
const targetBatchBytes = 1 << 20

// batchTransactionsField is the number of storepb.Batch.Transactions.
const batchTransactionsField protowire.Number = 3

// encodeBatch returns the storepb.Batch of a nonempty prefix of changes, and the
// length of that prefix. It sets the Encoded field of each to a part of data.
func encodeBatch(term uint64, changes []*ledger.Change) (data []byte, changeCount int, err error) {
	header, err := (&storepb.Batch{FormatVersion: BatchFormatVersion, Term: term}).MarshalVT()
	sizes, byteCount := make([]int, 0, len(changes)), len(header)
	for ; changeCount < len(changes) && byteCount < targetBatchBytes; changeCount++ {
		sizes = append(sizes, changes[changeCount].Transaction.SizeVT())
		byteCount += protowire.SizeTag(batchTransactionsField) + protowire.SizeBytes(sizes[changeCount])
	}
	data = append(make([]byte, 0, byteCount), header...)
	for index, size := range sizes {
		data = protowire.AppendVarint(protowire.AppendTag(data, batchTransactionsField, protowire.BytesType), uint64(size))
		data = data[:len(data)+size]
		changes[index].Encode(data[len(data)-size:])
	}
	return data, changeCount, err
}

// applyEntry applies a committed entry and releases its effects. The leader has
// applied its own entries already.
func (c *Core) applyEntry(event consensus.Event) (err error) {
	if c.isLeader() && event.Term == c.leadership.Term {
		if committed, found := c.pipeline.proposer.takeCommitted(event.Data); found || len(event.Data) == 0 {
			c.storeEntry(event, committed.changes)
			c.releaseCommitted(committed)
			return nil
		}
	}
	c.stepDown()
	var changes []*ledger.Change
	if len(event.Data) > 0 {
		if changes, err = c.applyBatch(event); err != nil {
			return fmt.Errorf("entry index=%d term=%d: %w", event.Index, event.Term, err)
		}
	}
	c.committedSequence = c.state.Sequence()
	c.storeEntry(event, changes)
	return nil
}

func (c *Core) storeEntry(event consensus.Event, changes []*ledger.Change) {
	c.applied = event.Position
	c.store.Append(store.Commit{Position: c.applied, Data: event.Data, Changes: changes})
}

// applyBatch applies another leader's batch. A batch that was planned in
// another term, or on another predecessor, changes nothing on any replica.
//
// Any other refusal is an error that stops the replica: the proposer accepted
// the same transaction on the same predecessor, so the two have diverged, and
// skipping it would drop a decision that may have been acknowledged.
func (c *Core) applyBatch(event consensus.Event) ([]*ledger.Change, error) {
	batch := &storepb.Batch{}
	if err := batch.UnmarshalVT(event.Data); err != nil {
		return nil, err
	}
	if batch.FormatVersion != BatchFormatVersion {
		return nil, fmt.Errorf("batch has version=%d, expected %d: %w", batch.FormatVersion, BatchFormatVersion, store.ErrUnsupportedFormat)
	}
	if batch.Term != event.Term || len(batch.Transactions) == 0 || batch.Transactions[0].Sequence != c.state.Sequence()+1 {
		c.stats.RefusedBatches++
		c.logger.Error("refused a batch", "index", event.Index, "term", event.Term, "batch_term", batch.Term)
		return nil, nil
	}
	changes := make([]*ledger.Change, len(batch.Transactions))
	encodedTransactions := ledger.FieldScanner{Data: event.Data, Number: batchTransactionsField}
	for index, transaction := range batch.Transactions {
		if index%ledger.PrefetchCount == 0 {
			c.prefetchTransactions(batch.Transactions[index:min(index+ledger.PrefetchCount, len(changes))])
		}
		change, err := c.state.Apply(transaction)
		if err != nil {
			return nil, err
		}
		change.Encoded = encodedTransactions.ScanNext()
		c.state.Compact(change.AppendLiveTasks(make([]ledger.EncodedTask, 0, 1)))
		c.planner.Observe(change)
		c.finished.add(transaction)
		changes[index] = change
	}
	// Without sessions this is too little work for another goroutine.
	c.addPublisherJob(0, func(p *publisher) { p.publishChanges(changes) })
	return changes, nil
}
