package planner

import (
	"fmt"
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// The horizon opens at 80 s, and the gap lasts from 100 s to 200 s.
func TestLargeTaskIsPlacedBeforeTheHorizonOpens(t *testing.T) {
	for _, testCase := range []struct {
		name           string
		powerWatts     int64
		deadline       int64
		expectedStatus pb.Status
	}{
		{"large task that expires in the gap", 1500, 170 * second, pb.Status_STATUS_STARTED},
		{"large task that outlasts the gap", 1500, 290 * second, pb.Status_STATUS_PENDING},
		{"small task", 400, 170 * second, pb.Status_STATUS_PENDING},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			s := newTestShard(t, 1, 1)
			s.setLinkPlanSetting(&pb.LinkPlan{Platform: "p0", GroundLink: []*pb.LinkStep{{Start: s.now + 100*second}, {Start: s.now + 200*second, BitsPerSecond: 1e9}}})
			s.submitMany("flexible", 17, 100, 300*second, 15*minute)
			s.submit("waiter", testCase.powerWatts, 20*second, testCase.deadline)

			s.advance(10 * second)

			expectEqual(t, "status", s.tasks["waiter"].Status, testCase.expectedStatus)
			for task := range s.state.Cell("p0-c0").StartedTasks {
				expectEqual(t, fmt.Sprint("uncovered work of ", task.RequestId), lifecycle.ComputeUncoveredWork(task), 0)
			}
		})
	}
}
