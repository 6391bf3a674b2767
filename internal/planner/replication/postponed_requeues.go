package replication

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// postponedRequeuePrefix precedes the ids of a finished dependency and of its stage. The value is the stage's TaskNotice.Requeue.
const postponedRequeuePrefix = "restore/requeues/"

// PostponeRequeue records requeue until a restore reopens the task with dependencyID, or finishes.
func (m *Manager) PostponeRequeue(now int64, dependencyID uint64, requeue *ledgerpb.StoredVersion) {
	transaction := m.committer.NewTransaction(now)
	transaction.Settings = []*ledgerpb.Setting{encodeSetting(transaction, fmt.Sprintf("%s%d/%d", postponedRequeuePrefix, dependencyID, requeue.ObjectId), requeue)}
	_ = m.committer.Commit(transaction)
}

// TakePostponedRequeues deletes and returns the requeues that await the task with dependencyID.
func (m *Manager) TakePostponedRequeues(now int64, dependencyID uint64) (requeues []*ledgerpb.StoredVersion) {
	for _, setting := range listSettings(m.state, fmt.Sprintf("%s%d/", postponedRequeuePrefix, dependencyID)) {
		requeue, transaction := &ledgerpb.StoredVersion{}, m.committer.NewTransaction(now)
		_ = proto.Unmarshal(setting.Value, requeue) // Only encodeSetting writes it.
		transaction.Settings = []*ledgerpb.Setting{{Key: setting.Key}}
		_ = m.committer.Commit(transaction)
		requeues = append(requeues, requeue)
	}
	return requeues
}
