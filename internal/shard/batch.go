package shard

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kobalt-orbital/umbra/internal/base/prefetch"
	"github.com/kobalt-orbital/umbra/internal/consensus"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

// BatchFormatVersion is the version of a log entry's content. An entry
// without a large spec has store.InlineFormatVersion.
const BatchFormatVersion = 2

// targetBatchBytes is the size at which a batch takes no more transactions.
const targetBatchBytes = 1 << 20

// encodeBatch returns the storepb.Batch of a nonempty prefix of changes, and the
// length of that prefix. It sets the Encoded field of each to a part of data.
func encodeBatch(term uint64, changes []*ledger.Change) (data []byte, changeCount int, err error) {
	type sizedTransaction struct {
		*ledgerpb.Transaction
		size int
	}
	batch := &storepb.Batch{FormatVersion: store.InlineFormatVersion, Term: term}
	transactions, byteCount := make([]sizedTransaction, 0, len(changes)), batch.SizeVT()
	for ; changeCount < len(changes) && byteCount < targetBatchBytes; changeCount++ {
		change := changes[changeCount]
		transaction := sizedTransaction{change.Transaction, change.Transaction.SizeVT()}
		if transaction.size > ledger.MaxInlineSpecBytes {
			if reduced := change.OmitLargeSpecs(); reduced != nil {
				transaction, batch.FormatVersion = sizedTransaction{reduced, reduced.SizeVT()}, BatchFormatVersion
			}
		}
		transactions = append(transactions, transaction)
		byteCount += protowire.SizeTag(ledger.BatchTransactionsField) + protowire.SizeBytes(transaction.size)
	}
	header, err := batch.MarshalVT()
	data = append(make([]byte, 0, byteCount), header...)
	for index, transaction := range transactions {
		data = protowire.AppendVarint(protowire.AppendTag(data, ledger.BatchTransactionsField, protowire.BytesType), uint64(transaction.size))
		data = data[:len(data)+transaction.size]
		changes[index].EncodeAs(transaction.Transaction, data[len(data)-transaction.size:])
	}
	return data, changeCount, err
}

// decodeBatch returns the storepb.Batch in data without its transactions, and their encodings.
func decodeBatch(data []byte) (*storepb.Batch, [][]byte, error) {
	batch := &storepb.Batch{}
	encodedTransactions, err := ledger.DecodeExcept(batch, data, ledger.BatchTransactionsField, nil)
	if err == nil && (batch.FormatVersion < store.InlineFormatVersion || batch.FormatVersion > BatchFormatVersion) {
		err = fmt.Errorf("batch has version=%d, expected 1 to %d: %w", batch.FormatVersion, BatchFormatVersion, store.ErrUnsupportedFormat)
	}
	return batch, encodedTransactions, err
}

// applyEntry applies a committed entry and releases its effects. The leader has
// applied its own entries already.
func (c *Core) applyEntry(event consensus.Event) (err error) {
	if c.isLeader() && event.Term == c.leadership.Term {
		if committed, found := c.pipeline.proposer.takeCommitted(event.Data); found || len(event.Data) == 0 {
			c.storeEntry(event, committed.changes)
			c.finished.addCommitted(c.committedSequence, event.Data, committed.encodedTransactions, committed.changes)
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
// another term changes nothing on any replica.
//
// Any other refusal is an error that stops the replica: the batches of a term have no
// gaps, and their proposer accepted each transaction, so the two have diverged, and
// skipping it would drop a decision that may have been acknowledged.
func (c *Core) applyBatch(event consensus.Event) ([]*ledger.Change, error) {
	prefetch.Slice(event.Data)
	batch, encodedTransactions, err := decodeBatch(event.Data)
	if err != nil {
		return nil, err
	}
	first := &ledgerpb.Transaction{}
	if len(encodedTransactions) > 0 {
		if err := first.UnmarshalVT(encodedTransactions[0]); err != nil {
			return nil, err
		}
	}
	if batch.Term != event.Term {
		c.stats.RefusedBatches++
		c.logger.Error("refused a batch", "index", event.Index, "term", event.Term, "batch_term", batch.Term)
		return nil, nil
	}
	changes, previousTime := make([]*ledger.Change, 0, len(encodedTransactions)), c.state.Time()
	for chunk := range slices.Chunk(encodedTransactions, ledger.PrefetchCount) {
		if changes, err = c.applyTransactions(chunk, changes); err != nil {
			return nil, err
		}
	}
	c.finished.addCommitted(first.Sequence-1, event.Data, encodedTransactions, changes)
	// Without sessions this is too little work for another goroutine.
	c.addPublisherJob(0, func(p *publisher) {
		p.discardSentNotices(previousTime)
		p.publishChanges(changes)
	})
	return changes, nil
}

// minConcurrentDecodingBytes is the size from which a transaction, usually a cut, is decoded and prepared on another goroutine.
const minConcurrentDecodingBytes = 3 << 10

// decodeTransactions returns the transactions of chunk, and their tasks for Compact. It fills preparedChanges for the large ones.
func (c *Core) decodeTransactions(chunk [][]byte, transactions []*ledgerpb.Transaction, liveTasks []ledger.EncodedTask) (_ []ledger.EncodedTask, err error) {
	type largeTransaction struct {
		index       int
		transaction *ledgerpb.Transaction
		liveTasks   []ledger.EncodedTask
		err         error
	}
	var largeTransactions []*largeTransaction
	for index, encoded := range chunk {
		if len(encoded) >= minConcurrentDecodingBytes {
			largeTransactions = append(largeTransactions, &largeTransaction{index: index})
		} else if transactions[index], liveTasks, err = c.state.DecodeTransaction(encoded, liveTasks); err != nil {
			return nil, err
		}
	}
	if len(largeTransactions) == 0 {
		return liveTasks, nil
	}
	runInParallel(c.runInBackground, largeTransactions, func(large *largeTransaction) {
		large.transaction, large.liveTasks, large.err = c.state.DecodeCut(chunk[large.index], &c.preparedChanges[large.index])
	})
	for _, large := range largeTransactions {
		transactions[large.index], liveTasks, err = large.transaction, append(liveTasks, large.liveTasks...), cmp.Or(err, large.err)
	}
	return liveTasks, err
}

// applyTransactions applies a chunk of encoded transactions, and appends their changes to changes.
func (c *Core) applyTransactions(chunk [][]byte, changes []*ledger.Change) ([]*ledger.Change, error) {
	transactions := make([]*ledgerpb.Transaction, len(chunk), ledger.PrefetchCount)
	liveTasks, err := c.decodeTransactions(chunk, transactions, make([]ledger.EncodedTask, 0, ledger.PrefetchCount))
	if err != nil {
		return nil, err
	}
	c.prefetchTransactions(transactions)
	for index, transaction := range transactions {
		c.state.RestoreSpecs(transaction)
		var change *ledger.Change
		if len(chunk[index]) >= minConcurrentDecodingBytes {
			c.planner.RunWithPrepared(transaction, &c.preparedChanges[index], func() { change, err = c.state.ApplyCommitted(transaction) })
		} else {
			change, err = c.state.ApplyCommitted(transaction)
		}
		if err != nil {
			return nil, err
		}
		change.Encoded = chunk[index]
		c.planner.Observe(change)
		if transaction.RewindsTime {
			c.resetPlanner()
		}
		c.finished.add(transaction)
		changes = append(changes, change)
	}
	c.state.Compact(liveTasks)
	return changes, nil
}
