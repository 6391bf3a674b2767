// Package cancellation cancels the tasks that match a filter.
//
// One transaction commits the filter as a setting. From then on no matching task starts, and
// ticks cancel them in batches. A new leader continues from the setting.
package cancellation

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

const (
	// maxPerTenant bounds a tenant's cancellations in progress, each of which scans the live tasks.
	maxPerTenant = 16
	// batchSize is the number of tasks that one transaction examines.
	batchSize = 128
	// scannedTasksPerCost is how many encoded tasks a scan passes for one unit of cost.
	scannedTasksPerCost = 8
	// resultRetention is for how many milliseconds a finished cancellation stays, so that its caller can read the count.
	resultRetention = 60_000
)

// Manager runs the cancellations of one shard.
type Manager struct {
	state     *ledger.State
	committer *commit.Committer
	// cancelTask returns the final record of a live task.
	cancelTask func(now int64, old *ledgerpb.Task) *ledgerpb.Task

	// sweeps holds the unfinished cancellations by key, and byTenant holds them again.
	sweeps   btree.Map[string, *sweep]
	byTenant map[string][]*sweep
	// turn selects the sweep that works next.
	turn int
	// nextExpiry is no later than the end of the retention of any finished cancellation.
	nextExpiry int64
}

// sweep is an unfinished cancellation with the leader's progress.
type sweep struct {
	key    string
	record *ledgerpb.Cancellation
	// ids has the unexamined tasks of the partitions before nextPartition.
	ids           []uint64
	nextPartition int
}

// NewManager returns a manager that has observed no record.
func NewManager(state *ledger.State, committer *commit.Committer, cancelTask func(now int64, old *ledgerpb.Task) *ledgerpb.Task) *Manager {
	return &Manager{state: state, committer: committer, cancelTask: cancelTask, byTenant: map[string][]*sweep{}, nextExpiry: timeline.Forever}
}

// decodeRecord returns nil if setting is nil or is no cancellation.
func decodeRecord(setting *ledgerpb.Setting) *ledgerpb.Cancellation {
	record := &ledgerpb.Cancellation{}
	if !strings.HasPrefix(setting.GetKey(), ledger.CancellationPrefix) || record.UnmarshalVT(setting.Value) != nil {
		return nil
	}
	return record
}

// putRecord adds the setting of a cancellation to the transaction, or replaces it there.
func putRecord(transaction *ledgerpb.Transaction, key string, record *ledgerpb.Cancellation) {
	value, _ := record.MarshalVT() // The generated code has no check that could fail.
	transaction.Settings = slices.DeleteFunc(transaction.Settings, func(setting *ledgerpb.Setting) bool { return setting.Key == key })
	transaction.Settings = append(transaction.Settings, &ledgerpb.Setting{Key: key, Value: value, Revision: transaction.Sequence})
}

// Observe updates the indexes after change was applied or reverted.
func (m *Manager) Observe(change *ledger.Change) {
	for _, setting := range change.Settings {
		switch record := decodeRecord(setting.New); {
		case record == nil:
			m.removeSweep(setting.Old.GetKey())
		case record.FinishedAt != 0:
			m.removeSweep(setting.New.Key)
			m.nextExpiry = min(m.nextExpiry, record.FinishedAt+resultRetention)
		default:
			m.putSweep(setting.New.Key, record)
		}
	}
}

func (m *Manager) putSweep(key string, record *ledgerpb.Cancellation) {
	if known, found := m.sweeps.Get(key); found {
		if known.record.Sequence != record.Sequence {
			known.ids, known.nextPartition = nil, 0
		}
		known.record = record
		return
	}
	added := &sweep{key: key, record: record}
	m.sweeps.Set(key, added)
	m.byTenant[record.Tenant] = append(m.byTenant[record.Tenant], added)
}

func (m *Manager) removeSweep(key string) {
	removed, found := m.sweeps.Delete(key)
	if !found {
		return
	}
	tenant := removed.record.Tenant
	m.byTenant[tenant] = slices.DeleteFunc(m.byTenant[tenant], func(other *sweep) bool { return other == removed })
	if len(m.byTenant[tenant]) == 0 {
		delete(m.byTenant, tenant)
	}
}

// BecomeLeader restarts the scans, because the transactions of an earlier term may have been reverted.
func (m *Manager) BecomeLeader() {
	for _, unfinished := range m.sweeps.Values() {
		unfinished.ids, unfinished.nextPartition = nil, 0
	}
}

// Begin commits a cancellation, unless its call has done so. The call itself widens one that has RequestedAt.
func (m *Manager) Begin(now int64, command *ledgerpb.CancelTasksCommand) *ledgerpb.Result {
	record := proto.CloneOf(command.Cancellation)
	key := ledger.MakeCancellationKey(record.Tenant, command.CallId)
	if existing := decodeRecord(m.state.Setting(key)); existing != nil {
		if existing.RequestedAt == 0 || record.RequestedAt != 0 {
			return commit.EmptyResult
		}
		record.CancelledCount, record.StartedAt = existing.CancelledCount, existing.StartedAt
	}
	if len(m.byTenant[record.Tenant]) >= maxPerTenant {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_EXHAUSTED, "tenant %q has %d cancellations in progress, which is the limit", record.Tenant, maxPerTenant)
	}
	transaction := m.committer.NewTransaction(now)
	record.Sequence, record.StartedAt = transaction.Sequence, cmp.Or(record.StartedAt, now)
	putRecord(transaction, key, record)
	return m.committer.CommitResult(transaction, commit.EmptyResult)
}

