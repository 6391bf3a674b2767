package planner

import (
	"fmt"
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestPostponedJobKeepsMarginForObservedExitDelay(t *testing.T) {
	for exitDelay, expectedPower := range map[int64]int64{0: 0, second: 1800} {
		t.Run(fmt.Sprint("exitDelay=", exitDelay), func(t *testing.T) {
			s := newTestShard(t, 1, 1)
			s.hasManualExits = true
			for index := range 400 {
				task := s.submit(fmt.Sprint("sample", index), 1, second, hour)
				s.execute(newExitCommand(task, &pb.ExitReport{WorkDone: watt * second, ExitedAt: s.now - exitDelay}))
			}
			s.submit("holder", 1800, minute, minute+12*second)
			s.submit("critical", 1800, 10*second, hour, asCritical)

			expectEqual(t, "power of a job that postponement would leave 1.8 s of slack", s.sumPower("holder"), expectedPower)
		})
	}
}
