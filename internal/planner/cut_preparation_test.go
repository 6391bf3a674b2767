package planner

import (
	"slices"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func (s *testShard) executeCut(publication *pb.Publication, cut *PreparedCut) pb.Refusal {
	return s.planner.ExecuteCut(s.now, &pb.PublishCommand{Publications: []*pb.Publication{publication}}, cut).Refusal
}

func TestConcurrentPreparationCommitsTheSameTransactions(t *testing.T) {
	t.Parallel()
	listChanges := func(isConcurrent bool) []*ledger.Change {
		s := newFullShard(t, 1)
		// With an energy quota and a start delay, a demand reads the task's present record.
		for _, task := range s.state.Tasks()[:200] {
			s.planner.Execute(s.now, &pb.Command{Kind: &pb.Command_SetQuota{SetQuota: &pb.Quota{Tenant: task.Tenant, ReservedWork: 1000 * watt * hour}}})
			s.planner.margins.ObserveExit(s.now+second, task, &pb.ExitReport{ExitedAt: s.now + second})
		}
		publications := s.newFleetCut(1300).GetPublish().Publications
		cuts := make([]PreparedCut, len(publications))
		var group sync.WaitGroup
		readCount := s.state.ReadCount()
		s.state.RunReadOnly(func() {
			for index, publication := range publications {
				if group.Go(func() { s.planner.PrepareCut(s.now, publication, &cuts[index]) }); !isConcurrent {
					group.Wait()
				}
			}
			group.Wait()
		})
		expectEqual(t, "read count", s.state.ReadCount(), readCount)
		for index, publication := range publications {
			revision := cuts[index].revisions[0]
			expectEqual(t, "refusal", s.executeCut(publication, &cuts[index]), pb.Refusal_REFUSAL_NONE)
			expectEqual(t, "the prepared revision is committed", s.state.Task(revision.Id) == revision, true)
		}
		return s.planner.TakeChanges()
	}

	if !slices.EqualFunc(listChanges(true), listChanges(false), func(a, b *ledger.Change) bool { return proto.Equal(a.Transaction, b.Transaction) }) {
		t.Error("concurrent and serial preparation committed different transactions")
	}
}

func TestPreparedCutIsDiscardedIfATaskOfItsCellHasChanged(t *testing.T) {
	t.Parallel()
	s := newTestShard(t, 1, 2)
	s.submit("moving", 500, hour, 5*hour, onCell("p0-c0"))
	s.setDraining("p0-c0", true)
	publications, cuts := s.newFleetCut(300).GetPublish().Publications, make([]PreparedCut, 2)
	for index, publication := range publications {
		s.planner.PrepareCut(s.now, publication, &cuts[index])
		expectEqual(t, "revision count", len(cuts[index].revisions), 1)
	}

	for index, publication := range publications {
		expectEqual(t, "refusal", s.executeCut(publication, &cuts[index]), pb.Refusal_REFUSAL_NONE)
	}
}

func TestPreparedCutIsDiscardedAfterANewerPublication(t *testing.T) {
	t.Parallel()
	s := newTestShard(t, 1, 1)
	older, cut := s.newPublication("p0-c0", 1500), &PreparedCut{}
	s.planner.PrepareCut(s.now, older, cut)
	s.executeCut(s.newPublication("p0-c0", 1300), &PreparedCut{})

	expectEqual(t, "refusal", s.executeCut(older, cut), pb.Refusal_REFUSAL_NONE)
	expectEqual(t, "power limit", s.state.Cell("p0-c0").Record.Telemetry.PowerLimit, 1300*watt)
}
