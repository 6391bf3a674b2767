package shard

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kobalt-orbital/umbra/internal/consensus"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
	"github.com/kobalt-orbital/umbra/internal/store"
)

const (
	pollTimeout = time.Second
	// pollDelay keeps a selective watcher from waking for every entry.
	pollDelay = 5 * time.Millisecond
	// pollResultBytes is the size at which a result takes no more transactions.
	pollResultBytes = 256 << 10
	// partBytes is the size at which a result ends within a transaction, whose specs can exceed a message.
	partBytes          = 16 << 20
	maxTenantFeedScans = 4
	// maxWrittenFeedScans bounds the reads of all tenants that decode the feed at once.
	maxWrittenFeedScans = 4
)

// Poll returns the next committed changes that request selects, or none after
// about a second. Any replica answers, unless it is cut off from the leader. The
// error wraps store.ErrCursorExpired if the shard cannot resume at request.After.
func (r *Replica) Poll(ctx context.Context, request *shardpb.WatchRequest) (*shardpb.WatchResult, error) {
	if request.After > r.store.AppendedSequence() {
		// Either this replica lags, or the cursor is from another history.
		present, err := r.Query(ctx, &shardpb.Query{})
		if err != nil {
			return nil, err
		}
		if request.After > present.Sequence {
			return nil, fmt.Errorf("sequence=%d is after the shard's last, %d: %w", request.After, present.Sequence, store.ErrCursorExpired)
		}
	}
	result := &shardpb.WatchResult{Sequence: request.After, TaskOffset: request.GetTaskOffset()}
	pollContext, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	err := r.collectChanges(pollContext, request, result)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		err = nil
		if result.Sequence == request.After && !r.isFollowingLog() {
			err = ErrNotLeader
		}
	}
	if err != nil {
		return nil, r.convertStoreError(err)
	}
	return result, nil
}

// isFollowingLog reports whether a new commit would reach this replica.
func (r *Replica) isFollowingLog() bool {
	status := r.group.Status()
	return status.Leader != "" && status.RecoveryState == consensus.RecoveryActive && !status.Removed && (status.DiskHealthy || status.Ready)
}

// collectChanges advances result until it has a transaction.
func (r *Replica) collectChanges(ctx context.Context, request *shardpb.WatchRequest, result *shardpb.WatchResult) error {
	for ctx.Err() == nil {
		if err := r.store.WaitUntilAppended(ctx, result.Sequence+1); err != nil {
			return err
		}
		if err := r.scanFeed(ctx, request, result); err != nil {
			return err
		}
		if len(result.Transactions) > 0 {
			return nil
		}
		if key, isIndexed := findWatchKey(request); isIndexed {
			result.Sequence = r.watchIndex.skipOtherChanges(ctx, r.store, key, result.Sequence)
		} else if result.Sequence == r.store.AppendedSequence() {
			time.Sleep(pollDelay)
		}
	}
	return ctx.Err()
}

// scanFeed advances result by one read of the feed. Only maxTenantFeedScans of a tenant's
// watches do so at once, which bounds the CPU time of their filters and the memory of their reads.
func (r *Replica) scanFeed(ctx context.Context, request *shardpb.WatchRequest, result *shardpb.WatchResult) error {
	if tenant := request.Tasks.GetTenant(); tenant != "" {
		if err := r.feedScans.Acquire(ctx, tenant, 1, 0); err != nil {
			return err
		}
		defer r.feedScans.Release(tenant, 1)
	}
	readFeed := r.store.ReadFeed
	if !r.store.IsFeedInMemory(result.Sequence) {
		if err := r.writtenFeedScans.Acquire(ctx, 1); err != nil {
			return err
		}
		defer r.writtenFeedScans.Release(1)
		if key, isIndexed := findWatchKey(request); isIndexed && result.TaskOffset == 0 {
			readFeed = func(ctx context.Context, after uint64) ([]*ledgerpb.Transaction, error) {
				return r.feedIndex.readTransactions(ctx, r.store, key, after)
			}
		}
	}
	transactions, err := readFeed(ctx, result.Sequence)
	if err != nil {
		return err
	}
	for index, byteCount := 0, 0; index < len(transactions) && byteCount < pollResultBytes; index++ {
		transaction := transactions[index]
		tasks, taskBytes, err := r.selectTasks(request, transaction, &result.TaskOffset)
		if err != nil {
			return err
		}
		if int(result.TaskOffset) < len(transaction.Tasks) {
			result.Transactions = append(result.Transactions, &ledgerpb.Transaction{Sequence: transaction.Sequence, Time: transaction.Time, Tasks: tasks})
			return nil
		}
		result.Sequence, result.TaskOffset = transaction.Sequence, 0
		selected := selectRecords(request, transaction, tasks)
		result.Transactions = appendIfPresent(result.Transactions, selected)
		byteCount += max(taskBytes, selected.SizeVT())
	}
	return nil
}

// selectTasks returns the tasks that request selects from offset on, and advances
// offset past them. readBytes is their size and that of the other specs that it has read.
func (r *Replica) selectTasks(request *shardpb.WatchRequest, transaction *ledgerpb.Transaction, offset *uint32) (tasks []*ledgerpb.Task, readBytes int, err error) {
	selectedBytes := 0
	for ; int(*offset) < len(transaction.Tasks) && (selectedBytes < partBytes || request.TaskOffset == nil); *offset++ {
		// The spec of a task that the filter does not select may have expired.
		task := transaction.Tasks[*offset]
		if request.Tasks == nil || !store.MatchRecord(request.Tasks, task) {
			continue
		}
		specBytes, err := r.store.RestoreSpec(task)
		if err != nil {
			return nil, 0, err
		}
		if store.MatchTask(request.Tasks, task) {
			tasks, selectedBytes = append(tasks, task), selectedBytes+task.SizeVT()
		} else {
			readBytes += specBytes
		}
	}
	return tasks, readBytes + selectedBytes, nil
}

// selectRecords reduces a transaction to tasks and the other records that request selects, or to nil.
func selectRecords(request *shardpb.WatchRequest, transaction *ledgerpb.Transaction, tasks []*ledgerpb.Task) *ledgerpb.Transaction {
	var cells []*ledgerpb.Cell
	var settings []*ledgerpb.Setting
	if request.Cells {
		cells = transaction.Cells
	}
	if request.Settings {
		settings = transaction.Settings
	}
	if len(tasks)+len(cells)+len(settings) == 0 {
		return nil
	}
	return &ledgerpb.Transaction{Sequence: transaction.Sequence, Time: transaction.Time, Tasks: tasks, Cells: cells, Settings: settings}
}
