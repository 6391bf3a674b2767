package planner

const (
	// Each submission earns creditPerSubmission units of cost for optional searches, and each millisecond one more.
	creditPerSubmission = 10
	maxSearchCredit     = 50_000
	// speedUpDelay is the milliseconds between two attempts to speed up a cell's tasks after one has failed.
	speedUpDelay = 500
	// fillDelayPerCost is the milliseconds by which each unit that a fill spends in vain delays the next one.
	fillDelayPerCost = 4
)

// searchBudget is a token bucket of cost for the searches that only improve the schedule.
type searchBudget struct{ credit, refilledAt int64 }

func (b *searchBudget) addCredit(cost int64) { b.credit = min(b.credit+cost, maxSearchCredit) }

func (b *searchBudget) hasCredit(now int64) bool {
	b.addCredit(min(now-b.refilledAt, maxSearchCredit))
	b.refilledAt = now
	return b.credit > 0
}
