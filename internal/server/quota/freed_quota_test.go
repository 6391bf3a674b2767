package quota

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestNoShardReusesFreedQuotaWhileATaskOfAnotherWaits(t *testing.T) {
	accounts := []Account{newPowerAccount(400, 400), newPowerAccount(400, 400), newPowerAccount(100, 0)}
	accounts[2].waiters = []*ledgerpb.QuotaUse{{Power: 400}}

	for shard, share := range computeShares(&ledgerpb.Quota{RunningPower: 900}, accounts, false)[:2] {
		if share.RunningPower != 100 {
			t.Errorf("shard %d has running_power=%d, expected 100", shard, share.RunningPower)
		}
	}
}
