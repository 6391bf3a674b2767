package history

import (
	"fmt"
	"strings"

	"github.com/anishathalye/porcupine"
)

// newTaskModel returns the sequential specification of one task. Its state is the
// number of revisions that have taken effect. Each revision is an operation
// that ends when a watcher gets it, and each answered call is an operation that
// must be explained by the state at one instant between its start and its end.
func (t *taskChecker) newTaskModel() porcupine.Model {
	return porcupine.Model{
		Init: func() any { return 0 },
		Step: func(state, input, _ any) (bool, any) {
			revisionCount := state.(int)
			if index, isRevision := input.(int); isRevision {
				return index == revisionCount, revisionCount + 1
			}
			var current *Revision
			if revisionCount > 0 {
				current = t.Revisions[revisionCount-1]
			}
			return t.explainsCall(current, input.(*Call)), revisionCount
		},
	}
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
	var operations []porcupine.Operation
	var description strings.Builder
	for _, call := range t.Calls {
		if call.Code == CodeOK || call.Code == CodeNotFound || call.Code == CodeAlreadyExists {
			operations = append(operations, porcupine.Operation{Input: call, Call: int64(call.Invoked), Return: int64(call.Returned)})
		}
	}
	for index, revision := range t.Revisions {
		operations = append(operations, porcupine.Operation{Input: index, Call: int64(-Never), Return: int64(revision.Received)})
	}
	if len(t.Calls) == 0 || porcupine.CheckOperations(t.newTaskModel(), operations) {
		return
	}
	for _, operation := range operations[:min(len(operations), 20)] {
		if call, isCall := operation.Input.(*Call); !isCall {
			revision := t.Revisions[operation.Input.(int)]
			fmt.Fprintf(&description, "; revision %d was watched at %v", revision.Revision, revision.Received)
		} else if fmt.Fprintf(&description, "; %s from %v to %v: %s", call.Method, call.Invoked, call.Returned, call.Code); call.Reply != nil {
			fmt.Fprintf(&description, ", revision %d", call.Reply.Revision)
		}
	}
	t.report(RuleNotLinearizable, t.Calls[0].Invoked, "no order explains the calls%s", description.String())
}
