package planner

import "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"

func (p *Planner) setPolicy(now int64, policy *ledgerpb.Policy) *ledgerpb.Result {
	transaction := p.newTransaction(now)
	transaction.Policy = policy
	return p.commitResult(transaction, &ledgerpb.Result{})
}

// setQuota replaces a tenant's quota. A lower quota revokes no reservation; it binds the next ones.
func (p *Planner) setQuota(now int64, quota *ledgerpb.Quota) *ledgerpb.Result {
	transaction := p.newTransaction(now)
	transaction.Quotas = []*ledgerpb.Quota{quota}
	return p.commitResult(transaction, &ledgerpb.Result{})
}

// putSettings writes every setting if each has the revision that it expects.
func (p *Planner) putSettings(now int64, command *ledgerpb.SettingsCommand) *ledgerpb.Result {
	transaction := p.newTransaction(now)
	for _, setting := range command.Settings {
		if revision := p.state.Setting(setting.Key).GetRevision(); revision != setting.Revision {
			return refuse(ledgerpb.Refusal_REFUSAL_CONFLICT, "setting %q has revision=%d, expected %d", setting.Key, revision, setting.Revision)
		}
		transaction.Settings = append(transaction.Settings, &ledgerpb.Setting{Key: setting.Key, Value: setting.Value, Revision: transaction.Sequence})
	}
	return p.commitResult(transaction, &ledgerpb.Result{})
}
