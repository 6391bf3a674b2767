package history

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
)

// Rule names one check as "promise/check". A rule of the pseudo-promise
// "anomaly" finds something suspicious that breaks no promise.
type Rule string

// The rules. docs/guarantees.md states each.
const (
	RuleIncompleteHistory Rule = "history/incomplete"

	RuleDecisionMissing   Rule = "P1/decision_missing"
	RuleFalseReason       Rule = "P1/false_reason"
	RuleSilentSlowdown    Rule = "P1/silent_slowdown"
	RuleVersionOrder      Rule = "P1/version_order"
	RuleAcknowledgedLost  Rule = "P1/acknowledged_lost"
	RuleChangeAfterFinish Rule = "P1/change_after_finish"
	RuleUnrequestedChange Rule = "P1/unrequested_change"
	RuleDependencyOrder   Rule = "P1/dependency_order"
	RuleNotLinearizable   Rule = "P1/not_linearizable"

	RuleOvercommittedState Rule = "P2/overcommitted_state"
	RuleReservedOverLimit  Rule = "P2/reserved_over_limit"
	RuleMeteredOverLimit   Rule = "P2/metered_over_limit"
	RuleLatePublication    Rule = "P2/late_publication"

	RuleEpochOrder          Rule = "P3/epoch_order"
	RuleStaleCommit         Rule = "P3/stale_commit"
	RuleUnissuedInstance    Rule = "P3/unissued_instance"
	RuleOutputMismatch      Rule = "P3/output_mismatch"
	RuleWrongResume         Rule = "P3/wrong_resume"
	RuleUnverifiedCopy      Rule = "P3/unverified_copy"
	RuleInsufficientCopies  Rule = "P3/insufficient_copies"
	RuleCheckpointLost      Rule = "P3/checkpoint_lost"
	RuleSuccessWithoutWork  Rule = "P3/success_without_work"
	RuleWorkDiscarded       Rule = "P3/work_discarded"
	RuleOverdue             Rule = "P4/overdue"
	RuleLedgerTime          Rule = "P4/ledger_time"
	RuleConflictingReply    Rule = "P5/conflicting_reply"
	RuleConflictingWatchers Rule = "P5/conflicting_watchers"
	RuleConflictingShards   Rule = "P5/conflicting_shards"

	RuleFailedTask    Rule = "anomaly/failed_task"
	RuleStuckTask     Rule = "anomaly/stuck_task"
	RuleFailedCall    Rule = "anomaly/failed_call"
	RuleSpuriousFence Rule = "anomaly/spurious_fence"
	RuleProcessCrash  Rule = "anomaly/process_crash"
)

// GetPromise returns the part of the rule's name before the slash.
func (r Rule) GetPromise() string {
	promise, _, _ := strings.Cut(string(r), "/")
	return promise
}

// Finding is one breach of a rule.
type Finding struct {
	Promise string `json:"promise"`
	Rule    Rule   `json:"rule"`
	// At is seconds from the start of the run.
	At      float64 `json:"at"`
	Subject string  `json:"subject"`
	Message string  `json:"message"`
}

// String formats the finding for a terminal. Subject is quoted, since it holds a tenant's text.
func (f Finding) String() string {
	return fmt.Sprintf("%s at %.3f s, %q: %s", f.Rule, f.At, f.Subject, f.Message)
}

// maxFindingsPerRule bounds the findings that a Result lists. Its counts are exact.
const maxFindingsPerRule = 20

// findingList keeps the earliest findings of each rule. It is safe for concurrent use.
type findingList struct {
	mutex  sync.Mutex
	counts map[Rule]int
	byRule map[Rule][]Finding
}

func compareFindings(a, b Finding) int {
	return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Rule, b.Rule), cmp.Compare(a.Subject, b.Subject), cmp.Compare(a.Message, b.Message))
}

func (l *findingList) add(rule Rule, at time.Duration, subject, format string, arguments ...any) {
	finding := Finding{rule.GetPromise(), rule, at.Seconds(), subject, fmt.Sprintf(format, arguments...)}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.counts[rule]++
	index, _ := slices.BinarySearchFunc(l.byRule[rule], finding, compareFindings)
	findings := slices.Insert(l.byRule[rule], index, finding)
	l.byRule[rule] = findings[:min(len(findings), maxFindingsPerRule)]
}

// splitFindings returns both lists in order of time. Neither is nil.
func (l *findingList) splitFindings() (violations, anomalies []Finding) {
	violations, anomalies = []Finding{}, []Finding{}
	for rule, findings := range l.byRule {
		if rule.GetPromise() == "anomaly" {
			anomalies = append(anomalies, findings...)
		} else {
			violations = append(violations, findings...)
		}
	}
	slices.SortFunc(violations, compareFindings)
	slices.SortFunc(anomalies, compareFindings)
	return violations, anomalies
}
