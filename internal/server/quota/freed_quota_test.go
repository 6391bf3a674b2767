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

func TestWaiterThatFitsGetsItsWholeShareInOneRound(t *testing.T) {
	for name, test := range map[string]struct {
		accounts []Account
		power    int64
	}{
		"beside a least share":             {[]Account{newPowerAccount(333, 0), newPowerAccount(333, 0), newPowerAccount(334, 0)}, 600},
		"beside a share that is not freed": {[]Account{newPowerAccount(700, 700), newPowerAccount(299, 0), newPowerAccount(1, 0)}, 200},
	} {
		test.accounts[1].waiters = []*ledgerpb.QuotaUse{{Power: 600, Rank: 1}}
		test.accounts[2].waiters = []*ledgerpb.QuotaUse{{Power: test.power}}

		for _, isRaising := range []bool{false, true} {
			for shard, share := range computeShares(&ledgerpb.Quota{RunningPower: 1000}, test.accounts, isRaising) {
				test.accounts[shard].Share = share
			}
		}

		if actual := test.accounts[2].Share.RunningPower; actual != test.power {
			t.Errorf("%s: running_power=%d, expected %d", name, actual, test.power)
		}
	}
}

func TestSuspendedOverrunGetsOnlyUnusedQuota(t *testing.T) {
	for heldPower, expectedShare := range map[int64]int64{0: 75, 400: 700} {
		accounts := []Account{newPowerAccount(1000, heldPower), newPowerAccount(1, 0)}
		accounts[1].waiters = []*ledgerpb.QuotaUse{{Power: 850, HasStarted: true}}
		if actual := computeShares(&ledgerpb.Quota{RunningPower: 1000}, accounts, false)[0].RunningPower; actual != expectedShare {
			t.Errorf("heldPower=%d: shard 0 has running_power=%d, expected %d", heldPower, actual, expectedShare)
		}
	}
}
