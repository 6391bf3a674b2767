package shard

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/consensus"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/store"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

// BatchFormatVersion is the version of a log entry's content.
const BatchFormatVersion = 1

// targetBatchBytes is the size at which a batch takes no more transactions.
const targetBatchBytes = 1 << 20

// encodeBatch encodes the transactions of a nonempty prefix of changes, and returns its length.
func encodeBatch(term uint64, changes []*ledger.Change) (data []byte, changeCount int, err error) {
	const headerBytes = 2 + 1 + 10
	batch := &storepb.Batch{FormatVersion: BatchFormatVersion, Term: term}
	size := headerBytes
	for _, change := range changes {
		batch.Transactions = append(batch.Transactions, change.Transaction)
		if size += 1 + protowire.SizeBytes(proto.Size(change.Transaction)); size >= targetBatchBytes {
			break
		}
	}
	options := proto.MarshalOptions{Deterministic: true, UseCachedSize: true}
	data, err = options.MarshalAppend(make([]byte, 0, size), batch)
	return data, len(batch.Transactions), err
}

// applyEntry applies a committed entry and releases its effects. The leader has
// applied its own entries already.
func (c *Core) applyEntry(event consensus.Event) (err error) {
	var changes []*ledger.Change
	if c.isLeader() && event.Term == c.leadership.Term && len(event.Data) > 0 {
		changes = c.pipeline.proposer.takeCommitted(event.Data)
	}
	if changes == nil && (event.Term != c.leadership.Term || len(event.Data) > 0) {
		c.stepDown()
	}
	if changes == nil && len(event.Data) > 0 {
		if changes, err = c.applyBatch(event); err != nil {
			return fmt.Errorf("entry index=%d term=%d: %w", event.Index, event.Term, err)
		}
	}
	c.applied = event.Position
	c.store.Append(store.Commit{Position: c.applied, Data: event.Data, Changes: changes})
	for index, change := range changes {
		if index%ledger.PrefetchCount == 0 && len(c.sessions.cells) > 0 {
			c.prefetchSessions(changes[index:min(index+ledger.PrefetchCount, len(changes))])
		}
		c.committedSequence = change.Transaction.Sequence
		if c.isLeader() {
			c.pipeline.uncommitted.pop()
			c.pipeline.releaseBefore(c.committedSequence)
		}
		c.sessions.publishChange(c.state, change)
	}
	c.pipeline.releaseProven(c.committedSequence)
	return nil
}

// applyBatch applies another leader's batch. A batch that was planned in
// another term, or on another predecessor, changes nothing on any replica.
//
// Any other refusal is an error that stops the replica: the proposer accepted
// the same transaction on the same predecessor, so the two have diverged, and
// skipping it would drop a decision that may have been acknowledged.
func (c *Core) applyBatch(event consensus.Event) ([]*ledger.Change, error) {
	batch := &storepb.Batch{}
	if err := proto.Unmarshal(event.Data, batch); err != nil {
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
	for index, transaction := range batch.Transactions {
		if index%ledger.PrefetchCount == 0 {
			c.prefetchTransactions(batch.Transactions[index:min(index+ledger.PrefetchCount, len(changes))])
		}
		change, err := c.state.Apply(transaction)
		if err != nil {
			return nil, err
		}
		c.planner.Observe(change)
		c.finished.add(transaction)
		changes[index] = change
	}
	return changes, nil
}
