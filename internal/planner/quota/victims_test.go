package quota

import (
	"math"
	"slices"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func newAmount(power, devices int64) ledger.QuotaAmount {
	return ledger.QuotaAmount{ledger.QuotaPower: power, ledger.QuotaDevices: devices}
}

func TestEachQuotaVictimIsNecessary(t *testing.T) {
	holders := func(yield func(string, ledger.QuotaAmount) bool) {
		_ = yield("small", newAmount(50, 0)) && yield("large", newAmount(800, 0)) && yield("device", newAmount(100, 1000))
	}
	for excess, expectedVictims := range map[ledger.QuotaAmount][]string{
		newAmount(50, 0):     {"small"},
		newAmount(800, 0):    {"large"},
		newAmount(850, 0):    {"small", "large"},
		newAmount(0, 1000):   {"device"},
		newAmount(100, 1000): {"device"},
		newAmount(150, 1000): {"small", "device"},
	} {
		victims, isCovered := SelectVictims(excess, holders, math.MaxInt)

		if !isCovered || !slices.Equal(victims, expectedVictims) {
			t.Errorf("excess=%v: victims = %v, is_covered = %t, expected %v", excess, victims, isCovered, expectedVictims)
		}
	}
}

func TestClaimForADeviceOnAnotherShardSelectsOnlyItsHolder(t *testing.T) {
	program := &ledgerpb.QuotaUse{Amount: newAmount(50, 0).Encode(), Priority: umbrav1.Priority_PRIORITY_BATCH}
	training := &ledgerpb.QuotaUse{Amount: newAmount(100, 1000).Encode(), Priority: umbrav1.Priority_PRIORITY_STANDARD}
	donor, receiver := &allotment{report: &ledgerpb.QuotaReport{Holders: []*ledgerpb.QuotaUse{program, training}}}, &allotment{report: &ledgerpb.QuotaReport{}}
	d := &division{shards: []*allotment{donor, receiver}, spare: newAmount(1000, 0)}
	d.isLimited[ledger.QuotaPower], d.isLimited[ledger.QuotaDevices] = true, true

	fits := d.selectVictims(use{&ledgerpb.QuotaUse{Priority: umbrav1.Priority_PRIORITY_CRITICAL}, receiver, newAmount(100, 1000)})

	if !fits || !slices.Equal(donor.victims, []*ledgerpb.QuotaUse{training}) {
		t.Errorf("victims = %v, fits = %t, expected only %v", donor.victims, fits, training)
	}
}
