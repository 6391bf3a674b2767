package quota

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

const standard = umbrav1.Priority_PRIORITY_STANDARD

// partition is a shardclient.Transport that reaches only some shards of a cluster.
type partition struct {
	cluster *testCluster
	shards  []uint32
	// beforeWrite, if not nil, runs before each command, which its error fails. The commands of one partition are serial.
	beforeWrite func() error
	mutex       sync.Mutex
}

var errUnreachable = status.Error(codes.Unavailable, "the shard is outside the partition")

func (p *partition) ExecuteBatch(ctx context.Context, shard uint32, commands []*ledgerpb.Command) ([]*ledgerpb.Result, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !slices.Contains(p.shards, shard) || p.beforeWrite != nil && p.beforeWrite() != nil {
		return nil, errUnreachable
	}
	return p.cluster.ExecuteBatch(ctx, shard, commands)
}

func (p *partition) Query(ctx context.Context, shard uint32, query *shardpb.Query) (*shardpb.QueryResult, error) {
	if !slices.Contains(p.shards, shard) {
		return nil, errUnreachable
	}
	return p.cluster.Query(ctx, shard, query)
}

// newEscrow returns the escrow of a server in the partition.
func (p *partition) newEscrow() *Escrow {
	escrow := p.cluster.newEscrow()
	escrow.Shards.Transport, escrow.IsAvailable = p, func(shard uint32) bool { return slices.Contains(p.shards, shard) }
	return escrow
}

// isolateShards gives the later rounds to a new server that reaches only shards.
func (c *testCluster) isolateShards(shards ...uint32) {
	c.escrow = (&partition{cluster: c, shards: shards}).newEscrow()
}

func (c *testCluster) cancelTask(shard int, requestID string) {
	c.executeCommand(shard, &ledgerpb.Command{Kind: &ledgerpb.Command_Cancel{Cancel: &ledgerpb.TaskKey{Tenant: testTenant, RequestId: requestID}}})
}

// expectSharesWithin fails if the shards may together use more than totalWatts. A least share counts as nothing.
func (c *testCluster) expectSharesWithin(totalWatts int64) {
	c.t.Helper()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var power int64
	for shard, state := range c.states {
		held, _ := c.planners[shard].MeasureTenant(testTenant)
		power += max(held.RunningPower, addEvenShares(state.Quota(testTenant), state.Policy()).RunningPower-leastShare.RunningPower)
	}
	if power > totalWatts*watt {
		c.t.Errorf("the shards may use %d mW, expected at most %d W", power, totalWatts)
	}
}

func TestShardsDivideOnlyTheirOwnSharesWithoutShardZero(t *testing.T) {
	c := newTestCluster(t, 3, 900)
	c.isolateShards(1, 2)
	c.submitTask(2, "fitting", 600, standard)
	c.advanceTime(second)
	c.submitTask(1, "excess", 100, standard)

	c.advanceTime(5 * second)

	c.expectTask(2, "fitting", "running 1")
	c.expectTask(1, "excess", "waiting 0")
	c.expectSharesWithin(900)
}

func TestCriticalTaskDropsNoJobForUnusedQuotaWithoutShardZero(t *testing.T) {
	c := newTestCluster(t, 3, 900)
	c.submitTask(1, "job", 300, standard)
	c.isolateShards(1, 2)
	c.submitTask(1, "critical", 300, umbrav1.Priority_PRIORITY_CRITICAL)

	c.advanceTime(5 * second)

	c.expectTask(1, "critical", "running 1")
	c.expectTask(1, "job", "running 1")
}

func TestWithheldShareIsUsedAfterAShardGoesDown(t *testing.T) {
	for name, test := range map[string]struct {
		shardCount, jobShard, waiterShard, nextShard int
		availableShards                              []uint32
	}{
		"by its waiter":                  {3, 1, 2, 2, []uint32{1, 2}},
		"by its shard, without shard 0":  {2, 1, 0, 1, []uint32{1}},
		"by shard 0, without its waiter": {2, 0, 1, 0, []uint32{0}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, test.shardCount, 900)
			c.submitTask(test.jobShard, "job", 800, standard)
			c.advanceTime(second)
			c.submitTask(test.waiterShard, "next", 800, standard)
			c.advanceTime(second)
			c.isolateShards(test.availableShards...)
			c.cancelTask(test.jobShard, "job")
			if test.nextShard != test.waiterShard {
				c.submitTask(test.nextShard, "next", 800, standard)
			}

			c.advanceTime(second)

			c.expectTask(test.nextShard, "next", "running 1")
			c.expectSharesWithin(900)
		})
	}
}

func TestShardZeroDistrustsTheBoundOfAShardThatGainedQuotaWithoutIt(t *testing.T) {
	c := newTestCluster(t, 3, 900)
	c.isolateShards(1, 2)
	c.submitTask(2, "job", 600, standard)
	c.advanceTime(second)

	c.isolateShards(0, 1)
	c.submitTask(0, "waiter", 500, standard)
	c.advanceTime(3 * second)

	c.expectTask(2, "job", "running 1")
	c.expectTask(0, "waiter", "waiting 0")
}

