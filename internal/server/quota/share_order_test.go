package quota

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestOneShardGetsBothPowerAndEnergy(t *testing.T) {
	var accounts []Account
	for _, waiting := range []*ledgerpb.Quota{{RunningPower: 600, ReservedWork: 6000}, {RunningPower: 700, ReservedWork: 4200}} {
		accounts = append(accounts, Account{Share: &ledgerpb.Quota{}, Held: &ledgerpb.Quota{}, waiting: waiting})
	}
	shares := computeShares(&ledgerpb.Quota{RunningPower: 1000, ReservedWork: 7200}, accounts, true)
	for shard, share := range shares {
		if waiting := accounts[shard].waiting; share.RunningPower >= waiting.RunningPower && share.ReservedWork >= waiting.ReservedWork {
			return
		}
	}
	t.Errorf("shares = %v, expected one that covers its shard's waiting task", shares)
}