func (s *sweep) coversTask(task *ledgerpb.Task) bool {
	record := s.record
	// Without RequeuedAt, the time of a requeue is at most that of the decision.
	if record.RequestedAt != 0 && (task.SubmittedAt > record.RequestedAt || task.RequeueCount > 0 && cmp.Or(task.RequeuedAt, task.Decision.GetDecidedAt()) > record.RequestedAt) {
		return false
	}
	for label := range slices.Chunk(record.Labels, 2) {
		if value, found := task.Spec.Labels[label[0]]; !found || value != label[1] {
			return false
		}
	}
	return task.Id < record.Sequence && strings.HasPrefix(task.RequestId, record.RequestIdPrefix) &&
		(record.Group == "" || record.Group == task.Spec.Pipeline.GetGroup())
}

// CoversTask reports whether an unfinished cancellation will cancel the task.
func (m *Manager) CoversTask(task *ledgerpb.Task) bool {
	return slices.ContainsFunc(m.byTenant[task.Tenant], func(s *sweep) bool { return s.coversTask(task) })
}

// CompleteTransaction cancels each covered task that the transaction would place or reject, and counts the cancelled ones.
// Every placement passes here, so none needs to know of cancellations. It precedes the other completions, which follow from the placement.
func (m *Manager) CompleteTransaction(transaction *ledgerpb.Transaction) {
	if len(m.byTenant) == 0 {
		return
	}
	var counted []*sweep
	counts := map[*sweep]uint64{}
	for _, task := range transaction.Tasks {
		index := slices.IndexFunc(m.byTenant[task.Tenant], func(s *sweep) bool { return s.coversTask(task) })
		if index < 0 || !m.enforceCancellation(transaction, task) {
			continue
		}
		covering := m.byTenant[task.Tenant][index]
		if counts[covering] == 0 {
			counted = append(counted, covering)
		}
		counts[covering]++
	}
	for _, covering := range counted {
		record := proto.CloneOf(covering.record)
		record.CancelledCount += counts[covering]
		putRecord(transaction, covering.key, record)
	}
}

// enforceCancellation reports whether the transaction cancels task, a new record of a covered task, which it may overwrite to that end.
func (m *Manager) enforceCancellation(transaction *ledgerpb.Transaction, task *ledgerpb.Task) bool {
	if task.Status == ledgerpb.Status_STATUS_CANCELLED {
		return true
	}
	old := m.state.Task(task.Id)
	isPlaced := ledger.IsStarted(task) || len(task.Reservation) > 0
	if old == nil || ledger.IsStarted(old) || !isPlaced && task.Status != ledgerpb.Status_STATUS_REJECTED {
		return false
	}
	if isPlaced && task == transaction.Tasks[len(transaction.Tasks)-1] && len(transaction.Cells)+len(transaction.Objects) == 0 {
		// The tasks before it would have yielded to it.
		transaction.Tasks = transaction.Tasks[len(transaction.Tasks)-1:]
	}
	task.Reset()
	proto.Merge(task, m.cancelTask(transaction.Time, old))
	// The log omits a large spec only if the records share it.
	task.Spec = old.Spec
	return true
}

// NextWakeTime returns when Tick next has work.
func (m *Manager) NextWakeTime() int64 {
	if m.sweeps.Len() > 0 {
		return 0
	}
	return m.nextExpiry
}

// Tick works until the committer's cost limit.
func (m *Manager) Tick(now int64) {
	for m.sweeps.Len() > 0 && m.committer.IsWithinCostLimit() {
		m.turn = (m.turn + 1) % m.sweeps.Len()
		_, next, _ := m.sweeps.GetAt(m.turn)
		m.committer.AddCost(1)
		m.advanceSweep(now, next)
	}
	if now >= m.nextExpiry {
		m.deleteExpired(now)
	}
}

func (m *Manager) advanceSweep(now int64, s *sweep) {
	switch {
	case len(s.ids) > 0:
		m.cancelBatch(now, s)
	case s.nextPartition < ledger.TaskPartitionCount:
		s.ids = m.state.ListTenantTaskIDs(s.nextPartition, s.record.Tenant)
		s.nextPartition++
		m.committer.AddCost(int64(m.state.TaskCount() / ledger.TaskPartitionCount / scannedTasksPerCost))
	default:
		record, transaction := proto.CloneOf(s.record), m.committer.NewTransaction(now)
		record.FinishedAt = now
		putRecord(transaction, s.key, record)
		_ = m.committer.Commit(transaction)
	}
}

func (m *Manager) cancelBatch(now int64, s *sweep) {
	batch := s.ids[:min(batchSize, len(s.ids))]
	s.ids = s.ids[len(batch):]
	var cancelled []*ledgerpb.Task
	for _, id := range batch {
		if old := m.state.Task(id); old != nil && s.coversTask(old) {
			cancelled = append(cancelled, m.cancelTask(now, old))
		}
	}
	if len(cancelled) > 0 {
		_ = m.committer.CommitTasks(now, cancelled...)
	}
}

// deleteExpired removes the finished cancellations whose retention is over. It runs at most twice in a retention.
func (m *Manager) deleteExpired(now int64) {
	var expired []*ledgerpb.Setting
	m.nextExpiry = timeline.Forever
	for setting := range m.state.Settings(ledger.CancellationPrefix) {
		record := decodeRecord(setting)
		if record == nil {
			break
		}
		switch expiry := record.FinishedAt + resultRetention; {
		case record.FinishedAt == 0:
		case expiry <= now:
			expired = append(expired, &ledgerpb.Setting{Key: setting.Key, Revision: m.state.Sequence() + 1})
		default:
			m.nextExpiry = min(m.nextExpiry, max(expiry, now+resultRetention/2))
		}
	}
	if len(expired) > 0 {
		transaction := m.committer.NewTransaction(now)
		transaction.Settings = expired
		_ = m.committer.Commit(transaction)
	}
}
