package planner

import (
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/calls"
)

func TestLaterCallsDisplaceNoRecentRecord(t *testing.T) {
	t.Parallel()
	s := newTestShard(t, 2, 2)
	// All of these IDs are in one bucket.
	tryDeletion := func(index uint64) *pb.Result {
		return s.tryCommand(newDeleteCommand("a", 1+index*calls.TenantBucketCount))
	}
	const capacity = calls.MaxPageCount*calls.BucketCapacity + 1
	for index := range uint64(capacity) {
		expectEqual(t, "refusal without an artifact", tryDeletion(index).Refusal, pb.Refusal_REFUSAL_NOT_FOUND)
	}
	creation := newDeleteCommand("a", 2)
	creation.GetArtifact().Kind = &pb.ArtifactCommand_Create{Create: &pb.CreateArtifact{SizeBytes: 1, Digest: "ab"}}
	s.execute(creation)

	expectEqual(t, "refusal of the delayed attempt", tryDeletion(0).Refusal, pb.Refusal_REFUSAL_NOT_FOUND)
	expectEqual(t, "refusal beyond the capacity", tryDeletion(capacity).Refusal, pb.Refusal_REFUSAL_EXHAUSTED)
	index := uint64(capacity)
	for _, expectedPageCount := range []int{calls.MaxPageCount, calls.MaxPageCount, 2} {
		s.now += calls.Retention + int64(index-capacity)
		for range calls.BucketCapacity {
			tryDeletion(index)
			index++
		}
		pageCount := 0
		for setting := range s.state.Settings("") {
			if strings.HasPrefix(setting.Key, `calls/tenant/"a"/1/`) {
				pageCount++
			}
		}
		expectEqual(t, "page count", pageCount, expectedPageCount)
	}
}

func TestClockErrorDeletesNoObject(t *testing.T) {
	const step = 2 * ledger.DefaultObjectRetention
	s := newTestShard(t, 2, 2)
	creation := newDeleteCommand("a", 0)
	creation.GetArtifact().Kind = &pb.ArtifactCommand_Create{Create: &pb.CreateArtifact{SizeBytes: 1, Digest: "ab"}}
	id := s.execute(creation).Object.Id
	tickAfter := func(delay int64) {
		s.now += delay
		for s.planner.NextWakeTime() <= s.now {
			s.planner.Tick(s.now)
		}
	}
	for _, delay := range []int64{step, minute, 60 * minute} {
		tickAfter(delay)
		expectEqual(t, "the object exists soon after the step", s.state.Object(id) != nil, true)
	}
	tickAfter(24 * 60 * minute)
	expectEqual(t, "the object exists a day after the step", s.state.Object(id) != nil, false)
}
