package quota

import (
	"slices"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestWaitersOfAllShardsFormOneQueue(t *testing.T) {
	const batch, standard = umbrav1.Priority_PRIORITY_BATCH, umbrav1.Priority_PRIORITY_STANDARD
	// Of 500 W, a job holds 200 W for 60 ms. A standard task of 400 W waits on shard 0, and ten of 100 W on shard 1.
	for name, test := range map[string]struct {
		holderShard int
		small       *ledgerpb.QuotaUse
		expected    [2]int64
	}{
		"earlier tasks":                   {0, &ledgerpb.QuotaUse{Priority: standard, Rank: -1, Duration: 100}, [2]int64{100, 300}},
		"later tasks that end in time":    {0, &ledgerpb.QuotaUse{Priority: standard, Rank: 1, Duration: 10}, [2]int64{200, 300}},
		"later tasks that would delay":    {0, &ledgerpb.QuotaUse{Priority: standard, Rank: 1, Duration: 100}, [2]int64{500, 1}},
		"a lower priority":                {0, &ledgerpb.QuotaUse{Priority: batch, Rank: -1, Duration: 10}, [2]int64{500, 1}},
		"a lower priority that has a job": {1, &ledgerpb.QuotaUse{Priority: batch, Rank: -1, Duration: 10}, [2]int64{300, 100}},
	} {
		test.small.Power = 100
		share := &ledgerpb.Quota{RunningPower: 500}
		accounts := []Account{
			{Share: share, Held: &ledgerpb.Quota{}, waiting: &ledgerpb.Quota{RunningPower: 400}, waiters: []*ledgerpb.QuotaUse{{Power: 400, Priority: standard}}},
			{Share: share, Held: &ledgerpb.Quota{}, waiting: &ledgerpb.Quota{RunningPower: 1000}, waiters: slices.Repeat([]*ledgerpb.QuotaUse{test.small}, 10)},
		}
		holder := &accounts[test.holderShard]
		holder.Held.RunningPower, holder.holders = 200, []*ledgerpb.QuotaUse{{Power: 200, Duration: 60}}

		shares := computeShares(share, accounts, false)

		if actual := [2]int64{shares[0].RunningPower, shares[1].RunningPower}; actual != test.expected {
			t.Errorf("shares with %s = %v, expected %v", name, actual, test.expected)
		}
	}
}
