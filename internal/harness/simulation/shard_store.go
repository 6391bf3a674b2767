package simulation

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/consensus"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store"
)

// shardStore stands in for the Pebble store, whose goroutines would not replay. Its
// whole state is the list of transactions. Like the real one, it is read with a lag
// and flushed with a longer one. It implements shard.Store.
type shardStore struct {
	replica      *replica
	position     consensus.Position
	transactions []*ledgerpb.Transaction
	// written is the prefix of transactions that reads see.
	written      []*ledgerpb.Transaction
	durableIndex uint64
	// installCount voids the flushes that began before a snapshot was installed.
	installCount int
}

func (s *shardStore) adoptImage(stored image) {
	s.transactions, _ = stored.state.([]*ledgerpb.Transaction)
	s.position = stored.position
	s.written = s.transactions
	s.durableIndex = stored.position.Index
}

func (s *shardStore) takeImage() image { return image{s.position, slices.Clip(s.transactions)} }

func (s *shardStore) write() { s.written = s.transactions }

func (s *shardStore) flush() {
	server, flushed, installCount := s.replica.server, s.takeImage(), s.installCount
	server.process.Schedule(server.drawSyncDelay(), func() {
		if installCount == s.installCount && flushed.position.Index > s.durableIndex && !server.storage.disk.IsFull {
			server.storage.images[s.replica.group.id], s.durableIndex = flushed, flushed.position.Index
		}
	})
}

func (s *shardStore) Append(commit store.Commit) {
	s.position = commit.Position
	for _, change := range commit.Changes {
		s.transactions = append(s.transactions, change.Transaction)
	}
}

func (s *shardStore) WrittenSequence() uint64 {
	if len(s.written) == 0 {
		return 0
	}
	return s.written[len(s.written)-1].Sequence
}

func (s *shardStore) DurableIndex() uint64 { return s.durableIndex }

func (s *shardStore) ListFullTenants() map[string]bool { return nil }

func (s *shardStore) InstallSnapshot(consensus.Position) error {
	s.installCount++
	s.replica.server.storage.images[s.replica.group.id] = s.replica.staged
	s.adoptImage(s.replica.staged)
	return nil
}

func (s *shardStore) FindFinishedTasks(keys []store.RequestKey) (*store.Lookup, error) {
	lookup := &store.Lookup{Sequence: s.WrittenSequence(), Tasks: make([]*ledgerpb.Task, len(keys))}
	for index, key := range keys {
		if task := findLastRecord(s.written, key.RequestID); !isLive(task) {
			lookup.Tasks[index] = task
		}
	}
	return lookup, nil
}

func (s *shardStore) FindDependencies(keys []store.RequestKey) ([]*ledgerpb.Task, error) {
	lookup, err := s.FindFinishedTasks(keys)
	return lookup.Tasks, err
}

// findLastRecord returns the last task or pointer of a request ID, or nil. Request IDs are unique among the tenants.
func findLastRecord(transactions []*ledgerpb.Transaction, requestID string) *ledgerpb.Task {
	for _, transaction := range slices.Backward(transactions) {
		for _, task := range transaction.Tasks {
			if task.RequestId == requestID {
				return task
			}
		}
	}
	return nil
}

func (s *shardStore) Load(visit func(ledger.StoredRecords)) (consensus.Position, error) {
	header, settings, quotas := &ledgerpb.Transaction{}, map[string]*ledgerpb.Setting{}, map[string]*ledgerpb.Quota{}
	cells, tasks, objects := map[string]*ledgerpb.Cell{}, map[uint64]*ledgerpb.Task{}, map[uint64]*ledgerpb.Object{}
	for _, transaction := range s.transactions {
		header.Sequence, header.Time = transaction.Sequence, transaction.Time
		if transaction.Policy != nil {
			header.Policy = transaction.Policy
		}
		for _, setting := range transaction.Settings {
			settings[setting.Key] = setting
		}
		for _, quota := range transaction.Quotas {
			quotas[quota.Tenant] = quota
		}
		for _, cell := range transaction.Cells {
			cells[cell.Name] = cell
		}
		for _, task := range transaction.Tasks {
			tasks[task.Id] = task
		}
		for _, object := range transaction.Objects {
			objects[object.Id] = object
		}
	}
	header.Cells, header.Quotas = listByKey(cells), listByKey(quotas)
	header.Settings = slices.DeleteFunc(listByKey(settings), func(setting *ledgerpb.Setting) bool { return len(setting.Value) == 0 })
	visit(ledger.StoredRecords{Transaction: header})
	visit(ledger.StoredRecords{Transaction: &ledgerpb.Transaction{
		Sequence: header.Sequence, Time: header.Time,
		Tasks:   slices.DeleteFunc(listByKey(tasks), func(task *ledgerpb.Task) bool { return !isLive(task) }),
		Objects: slices.DeleteFunc(listByKey(objects), (*ledgerpb.Object).GetDeleted),
	}})
	return s.position, nil
}

// listByKey returns the values of records in the order of their keys.
func listByKey[K cmp.Ordered, V any](records map[K]V) (values []V) {
	for _, key := range slices.Sorted(maps.Keys(records)) {
		values = append(values, records[key])
	}
	return values
}
