package planner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// newFullShard returns a shard with 60 running tasks on each cell.
func newFullShard(t testing.TB, platformCount int) *testShard {
	s, random := newTestShard(t, platformCount, 16), rand.New(rand.NewPCG(1, 0))
	cells := slices.Collect(s.state.Cells(""))
	for index := range 60 * len(cells) {
		spec := s.newSpec(29, 20*second+random.Int64N(10*second), 60*second, onCell(cells[index%len(cells)].Record.Name))
		if random.IntN(2) == 0 {
			withMinPower(15)(spec)
		}
		command := newSubmitCommand(fmt.Sprint("task-", index), spec)
		command.GetSubmit().Tenant = fmt.Sprint("tenant-", random.IntN(3000))
		s.planner.Execute(s.now, command)
	}
	s.planner.TakeChanges()
	return s
}

// newFleetCut returns one command that publishes powerWatts for every cell.
func (s *testShard) newFleetCut(powerWatts int64) *pb.Command {
	cut := &pb.PublishCommand{}
	for cell := range s.state.Cells("") {
		cut.Publications = append(cut.Publications, s.newPublication(cell.Record.Name, powerWatts))
	}
	return &pb.Command{Kind: &pb.Command_Publish{Publish: cut}}
}

func TestCutShedsEachCellInOneTransaction(t *testing.T) {
	s := newFullShard(t, 2)
	s.changes = nil

	s.tryCommand(s.newFleetCut(1300))

	expectEqual(t, "transaction count", len(s.changes), 32)
	for index, change := range s.changes {
		if len(change.Cells) != 1 || len(change.Tasks) == 0 {
			t.Fatalf("transaction %d = %v, expected one cell with its shed tasks", index, change.Transaction)
		}
	}
}

func TestCutOfBothEndsOfAMove(t *testing.T) {
	s := newTestShard(t, 1, 2)
	s.submit("moving", 500, hour, 5*hour, onCell("p0-c0"))
	s.setDraining("p0-c0", true)
	expectEqual(t, "move target", s.tasks["moving"].Move.GetTarget(), "p0-c1")

	s.execute(s.newFleetCut(300))

	expectEqual(t, "reserved power", s.sumPower("moving"), 0)
}

func TestCutWithTwoPublicationsForOneCellKeepsTheNewer(t *testing.T) {
	s := newFullShard(t, 1)
	older, cut := s.newPublication("p0-c0", 1500), s.newFleetCut(1300)
	cut.GetPublish().Publications = slices.Insert(cut.GetPublish().Publications, 1, older)

	s.execute(cut)

	expectEqual(t, "power limit", s.state.Cell("p0-c0").Record.Telemetry.PowerLimit, 1300*watt)
}

// BenchmarkCut measures an unforecast 35% cut of 640 full cells.
func BenchmarkCut(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		s := newFullShard(b, 40)
		cut := s.newFleetCut(1300)
		measureHeap()
		b.StartTimer()
		s.planner.Execute(s.now+second, cut)
	}
}
