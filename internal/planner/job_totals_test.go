package planner

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
)

func computeJobTotals(cell *ledger.Cell, now int64) (totals ledger.JobTotals) {
	for task := range cell.Tasks() {
		if !ledger.IsStarted(task) || task.Cell != cell.Name {
			continue
		}
		if ledger.IsSlowed(task, now) {
			totals.SlowedCount++
		}
		workDone := ledger.EstimateWorkDone(task, now)
		totals.CellRiskWork += max(0, workDone-ledger.FindOffCellCheckpoint(task).GetWorkDone())
		totals.PlatformRiskWork += max(0, workDone-ledger.FindOffPlatformCheckpoint(task).GetWorkDone())
	}
	return totals
}

func (s *testShard) checkJobTotals() {
	s.Helper()
	for cell := range s.state.Cells("") {
		totals, _ := cell.SumJobs(s.now)
		expectEqual(s, "job totals of "+cell.Name, totals, computeJobTotals(cell, s.now))
	}
}

func TestJobTotalsFollowCutsAndPlannedSuspensions(t *testing.T) {
	t.Parallel()
	s, random := newTestShard(t, 1, 2), rand.New(rand.NewPCG(1, 0))
	for index := range 200 {
		s.submit(fmt.Sprint("job", index), 100+random.Int64N(200), (10+random.Int64N(100))*second, hour, withMinPower(50))
		if index%10 == 0 {
			s.publish(fmt.Sprint("p0-c", random.IntN(2)), 800+random.Int64N(1200), s.newStep(7*second, 600), s.newStep(15*second, 2000))
		}
		s.advance(random.Int64N(3 * second))
		s.checkJobTotals()
	}
}

func TestJobTotalsReadNoUnchangedLongJob(t *testing.T) {
	t.Parallel()
	s := newTestShard(t, 1, 1)
	s.submitMany("job", 50, 30, hour, 2*hour)
	s.advance(second)
	s.checkJobTotals()
	s.advance(10 * second)

	totals, readCount := s.state.Cell("p0-c0").SumJobs(s.now)

	expectEqual(t, "read count", readCount, 0)
	expectEqual(t, "work at risk", totals.CellRiskWork, 50*30*watt*11*second)
}
