package ledger

import (
	"errors"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestApplyChecksPhasesLeasesAndEvictions(t *testing.T) {
	abortMove := func(task *pb.Task) { task.Move = nil }
	exitJob := func(task *pb.Task) { task.Move, task.Phase = nil, PhaseExited }
	setRelease := func(time int64) func(*pb.Task) {
		return func(task *pb.Task) {
			task.Move = &pb.Move{}
			task.Eviction = &pb.Eviction{Cause: pb.EvictionCause_EVICTION_CAUSE_PREEMPTION, TakesFootprint: true, ReleaseAt: time}
		}
	}
	leasePower := func(power int64) func(*pb.Task) {
		return func(task *pb.Task) {
			task.Reservation, task.Lease = nil, &pb.Lease{Segments: []*pb.Segment{{End: 1 << 50, Power: power}}}
		}
	}
	for name, test := range map[string]struct {
		first, second func(*pb.Task)
		expected      error
	}{
		"phase agrees":               {abortMove, func(task *pb.Task) { task.Phase = PhaseActive }, nil},
		"phase contradicts status":   {abortMove, func(task *pb.Task) { task.Phase = PhaseWaiting }, ErrMalformed},
		"exited job runs again":      {exitJob, func(task *pb.Task) { task.Phase = PhaseActive }, ErrMalformed},
		"release is advanced":        {setRelease(2), setRelease(1), nil},
		"release is postponed":       {setRelease(2), setRelease(3), nil},
		"lease fits":                 {abortMove, leasePower(1), nil},
		"lease exceeds the limit":    {abortMove, leasePower(1 << 30), ErrOvercommitted},
		"lease beside a reservation": {abortMove, func(task *pb.Task) { task.Lease = &pb.Lease{} }, ErrMalformed},
	} {
		f := newFixture(t)
		firstErr := f.commit(func() { test.first(f.editJob()) })
		if err := f.commit(func() { test.second(f.editJob()) }); firstErr != nil || !errors.Is(err, test.expected) {
			t.Errorf("%s: errors = %v and %v, expected nil and %v", name, firstErr, err, test.expected)
		}
	}
}

func TestDecodingConvertsLegacyLifecycleFields(t *testing.T) {
	preempted := &pb.Decision{Reason: umbrav1.ReasonCode_REASON_CODE_PREEMPTED, Resource: umbrav1.Resource_RESOURCE_MEMORY}
	for name, test := range map[string]struct {
		task        *pb.Task
		isConverted func(*pb.Task) bool
	}{
		"ended job":       {&pb.Task{LegacyHasJobEnded: true}, HasJobExited},
		"evicting stop":   {&pb.Task{LegacyPendingStop: preempted}, IsEvicted},
		"suspending stop": {&pb.Task{LegacyPendingStop: &pb.Decision{Cell: "p0-c0"}}, func(task *pb.Task) bool { return IsStopping(task) && !IsEvicted(task) }},
		"evictor":         {&pb.Task{LegacyEvictorIds: []uint64{7}}, func(task *pb.Task) bool { return NeedsReconciliation(task) && task.Eviction.BeneficiaryId == 7 }},
		"reason alone":    {&pb.Task{Decision: preempted}, HasScheduledEviction},
		"lost overrun":    {&pb.Task{LegacyHasLostOverrun: true}, func(task *pb.Task) bool { return task.EstimatedDuration > 2*task.Spec.Duration }},
	} {
		test.task.Status, test.task.Spec = pb.Status_STATUS_STARTED, &pb.Spec{Duration: 60_000}
		task, err := DecodeStoredTask(encodeTask(test.task).encoded)
		if err != nil || !test.isConverted(task) {
			t.Errorf("%s: task = %v and error = %v, expected a converted record", name, task, err)
		}
	}
}
