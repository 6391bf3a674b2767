package planner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// BenchmarkCut measures an unforecast 35% cut of 640 cells with 60 running tasks each.
func BenchmarkCut(b *testing.B) {
	const tasksPerCell = 60
	for b.Loop() {
		b.StopTimer()
		s, random := newTestShard(b, 40, 16), rand.New(rand.NewPCG(1, 0))
		cells := slices.Collect(s.state.Cells(""))
		for index := range tasksPerCell * len(cells) {
			spec := s.newSpec(29, 20*second+random.Int64N(10*second), 60*second, onCell(cells[index%len(cells)].Record.Name))
			if random.IntN(2) == 0 {
				withMinPower(15)(spec)
			}
			command := newSubmitCommand(fmt.Sprint("task-", index), spec)
			command.GetSubmit().Tenant = fmt.Sprint("tenant-", random.IntN(3000))
			s.planner.Execute(s.now, command)
		}
		s.planner.TakeChanges()
		cut := &pb.PublishCommand{}
		for _, cell := range cells {
			cut.Publications = append(cut.Publications, s.newPublication(cell.Record.Name, 1300))
		}
		measureHeap()
		b.StartTimer()

		s.planner.Execute(s.now+second, &pb.Command{Kind: &pb.Command_Publish{Publish: cut}})
		shedCount := 0
		for _, change := range s.planner.TakeChanges() {
			shedCount += len(change.Tasks)
		}
		b.ReportMetric(float64(shedCount), "shed-tasks")
	}
}
