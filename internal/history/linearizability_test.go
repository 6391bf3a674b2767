package history

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

// newReadTask returns a checker of a task with one revision for each of receivedTimes.
func newReadTask(receivedTimes ...time.Duration) *taskChecker {
	task := &Task{}
	for index, received := range receivedTimes {
		revision := &Revision{}
		revision.Revision, revision.Received = uint64(index+1), received
		task.Revisions = append(task.Revisions, revision)
	}
	return &taskChecker{Task: task}
}

// addRead appends a call that got the given revision, or no task if that is 0.
func (t *taskChecker) addRead(invoked, returned time.Duration, revision uint64) {
	call := &Call{Method: MethodGet, Invoked: invoked, Returned: returned, Code: CodeNotFound}
	if revision > 0 {
		call.Code, call.Reply = CodeOK, &Status{Revision: revision}
	}
	t.Calls = append(t.Calls, call)
}

// searchAllOrders answers isLinearizable with a general checker, whose time is exponential in the concurrent calls.
func (t *taskChecker) searchAllOrders() bool {
	var operations []porcupine.Operation
	for _, call := range t.Calls {
		operations = append(operations, porcupine.Operation{Input: call, Call: int64(call.Invoked), Return: int64(call.Returned)})
	}
	for index, revision := range t.Revisions {
		operations = append(operations, porcupine.Operation{Input: index, Call: -1, Return: int64(revision.Received)})
	}
	states := append([]*Revision{nil}, t.Revisions...)
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return 0 },
		Step: func(state, input, _ any) (bool, any) {
			if call, isCall := input.(*Call); isCall {
				return t.explainsCall(states[state.(int)], call), state
			}
			return input == state, state.(int) + 1
		},
	}, operations)
}

func TestLinearizabilityAgreesWithExhaustiveSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawTime := func(limit int) time.Duration { return time.Duration(random.IntN(limit)) }
	verdictCounts := map[bool]int{}
	for index := range 5000 {
		checker := newReadTask(drawTime(20), drawTime(20), drawTime(20))
		var invoked time.Duration
		for range 1 + random.IntN(6) {
			invoked += drawTime(4)
			checker.addRead(invoked, invoked+drawTime(6), random.Uint64N(4))
		}
		expected := checker.searchAllOrders()
		verdictCounts[expected]++
		if checker.isLinearizable() != expected {
			t.Fatalf("history %d: isLinearizable = %t, expected %t", index, !expected, expected)
		}
	}
	if min(verdictCounts[true], verdictCounts[false]) < 500 {
		t.Errorf("verdictCounts = %v, expected at least 500 of each", verdictCounts)
	}
}

func TestStaleReadIsFoundAfterManyConcurrentCalls(t *testing.T) {
	checker := newReadTask(1, 10)
	for range 1000 {
		checker.addRead(2, 5, 1)
	}
	checker.addRead(11, 12, 1)
	if checker.isLinearizable() {
		t.Error("a read of revision 1 was accepted after revision 2 was watched")
	}
}
