package ledger

import (
	"errors"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestApplyRequiresAValidBeneficiaryOfAnEviction(t *testing.T) {
	for name, test := range map[string]struct {
		edit     func(victim, beneficiary *pb.Task)
		expected error
	}{
		"higher rank":             {func(_, _ *pb.Task) {}, nil},
		"same rank":               {func(_, beneficiary *pb.Task) { beneficiary.Rank = RankStandard }, ErrUnjustifiedEviction},
		"same rank, for a loan":   {func(victim, beneficiary *pb.Task) { beneficiary.Rank, victim.Eviction.RevokesLoan = RankStandard, true }, nil},
		"beneficiary is not live": {func(victim, _ *pb.Task) { victim.Eviction.BeneficiaryId++ }, ErrUnjustifiedEviction},
		"on another cell":         {func(_, beneficiary *pb.Task) { beneficiary.Cell = "p0-c1" }, ErrUnjustifiedEviction},
	} {
		f := newFixture(t)

		err := f.commit(func() {
			f.transaction.ChecksOccupancy = true
			victim, beneficiary := f.editJob(), f.addJob("p0-c0", startTime, 2000, 1)
			victim.Phase, victim.Reservation, victim.Move, beneficiary.Rank = PhaseStopping, nil, nil, RankCritical
			victim.Eviction = &pb.Eviction{Cause: pb.EvictionCause_EVICTION_CAUSE_PREEMPTION, BeneficiaryId: beneficiary.Id, TakesFootprint: true, Resource: umbrav1.Resource_RESOURCE_MEMORY}
			test.edit(victim, beneficiary)
		})

		if !errors.Is(err, test.expected) {
			t.Errorf("%s: error = %v, expected %v", name, err, test.expected)
		}
	}
}
