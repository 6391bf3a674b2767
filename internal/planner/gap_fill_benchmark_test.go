package planner

import (
	"fmt"
	"math/rand/v2"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// BenchmarkContactShares plays orbits with staggered contacts at 1.2 times the budget, with jobs that follow their reservations exactly.
// It reports the share of the offered work that finishes, and the same for critical tasks.
func BenchmarkContactShares(b *testing.B) {
	for _, contactPercent := range []int64{100, 50, 25, 10} {
		b.Run(fmt.Sprint(contactPercent), func(b *testing.B) {
			offered, finished := map[bool]float64{}, map[bool]float64{}
			for seed := range b.N {
				for _, task := range playContacts(b, contactPercent, rand.New(rand.NewPCG(uint64(seed), 0))) {
					isCritical, work := task.Spec.Priority == umbrav1.Priority_PRIORITY_CRITICAL, float64(task.Spec.Power*task.Spec.Duration)
					if offered[isCritical] += work; task.Status == pb.Status_STATUS_SUCCEEDED {
						finished[isCritical] += work
					}
				}
			}
			b.ReportMetric((finished[false]+finished[true])/(offered[false]+offered[true]), "finished")
			b.ReportMetric(finished[true]/offered[true], "critical")
		})
	}
}

// playContacts returns the last records of the tasks of 24 orbits on 6 x 4 cells.
func playContacts(b *testing.B, contactPercent int64, random *rand.Rand) map[string]*pb.Task {
	const platformCount, orbitCount, orbit = 6, 24, 120 * second
	s := newTestShard(b, platformCount, 4)
	for index := range int64(platformCount) {
		plan := &pb.LinkPlan{Platform: fmt.Sprint("p", index)}
		for contact := s.now + index*orbit/platformCount; contactPercent < 100 && contact < s.now+(orbitCount+3)*orbit; contact += orbit {
			plan.GroundLink = append(plan.GroundLink, &pb.LinkStep{Start: contact + orbit*contactPercent/100}, &pb.LinkStep{Start: contact + orbit, BitsPerSecond: 1e9})
		}
		s.setLinkPlanSetting(plan)
	}
	s.silentCells = map[string]bool{}
	// A task needs 200 W for 66 s on average, and the cells have 40.8 kW of heat.
	const arrivalInterval = 270
	for elapsed := int64(0); elapsed < (orbitCount+5)*orbit; elapsed += arrivalInterval {
		for cell := range s.state.Cells("") {
			s.silentCells[cell.Name] = !s.state.IsInPlannedContact(cell.Record.Platform, s.now)
		}
		if duration := 12*second + random.Int64N(108*second); elapsed < orbitCount*orbit {
			option, maxSlack := specOption(asBatch), int64(2*orbit)
			if random.IntN(10) == 0 {
				option, maxSlack = asCritical, orbit/4
			}
			s.submit(fmt.Sprint("job", elapsed), 50+random.Int64N(300), duration, duration+5*second+random.Int64N(maxSlack), option)
		}
		s.advance(arrivalInterval)
	}
	return s.tasks
}
