package planner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// checkTimelines fails if a cell holds more than its capacity, or its timeline differs from one that is built from the records.
func (s *testShard) checkTimelines() {
	records := &pb.Transaction{Tasks: s.state.Tasks(), Objects: s.state.Objects()}
	for cell := range s.state.Cells("") {
		records.Cells = append(records.Cells, cell.Record)
	}
	loaded := ledger.NewState()
	loaded.Load(records)
	for cell := range s.state.Cells("") {
		if vacancy := cell.GetVacancy(); min(vacancy.Get(timeline.Memory), vacancy.Get(timeline.Storage), vacancy.Get(timeline.Slots)) < 0 {
			s.Fatalf("vacancy of %s = %+v, expected no negative amount", cell.Name, vacancy)
		}
		actual, expected := cell.Timeline.Steps(s.now), loaded.Cell(cell.Name).Timeline.Steps(s.now)
		if actual[0].Reserved != expected[0].Reserved || !slices.Equal(actual[1:], expected[1:]) {
			s.Fatalf("timeline of %s = %+v, expected %+v", cell.Name, actual, expected)
		}
	}
}

// The harness also fails on any transaction that the ledger refuses.
func TestRandomCommandsKeepFootprintsWithinCapacity(t *testing.T) {
	if testing.Short() {
		t.Skip("takes several seconds")
	}
	t.Parallel()
	blockedCounts := map[string]int{}
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random, s := rand.New(rand.NewPCG(seed, 1)), newTestShard(t, 2, 2)
			heldPowers := map[string]int64{}
			for step := range 300 {
				s.changes = nil
				command := s.drawCommand(random, step)
				if spec := command.GetSubmit().GetSpec(); spec != nil {
					spec.MemoryBytes = random.Int64N(cellMemory / 2)
					if random.IntN(3) == 0 {
						asProgramWithState(random.Int64N(cellStorage / 4))(spec)
					}
				}
				s.tryCommand(command)
				s.advance(random.Int64N(3) * random.Int64N(300))
				if random.IntN(20) == 0 {
					for _, change := range slices.Backward(s.changes) {
						s.planner.Observe(s.state.Revert(change))
					}
					s.planner.BecomeLeader(s.now)
				}
				s.settle()
				s.checkDeferrals()
				s.checkReasons()
				s.checkPowerQuotas(heldPowers)
				s.checkTimelines()
			}
			for _, task := range s.tasks {
				blockedCounts[task.Decision.Resource.String()]++
			}
		})
	}
	if min(blockedCounts["RESOURCE_MEMORY"], blockedCounts["RESOURCE_STORAGE"]) < 20 {
		t.Errorf("last decisions by resource = %v, expected at least 20 each for memory and storage", blockedCounts)
	}
}