func TestShareInTransitToADeadShardReturnsAfterAnOutageOfShardZero(t *testing.T) {
	checkSharesAfterOutage := func(outageDuration int64) error {
		c := newTestCluster(t, 3, 900)
		lowered := proto.CloneOf(c.states[0].Quota(testTenant))
		lowered.RunningPower = 100 * watt
		c.executeCommand(0, &ledgerpb.Command{Kind: &ledgerpb.Command_SetQuota{SetQuota: lowered}})
		c.isolateShards(1)
		c.advanceTime(outageDuration)
		c.isolateShards(0, 1)
		c.advanceTime(5 * second)
		if power := c.states[0].Quota(testTenant).RunningPower + c.states[1].Quota(testTenant).RunningPower; power != 600*watt {
			return fmt.Errorf("the available shards have %d mW, expected 600 W", power)
		}
		return nil
	}

	require.NoError(t, checkSharesAfterOutage(0))
	require.ExpectedFailure(t, "two-outages-strand-quota-share", checkSharesAfterOutage(second))
}

func TestShardZeroReleasesTheSharesOfADefaultQuotaThatMovedWithoutIt(t *testing.T) {
	c := newTestCluster(t, 3, 0)
	require.NoError(t, c.escrow.ChangeDefaultQuota(t.Context(), nil, func(*ledgerpb.Quota) (*ledgerpb.Quota, error) { return &ledgerpb.Quota{RunningPower: 900 * watt}, nil }))
	c.advanceTime(2 * second)
	c.isolateShards(1, 2)
	c.submitTask(2, "job", 600, standard)
	c.advanceTime(2 * second)
	c.expectTask(2, "job", "running 1")
	c.cancelTask(2, "job")
	c.advanceTime(second)

	c.escrow = c.newEscrow()
	c.advanceTime(3 * second)

	for shard, state := range c.states {
		if share := state.Quota(testTenant); share.GetTotal() != nil {
			t.Errorf("share of shard %d = %v, expected the default", shard, share)
		}
	}
}

// Before any write of a coordinator, the tasks may change, the write may fail, or another coordinator may run a round.
func TestOverlappingCoordinatorsNeverExceedTheTotal(t *testing.T) {
	const shardCount, totalWatts = 4, 1000
	for seed := range uint64(100) {
		c, random := newTestCluster(t, shardCount, totalWatts), rand.New(rand.NewPCG(seed, 0))
		partitions, escrows, isRunning := make([]*partition, shardCount-1), make([]*Escrow, shardCount-1), make([]bool, shardCount-1)
		runRound := func() {
			if shard := random.IntN(shardCount); c.states[shard].FindTask(testTenant, "job") != nil {
				c.cancelTask(shard, "job")
			} else {
				c.submitTask(shard, "job", 100+random.Int64N(600), umbrav1.Priority(1+random.IntN(3)))
			}
			index := random.IntN(len(escrows))
			if isRunning[index] {
				return
			}
			if random.IntN(3) == 0 {
				partitions[index].shards = slices.DeleteFunc(listShards(shardCount)[index:], func(shard uint32) bool { return int(shard) > index && random.IntN(3) == 0 })
			}
			isRunning[index] = true
			escrows[index].ReconcileShards(t.Context())
			isRunning[index] = false
		}
		for index := range partitions {
			partitions[index] = &partition{cluster: c, shards: listShards(shardCount)[index:], beforeWrite: func() error {
				c.expectSharesWithin(totalWatts)
				switch random.IntN(16) {
				case 0:
					return errUnreachable
				case 1, 2:
					runRound()
				}
				return nil
			}}
			escrows[index] = partitions[index].newEscrow()
		}
		for range 40 {
			runRound()
			c.expectSharesWithin(totalWatts)
		}
		if t.Failed() {
			t.Fatalf("seed=%d", seed)
		}
	}
}

func TestShardThatMissedAChangeDoesNotRevertItWithoutShardZero(t *testing.T) {
	raiseQuota := func(*ledgerpb.Quota) (*ledgerpb.Quota, error) {
		return &ledgerpb.Quota{Tenant: testTenant, RunningPower: 3000 * watt}, nil
	}
	for name, isDefault := range map[string]bool{"own quota": false, "default quota": true} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3, 300)
			if isDefault {
				require.NoError(t, c.escrow.ChangeDefaultQuota(t.Context(), nil, func(*ledgerpb.Quota) (*ledgerpb.Quota, error) { return &ledgerpb.Quota{RunningPower: 300 * watt}, nil }))
				require.NoError(t, c.escrow.ChangeQuota(t.Context(), nil, testTenant, func(*ledgerpb.Quota) (*ledgerpb.Quota, error) {
					return &ledgerpb.Quota{Tenant: testTenant, Weight: 2}, nil
				}))
			}
			c.isolateShards(0, 2)
			// Both fail for shard 1, after shard 0 has committed the change.
			if isDefault {
				_ = c.escrow.ChangeDefaultQuota(t.Context(), nil, raiseQuota)
			} else {
				_ = c.escrow.ChangeQuota(t.Context(), nil, testTenant, raiseQuota)
			}
			c.advanceTime(2 * second)
			share := c.states[2].Quota(testTenant)
			if total := planner.AddQuotaDefaults(share.Total, c.states[2].Policy()); total.RunningPower != 3000*watt {
				t.Fatalf("shard 2 has the total %v, expected 3000 W", total)
			}

			c.isolateShards(1, 2)
			c.advanceTime(5 * second)

			if actual := c.states[2].Quota(testTenant); !proto.Equal(actual, share) {
				t.Errorf("shard 2 has the share %v, expected %v", actual, share)
			}
		})
	}
}
