package history

import (
	"slices"
	"testing"
	"time"
)

// ruleCase is a change of the fixture, and whether it must break rule.
type ruleCase struct {
	rule        Rule
	isViolation bool
	change      func(*fixture)
}

func checkRuleCases(t *testing.T, cases map[string]ruleCase) {
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			if result := checkFixture(t, test.change); result.FindingCounts[test.rule] > 0 != test.isViolation {
				t.Errorf("violations = %v, expected one of %s: %t", result.Violations, test.rule, test.isViolation)
			}
		})
	}
}

func TestCheckFindsDiscardedWork(t *testing.T) {
	rejectAfterExit := func(f *fixture, delay time.Duration) {
		f.getJob(3).State, f.getEvent(JobExited, "p1-c0", Version{2, 3}).Time = StateRejected, 40*second-delay
	}
	// The partner p1-c0 collects a result after the success of exitedEpoch.
	collectOnPartner := func(exitedEpoch uint64) func(*fixture) {
		return func(f *fixture) {
			f.getJob(1).Grants, f.getJob(2).Epoch, f.getJob(3).Epoch = Grants{2, 3, "p1-c0"}, 4, 4
			f.getEvent(JobExited, "p1-c0", Version{2, 3}).Epoch = 4
			*f.getEvent(JobStarted, "p1-c0", Version{2, 2}) = JobEvent{TaskKey: jobKey, Version: Version{exitedEpoch, 3}, Kind: JobExited, Time: 19 * second}
		}
	}
	checkRuleCases(t, map[string]ruleCase{
		"collected from the partner's grant":  {RuleStaleCommit, false, collectOnPartner(3)},
		"collected from the source's grant":   {RuleStaleCommit, true, collectOnPartner(2)},
		"rejected while its result is copied": {RuleWorkDiscarded, true, func(f *fixture) { rejectAfterExit(f, 6*second) }},
		"rejected before its exit is known":   {RuleWorkDiscarded, false, func(f *fixture) { rejectAfterExit(f, time.Millisecond) }},
		"rejected after its cell died": {RuleWorkDiscarded, false, func(f *fixture) {
			rejectAfterExit(f, 6*second)
			f.addKill(35*second, 50*second, "p1-c0")
		}},
		"moved after its exit": {RuleWorkDiscarded, true, func(f *fixture) {
			f.events = append(f.events, JobEvent{TaskKey: jobKey, Version: Version{1, 2}, Kind: JobExited, Time: 12 * second, Cell: "p0-c0"})
		}},
		"collected after an instance elsewhere": {RuleStaleCommit, true, func(f *fixture) {
			f.events = slices.DeleteFunc(f.events, func(event JobEvent) bool { return event.Kind == JobStarted && event.Epoch == 2 })
		}},
		"moved without a save": {RuleWorkDiscarded, true, func(f *fixture) { f.getJob(2).Checkpoint = f.getJob(1).Checkpoint }},
		"committed output changes": {RuleOutputMismatch, true, func(f *fixture) {
			f.getJob(3).Checkpoint.NewOutputs = []Output{{"tile-2", "cd"}}
		}},
	})
}

func TestCheckFindsDelayedCancellation(t *testing.T) {
	// The call's reply is the commit at replyIndex.
	cancelRequeuedTask := func(replyIndex int) func(*fixture) {
		return func(f *fixture) {
			f.requeueDeferredTask(90 * second)
			cancelled := f.deferred[2].Tasks[0]
			cancelled.Revision, cancelled.State = 4, StateCancelled
			f.deferred = append(f.deferred, newTaskCommit(29*second, cancelled))
			f.calls[4] = newCall(MethodFinalRead, 61*second, f.deferred[3])
			f.calls = append(f.calls, newCall(MethodCancel, f.deferred[replyIndex].Time, f.deferred[replyIndex]))
		}
	}
	checkRuleCases(t, map[string]ruleCase{
		"call answered before the requeue": {RuleUnrequestedChange, true, cancelRequeuedTask(1)},
		"call made after the requeue":      {RuleUnrequestedChange, false, cancelRequeuedTask(3)},
	})
}
