package planner

import (
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
)

func (p *Planner) setPolicy(now int64, policy *ledgerpb.Policy, readSequence *uint64) *ledgerpb.Result {
	transaction := p.committer.NewTransaction(now)
	transaction.Policy = proto.CloneOf(policy)
	transaction.Policy.EpochFloor = max(policy.EpochFloor, p.state.Policy().EpochFloor)
	return p.commitIfUnchanged(transaction, "revision/policy", readSequence)
}

// setQuota replaces a tenant's quota. A lower quota revokes no reservation; it binds the next ones.
func (p *Planner) setQuota(now int64, quota *ledgerpb.Quota, readSequence *uint64) *ledgerpb.Result {
	transaction := p.committer.NewTransaction(now)
	transaction.Quotas = []*ledgerpb.Quota{quota}
	return p.commitIfUnchanged(transaction, "revision/quota/"+quota.Tenant, readSequence)
}

// commitIfUnchanged commits transaction, unless the record that it replaces was written after
// readSequence, which may be nil. The revision of the setting markerKey is that of the record.
func (p *Planner) commitIfUnchanged(transaction *ledgerpb.Transaction, markerKey string, readSequence *uint64) *ledgerpb.Result {
	if revision := p.state.Setting(markerKey).GetRevision(); readSequence != nil && revision > *readSequence {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_CONFLICT, "%q is %d, after read_sequence=%d", markerKey, revision, *readSequence)
	}
	transaction.Settings = []*ledgerpb.Setting{{Key: markerKey, Value: []byte{1}, Revision: transaction.Sequence}}
	return p.committer.CommitResult(transaction, &ledgerpb.Result{})
}

// putSettings writes every setting if each has the revision that it expects.
func (p *Planner) putSettings(now int64, command *ledgerpb.SettingsCommand) *ledgerpb.Result {
	transaction := p.committer.NewTransaction(now)
	for _, setting := range command.Settings {
		if revision := p.state.Setting(setting.Key).GetRevision(); revision != setting.Revision {
			return commit.Refuse(ledgerpb.Refusal_REFUSAL_CONFLICT, "setting %q has revision=%d, expected %d", setting.Key, revision, setting.Revision)
		}
		transaction.Settings = append(transaction.Settings, &ledgerpb.Setting{Key: setting.Key, Value: setting.Value, Revision: transaction.Sequence})
	}
	return p.committer.CommitResult(transaction, &ledgerpb.Result{})
}
