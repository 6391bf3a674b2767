package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestEndedJobReleasesItsMemoryToABooking(t *testing.T) {
	s := newShardWithCriticalBooking(t)
	s.hasManualExits = true
	s.advance(57 * second)
	job := s.tasks["job"]
	report := &pb.JobEndReport{Instance: &pb.Instance{TaskId: job.Id, Epoch: job.Epoch}}
	s.execute(&pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: job.Cell, Kind: &pb.Report_JobEnd{JobEnd: report}}}})
	expectEqual(t, "has_job_ended", ledger.HasJobExited(s.tasks["job"]), true)
	s.advance(4 * second)
	s.expectFirstInstanceRunning("other/booking")
	s.expectStatus("job", pb.Status_STATUS_STARTED)
	expectEqual(t, "epoch", s.tasks["job"].Epoch, job.Epoch)
}

func TestScheduledEvictionOutlastsAQuotaPreemption(t *testing.T) {
	s := newShardWithCriticalBooking(t)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 150 * watt})
	s.submit("burst", 100, 3*second, 12*second, asCritical)
	expectEqual(t, "power during the preemption", s.sumPower("job"), 0)
	s.advance(5 * second)
	s.expectFirstInstanceRunning("job")
	s.advance(55*second + 100)
	s.expectFirstInstanceRunning("other/booking")
}

func TestJobResumesAfterACutAndSavesBeforeItsEviction(t *testing.T) {
	s := newShardWithCriticalBooking(t, withGracePeriod(3*second), func(spec *pb.Spec) { spec.Power, spec.MinPower = 400*watt, 400*watt })
	s.publish("p0-c0", 500)
	s.expectReservedWindow("other/booking", true)
	s.advance(20 * second)
	expectEqual(t, "power during the cut", s.sumPower("job"), 0)
	s.publish("p0-c0", 2000)
	s.advance(second)
	s.expectFirstInstanceRunning("job")
	expectEqual(t, "is saving 39 s before the eviction", s.tasks["job"].Move != nil, false)
	s.advance(35 * second)
	expectEqual(t, "is saving 4 s before the eviction", s.tasks["job"].Move != nil, true)
}

func TestCancelledBookingPostponesTheEvictionToTheNext(t *testing.T) {
	s := newShardWithCriticalBooking(t, withGracePeriod(3*second))
	s.submit("other/earlier", 100, 5*second, 30*second, asCritical, withMemory(cellMemory), onPlatform("p0"), startingAt(s.now+20*second))
	s.expectReservedWindow("other/earlier", true)
	s.advance(2 * second)
	s.cancel("other/earlier")
	s.advance(30 * second)
	s.expectFirstInstanceRunning("job")
	expectEqual(t, "is saving", s.tasks["job"].Move != nil, false)
	s.advance(29 * second)
	s.expectFirstInstanceRunning("other/booking")
}
