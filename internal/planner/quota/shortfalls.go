package quota

import "github.com/kobalt-orbital/umbra/internal/ledger"

const (
	// maxListedTenants bounds the new tenants of one list, and also those that it repeats.
	maxListedTenants = 32
	// RefusalLifetime is for how many milliseconds a refused request counts as demand.
	RefusalLifetime = 10_000
)

// Shortfalls tracks the tenants that a shard's share holds back. The zero value is empty.
type Shortfalls struct {
	// refusals has an entry, which may be zero, for each tenant in unlisted or listed.
	refusals map[string]refusal
	// unlisted and listed are queues. A long backlog of some tenants therefore does not delay the first visit of another.
	unlisted, listed []string
}

type refusal struct {
	time   int64
	amount ledger.QuotaAmount
}

// AddTenant has the tenant listed until its shortfall ends.
func (s *Shortfalls) AddTenant(tenant string) {
	if _, isKnown := s.refusals[tenant]; isKnown {
		return
	}
	if s.refusals == nil {
		s.refusals = map[string]refusal{}
	}
	s.refusals[tenant], s.unlisted = refusal{}, append(s.unlisted, tenant)
}

// AddRefusal is AddTenant for a request that needed amount of one dimension, and does not wait in the ledger.
func (s *Shortfalls) AddRefusal(now int64, tenant string, dimension int, amount int64) {
	s.AddTenant(tenant)
	refused := s.GetRefused(now, tenant)
	refused[dimension] = amount
	s.refusals[tenant] = refusal{now, refused}
}

// GetRefused returns the last amount of each dimension that the tenant was recently refused.
func (s *Shortfalls) GetRefused(now int64, tenant string) ledger.QuotaAmount {
	if last := s.refusals[tenant]; now-last.time < RefusalLifetime {
		return last.amount
	}
	return ledger.QuotaAmount{}
}

// ListTenants returns the next tenants in turn. It forgets those that have no recent refusal and for which isShort is false.
func (s *Shortfalls) ListTenants(now int64, isShort func(tenant string) bool) (tenants []string) {
	for _, queue := range []*[]string{&s.unlisted, &s.listed} {
		for maxCount := len(tenants) + maxListedTenants; len(tenants) < maxCount && len(*queue) > 0; *queue = (*queue)[1:] {
			if tenant := (*queue)[0]; isShort(tenant) || !s.GetRefused(now, tenant).IsZero() {
				tenants = append(tenants, tenant)
			} else {
				delete(s.refusals, tenant)
			}
		}
	}
	s.listed = append(s.listed, tenants...)
	return tenants
}
