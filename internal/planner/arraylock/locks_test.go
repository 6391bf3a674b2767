package arraylock

import (
	"slices"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
)

const lockTime = 1_000_000

// newLockedArray returns locks in which lock 1 has the tenant's array "tile" of 4.
func newLockedArray(t *testing.T) *Locks {
	var locks *Locks
	state := ledger.NewState()
	locks = NewLocks(state, commit.NewCommitter(state, func(*ledgerpb.Transaction) {}, func(change *ledger.Change) { locks.Observe(change) }))
	if result := locks.Execute(lockTime, newCommand(1, false, "tile")); result.Refusal != ledgerpb.Refusal_REFUSAL_NONE {
		t.Fatalf("result = %v, expected no refusal", result)
	}
	return locks
}

func newCommand(lockID uint64, isRelease bool, arrayIDs ...string) *ledgerpb.LockArraysCommand {
	command := &ledgerpb.LockArraysCommand{Tenant: "tenant", LockId: lockID, Release: isRelease, Sizes: map[string]uint32{}}
	for _, arrayID := range arrayIDs {
		command.Sizes[arrayID] = 4
	}
	return command
}

func TestLockRefusesOnlyOtherTasksWithAnIDOfItsArray(t *testing.T) {
	locks := newLockedArray(t)
	for _, test := range []struct {
		tenant, requestID string
		element           *umbrav1.ArrayElement
		age               int64
		isRefused         bool
	}{
		{"tenant", "tile-3", nil, Lifetime - 1, true},
		{"tenant", "tile-0", nil, 0, true},
		{"tenant", "tile-3", &umbrav1.ArrayElement{Index: 3, Size: 5}, 0, true},
		{"tenant", "tile-3", &umbrav1.ArrayElement{Index: 3, Size: 4}, 0, false},
		{"tenant", "tile-3", nil, Lifetime, false},
		{"tenant", "tile-4", nil, 0, false},
		{"tenant", "tile-03", nil, 0, false},
		{"tenant", "3", nil, 0, false},
		{"other", "tile-3", nil, 0, false},
	} {
		command := &ledgerpb.SubmitCommand{Tenant: test.tenant, RequestId: test.requestID, Spec: &ledgerpb.Spec{Array: test.element}}
		if refusal := locks.CheckSubmission(lockTime+test.age, command); (refusal != nil) != test.isRefused {
			t.Errorf("%+v: refusal = %v", test, refusal)
		}
	}
}

func TestOneHolderHasALockUntilItsReleaseOrExpiry(t *testing.T) {
	locks := newLockedArray(t)
	for index, step := range []struct {
		age           int64
		command       *ledgerpb.LockArraysCommand
		isRefused     bool
		expectedCount int
	}{
		{0, newCommand(2, false, "scene", "tile"), true, 1},
		{0, newCommand(2, true, "tile"), false, 1},
		{Lifetime - 1, newCommand(1, false, "tile"), false, 1},
		{Lifetime, newCommand(2, false, "tile"), true, 1},
		{Lifetime, newCommand(1, true, "tile"), false, 0},
		{Lifetime, newCommand(2, false, "scene", "tile"), false, 2},
		{2 * Lifetime, newCommand(3, false, "tile"), false, 1},
	} {
		result := locks.Execute(lockTime+step.age, step.command)
		count := len(slices.Collect(locks.state.Settings(keyPrefix)))
		if (result.Refusal != ledgerpb.Refusal_REFUSAL_NONE) != step.isRefused || count != step.expectedCount {
			t.Fatalf("step %d: result = %v with %d locks, expected isRefused=%t with %d", index, result, count, step.isRefused, step.expectedCount)
		}
	}
}
