package quota

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// Tasks may take any of a shard's share between the two steps, and each step may reach only some shards.
func TestEscrowNeverPromisesMoreThanTheTotal(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		total := &ledgerpb.Quota{RunningPower: rapid.Int64Range(1, 10_000).Draw(t, "total")}
		accounts := make([]Account, rapid.IntRange(2, 6).Draw(t, "shard count"))
		for shard := range accounts {
			accounts[shard] = Account{Share: &ledgerpb.Quota{RunningPower: 1}, Held: &ledgerpb.Quota{}, waiting: &ledgerpb.Quota{}}
		}
		for step := range 12 {
			var promised int64
			for shard, share := range computeShares(total, accounts, step%2 == 1) {
				account := &accounts[shard]
				if rapid.Bool().Draw(t, "applied") {
					account.Share = share
				}
				account.Held.RunningPower = rapid.Int64Range(0, max(account.Held.RunningPower, account.Share.RunningPower)).Draw(t, "held")
				account.waiting.RunningPower = rapid.Int64Range(0, 5000).Draw(t, "waiting")
				promised += max(account.Share.RunningPower, account.Held.RunningPower)
			}
			// Each shard's share is at least 1 mW.
			if promised > total.RunningPower+int64(len(accounts)) {
				t.Fatalf("shards may hold %d, and the total is %d", promised, total.RunningPower)
			}
		}
	})
}

func TestShardWithoutAShareAdmitsNoTask(t *testing.T) {
	total := &ledgerpb.Quota{Tenant: "tenant", RunningPower: 1000}
	shares := computeShares(total, []Account{newPowerAccount(1000, 1000), newPowerAccount(1, 0)}, true)

	account := measureAccount(t, total, shares[1].RunningPower, 1, umbrav1.Priority_PRIORITY_STANDARD)

	var err error
	if heldPower := account.Held.RunningPower; heldPower != 0 {
		err = fmt.Errorf("shard 1 holds running_power=%d while shard 0 holds the total, expected 0", heldPower)
	}
	require.ExpectedFailure(t, "least-share-admits-a-milliwatt", err)
}
