package history

import (
	"testing"
	"time"
)

func TestDeadlinesAreJudgedByCommitTime(t *testing.T) {
	commitAfterFailover := func(received time.Duration) func(*fixture) {
		return func(f *fixture) {
			f.deferred[1].Received = received
			f.addKill(25*second, 26*second, "server-0")
		}
	}
	checkRuleCases(t, map[string]ruleCase{
		"failover delays a rejection":          {RuleOverdue, false, commitAfterFailover(31 * second)},
		"failover delays a rejection too long": {RuleOverdue, true, commitAfterFailover(36 * second)},
		"rejection commits at the deadline":    {RuleOverdue, false, func(f *fixture) { f.deferred[1].Received = 30 * second }},
		"rejection commits after the deadline": {RuleOverdue, true, func(f *fixture) { f.deferred[1].Received = 30*second + time.Millisecond }},
		"release commits 5 s after a cut":      {RuleReservedOverLimit, false, func(f *fixture) { f.cutLimit(f.job[3].Received - GracePeriod) }},
		"release is planned in time and commits late": {RuleReservedOverLimit, true, func(f *fixture) {
			f.cutLimit(f.job[3].Received - GracePeriod)
			f.job[3].Received += time.Millisecond
		}},
		"commits that are dated out of order count once": {RuleReservedOverLimit, false, func(f *fixture) {
			f.limits = append(f.limits, &Limits{[]string{"p0-c0"}, Curve{{0, f.header.Safety.Add(jobLoad, 1)}, {15*second + 2*time.Millisecond, lowLimit}}})
			f.job[1].Received = 21 * second
		}},
	})
}

func TestOneHostGetsNoAllowanceForClockSkew(t *testing.T) {
	checkRuleCases(t, map[string]ruleCase{
		"reservation precedes a rise": {RuleReservedOverLimit, true, func(f *fixture) {
			f.header.IsShared, f.header.IsLocal = true, true
			f.raiseLimit(second + 50*time.Millisecond)
		}},
		"only the cell saw the whole duration": {RuleSuccessWithoutWork, true, func(f *fixture) {
			f.calls[0].Request.Duration = 39*second + 50*time.Millisecond
			f.getEvent(JobExited, "p1-c0", Version{2, 3}).Time += 50 * time.Millisecond
		}},
		"only the ledger saw the whole duration": {RuleSuccessWithoutWork, true, func(f *fixture) {
			f.calls[0].Request.Duration = 39*second + 50*time.Millisecond
			f.job[3].Time += 50 * time.Millisecond
		}},
	})
}
