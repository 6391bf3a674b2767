package quota

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestWaiterForDevicesHoldsBackNoPowerOnAnotherShard(t *testing.T) {
	newShard := func(amount ledger.QuotaAmount, priority umbrav1.Priority) *allotment {
		waiter := &ledgerpb.QuotaUse{Amount: amount.Encode(), Priority: priority, Duration: 60_000}
		return &allotment{report: &ledgerpb.QuotaReport{Waiters: []*ledgerpb.QuotaUse{waiter}}, command: &ledgerpb.GiveQuotaCommand{}}
	}
	training, plain := newShard(newAmount(100, 1000), umbrav1.Priority_PRIORITY_STANDARD), newShard(newAmount(50, 0), umbrav1.Priority_PRIORITY_BATCH)
	d := &division{shards: []*allotment{training, plain}, spare: newAmount(100, 0)}
	d.isLimited[ledger.QuotaPower], d.isLimited[ledger.QuotaDevices] = true, true

	d.serveWaiters()

	if !plain.hasGrant || training.hasGrant {
		t.Errorf("has_grant = %t without a device and %t with one, expected true and false", plain.hasGrant, training.hasGrant)
	}
}
