package planner_test

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestJobOfFailingCellWaitsBrieflyForPowerOnItsPartner(t *testing.T) {
	for busyTime, isPartnerExpected := range map[int64]bool{5 * minute: true, 4 * hour: false} {
		d := newPointPlane(t)
		id := d.submit("p0-c0", withLargeState)
		partner := d.findPartner(id)
		d.runAndRecordPoint(id, partner)
		d.submit(partner, func(spec *pb.Spec) {
			spec.Power, spec.MinPower, spec.StateBytes, spec.Duration, spec.MaxDuration = 1.75e6, 1.75e6, 0, busyTime, busyTime
		})

		d.publish("p0-c0", true)

		if move := d.state.Task(id).Move; move.GetTarget() == "" || (move.Target == partner) != isPartnerExpected {
			t.Errorf("move = %v while the partner %s is full for %d ms, expected is_partner=%v", move, partner, busyTime, isPartnerExpected)
		}
	}
}
