package ledger

import (
	"errors"
	"math"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestApplyRefusesAGiftOfHeldQuota(t *testing.T) {
	// The share is 500 bytes, and an artifact holds 300. The counters wrap around.
	const counter = math.MaxInt64 - 100
	newRecord := func(giftBytes, receiptBytes int64) []*ledgerpb.Quota {
		return []*ledgerpb.Quota{{
			Tenant: "tenant", StorageBytes: 1000,
			Given:    []*ledgerpb.QuotaVector{{}, QuotaAmount{QuotaStorage: counter + giftBytes}.Encode()},
			Received: []*ledgerpb.QuotaVector{{}, QuotaAmount{QuotaStorage: counter + receiptBytes}.Encode()},
		}}
	}
	for name, test := range map[string]struct {
		transaction   *ledgerpb.Transaction
		expectedErr   error
		expectedShare int64
	}{
		"free quota":        {&ledgerpb.Transaction{Quotas: newRecord(200, 0)}, nil, 300},
		"held quota":        {&ledgerpb.Transaction{Quotas: newRecord(201, 0)}, ErrQuotaHeld, 500},
		"lost in a restore": {&ledgerpb.Transaction{Quotas: newRecord(600, 0), RestoresGifts: true}, nil, -100},
		"revoked gift":      {&ledgerpb.Transaction{Quotas: newRecord(-1, 0)}, ErrVersionMismatch, 500},
		"revoked receipt":   {&ledgerpb.Transaction{Quotas: newRecord(0, -1)}, ErrVersionMismatch, 500},
	} {
		state := NewState()
		state.Load(&ledgerpb.Transaction{
			Policy: &ledgerpb.Policy{ShardCount: 2}, Quotas: newRecord(0, 0),
			Objects: []*ledgerpb.Object{{Id: 1, Tenant: "tenant", Name: "artifact", ReservedBytes: 300}},
		})
		test.transaction.Sequence = 1

		_, err := state.Apply(test.transaction)

		if share := ComputeQuotaShare(state.Quota("tenant"), state.Policy())[QuotaStorage]; !errors.Is(err, test.expectedErr) || share != test.expectedShare {
			t.Errorf("%s: error = %v and share = %d, expected %v and %d", name, err, share, test.expectedErr, test.expectedShare)
		}
	}
}
