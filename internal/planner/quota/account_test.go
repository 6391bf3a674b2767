package quota

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
)

func TestExceededEnergyQuotaDoesNotBlockADemandWithoutWork(t *testing.T) {
	demand := ledger.QuotaAmount{ledger.QuotaPower: 100}
	if cause, isExceeded := DescribeExcess(demand, ledger.QuotaAmount{ledger.QuotaPower: 100, ledger.QuotaWork: -1}); isExceeded {
		t.Errorf("cause = %+v, expected no excess", cause)
	}
}
