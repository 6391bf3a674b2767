package planner

import (
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
)

// setPolicy replaces the policy, unless that was written after readSequence, which may be nil.
func (p *Planner) setPolicy(now int64, policy *ledgerpb.Policy, readSequence *uint64) *ledgerpb.Result {
	// The revision of this setting is that of the policy.
	const markerKey = "revision/policy"
	if revision := p.state.Setting(markerKey).GetRevision(); readSequence != nil && revision > *readSequence {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_CONFLICT, "%q is %d, after read_sequence=%d", markerKey, revision, *readSequence)
	}
	transaction := p.committer.NewTransaction(now)
	transaction.Policy = proto.CloneOf(policy)
	transaction.Policy.EpochFloor = max(policy.EpochFloor, p.state.Policy().EpochFloor)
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
