package history

import (
	"fmt"
	"strings"
)

// maxDescribedCalls bounds the calls, and the revisions, that a finding lists.
const maxDescribedCalls = 20

// hasObservedState reports whether the result of call depends on the task's revision.
func hasObservedState(call *Call) bool {
	return call.Code == CodeOK || call.Code == CodeNotFound || call.Code == CodeAlreadyExists
}

// isLinearizable reports whether each answered call is explained by the task's state at one instant between its
// start and its end. The state is the number of revisions that have taken effect, each before a watcher got it.
//
// Whatever has ended before a call puts only a lower bound on that call's state. So
// it is always right to choose the lowest state that explains it, and no search is needed.
func (t *taskChecker) isLinearizable() bool {
	states := append([]*Revision{nil}, t.Revisions...)
	chosenStates := make([]int, len(t.Calls))
	for callIndex, call := range t.Calls {
		if !hasObservedState(call) {
			continue
		}
		state := 0
		for index, revision := range t.Revisions {
			if revision.Received < call.Invoked {
				state = index + 1
			}
		}
		for index, earlier := range t.Calls[:callIndex] {
			if earlier.Returned < call.Invoked {
				state = max(state, chosenStates[index])
			}
		}
		for !t.explainsCall(states[state], call) {
			if state++; state == len(states) {
				return false
			}
		}
		chosenStates[callIndex] = state
	}
	return true
}

// explainsCall reports whether call may have its result while current, which is nil before the task exists, is in effect.
func (t *taskChecker) explainsCall(current *Revision, call *Call) bool {
	if call.Code == CodeNotFound || current == nil {
		return call.Code == CodeNotFound && current == nil
	}
	switch call.Method {
	case MethodListDecisions:
		return uint64(len(call.Decisions)) == current.Decision.Version
	case MethodSubmit:
		isSameSpec := call.Request.Digest == t.FirstSubmit.Request.Digest
		if call.Code == CodeAlreadyExists || !isSameSpec {
			return call.Code == CodeAlreadyExists && !isSameSpec
		}
	case MethodCancel:
		if !current.IsFinished() {
			return false
		}
	case MethodApprove, MethodDeny:
		if current.Decision.Outcome == OutcomeNeedsApproval && !current.IsFinished() {
			return false
		}
	}
	return call.Reply != nil && call.Reply.Revision == current.Revision
}

// checkLinearizability checks that all clients saw the task's revisions in one order that agrees with real time (P1).
func (t *taskChecker) checkLinearizability() {
	if t.isLinearizable() {
		return
	}
	var description strings.Builder
	for _, call := range t.Calls[:min(len(t.Calls), maxDescribedCalls)] {
		fmt.Fprintf(&description, "; %s from %v to %v: %s", call.Method, call.Invoked, call.Returned, call.Code)
		if call.Reply != nil {
			fmt.Fprintf(&description, ", revision %d", call.Reply.Revision)
		}
	}
	for _, revision := range t.Revisions[:min(len(t.Revisions), maxDescribedCalls)] {
		fmt.Fprintf(&description, "; revision %d was watched at %v", revision.Revision, revision.Received)
	}
	t.report(RuleNotLinearizable, t.Calls[0].Invoked, "no order explains the calls%s", description.String())
}
