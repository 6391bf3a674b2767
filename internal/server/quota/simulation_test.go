package quota

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/quota"
)

var seedCount = flag.Uint64("seeds", 60, "the number of seeds of the quota simulation")

const (
	eventCount      = 600
	maxShardCount   = 5
	maxTaskWatts    = 700
	maxTaskDuration = 8 * second
)

var (
	errTotalExceeded  = errors.New("the shards may use more than the total")
	checkedDimensions = []int{ledger.QuotaPower, ledger.QuotaTasks}
	unknownBound      = ledger.QuotaAmount{ledger.QuotaPower: ledger.UnlimitedQuota, ledger.QuotaTasks: ledger.UnlimitedQuota}
)

// simulation runs the planners of several shards under servers that act on stale reports of any subset of
// them. The network loses, repeats and reorders their commands. Totals change, and shards are added and restored.
type simulation struct {
	*testCluster
	random *rand.Rand
	// reports holds the last report that any server has read of each shard.
	reports   map[uint32]*ledgerpb.QuotaReport
	network   []quota.Step
	taskCount int
	// deliversEarly plants a bug: a server tells the receiver of a gift before the donor has committed it.
	deliversEarly bool

	// bound is the most that the shards may use together, and lowestTotal the lowest total that any of them may have.
	bound, lowestTotal   ledger.QuotaAmount
	hasReachedEveryShard bool
	// restorePoints holds, for each shard, the length of its log from which it has its cells and its index.
	restorePoints []int
}

func newSimulation(t *testing.T, seed uint64) *simulation {
	random := rand.New(rand.NewPCG(seed, 0))
	s := &simulation{testCluster: newTestCluster(t, 2+random.IntN(3), 1000), random: random, reports: map[uint32]*ledgerpb.QuotaReport{}}
	s.bound = unknownBound
	require.NoError(t, s.runEvent(s.settleShares))
	return s
}

func (s *simulation) runEvents() error {
	events := slices.Concat(
		slices.Repeat([]func(){s.deliverStep}, 60), slices.Repeat([]func(){s.planSteps, s.advanceJobs}, 40),
		slices.Repeat([]func(){s.submitRandomTask, s.runPartialRound}, 12), slices.Repeat([]func(){s.changeTotal, s.settleShares}, 3),
		[]func(){s.growCluster, s.restoreShard})
	for index := range eventCount {
		if err := s.runEvent(events[s.random.IntN(len(events))]); err != nil {
			return fmt.Errorf("event %d: %w", index, err)
		}
	}
	return s.checkRecovery()
}

// runEvent runs event and checks the bound. After an event that has reached every shard,
// the tenant may exceed its total by no more than it did during that event.
func (s *simulation) runEvent(event func()) error {
	var earlierUses [maxShardCount]ledger.QuotaAmount
	for shard := range s.states {
		earlierUses[shard] = s.measureUse(shard)
	}
	s.hasReachedEveryShard = false
	event()
	if err := s.checkBound(); err != nil || !s.hasReachedEveryShard {
		return err
	}
	s.lowestTotal = quota.NewAccount(s.states[0], testTenant).Total
	peakUse := s.sumUse()
	for shard := range s.states {
		peakUse = peakUse.Plus(earlierUses[shard].ExcessOver(s.measureUse(shard)))
	}
	s.bound = s.lowestTotal.Plus(peakUse.ExcessOver(s.lowestTotal))
	for _, log := range s.logs[len(s.restorePoints):] {
		s.restorePoints = append(s.restorePoints, len(log))
	}
	return s.checkBound()
}

// measureUse returns the power and the count of the tasks of shard, without the ledger's own sums.
func (s *simulation) measureUse(shard int) (use ledger.QuotaAmount) {
	for _, task := range s.states[shard].Tasks() {
		if use[ledger.QuotaTasks]++; len(task.Reservation) > 0 {
			use[ledger.QuotaPower] += task.Spec.Power
		}
	}
	return use
}

// checkBound checks that what the shards use, or may take without asking, is within the bound.
func (s *simulation) checkBound() error {
	var usable ledger.QuotaAmount
	for shard, state := range s.states {
		use := s.measureUse(shard)
		usable = usable.Plus(use).Plus(quota.NewAccount(state, testTenant).Share.Min(s.bound).ExcessOver(use))
	}
	for _, dimension := range checkedDimensions {
		if s.bound[dimension] != ledger.UnlimitedQuota && usable[dimension] > s.bound[dimension] {
			return fmt.Errorf("dimension %d: usable=%d, bound=%d: %w", dimension, usable[dimension], s.bound[dimension], errTotalExceeded)
		}
	}
	return nil
}

// checkRecovery checks that, without faults, no quota is lost and every task gets its turn.
func (s *simulation) checkRecovery() error {
	s.escrow = s.newEscrow()
	s.advanceTime(2 * second)
	for dimension, total := range quota.NewAccount(s.states[0], testTenant).Total {
		if sum := s.sumShares()[dimension]; total != ledger.UnlimitedQuota && sum != total {
			return fmt.Errorf("dimension %d: the shares sum to %d, expected the total of %d", dimension, sum, total)
		}
	}
	require.NoError(s.t, s.setQuota(&ledgerpb.Quota{RunningPower: maxTaskWatts * watt, ReservedWork: maxTaskWatts * watt * maxTaskDuration}))
	s.bound = unknownBound
	require.NoError(s.t, s.runEvent(s.settleShares))
	for end := s.now + s.sumUse()[ledger.QuotaTasks]*(maxTaskDuration+2*second); s.sumUse()[ledger.QuotaTasks] > 0; {
		if s.advanceJobs(); s.now%second == 0 {
			s.escrow.ReconcileShards(s.t.Context())
		}
		if err := s.checkBound(); err != nil || s.now > end {
			return errors.Join(err, fmt.Errorf("the tenant still uses %v", s.sumUse()))
		}
	}
	return nil
}

func (s *simulation) sumUse() (use ledger.QuotaAmount) {
	for shard := range s.states {
		use = use.Plus(s.measureUse(shard))
	}
	return use
}

// settleShares lets one server reach every shard.
func (s *simulation) settleShares() {
	escrow, shardCount := s.newEscrow(), uint32(len(s.states))
	require.NoError(s.t, escrow.CopyPolicy(s.t.Context(), shardCount))
	require.NoError(s.t, escrow.balanceShares(s.t.Context(), listShards(shardCount), testTenant))
	s.hasReachedEveryShard = true
}

// selectShards returns the shards that one server can reach.
func (s *simulation) selectShards() []uint32 {
	return slices.DeleteFunc(listShards(uint32(len(s.states))), func(uint32) bool { return s.random.IntN(5) == 0 })
}

func (s *simulation) runPartialRound() {
	s.isolateShards(s.selectShards()...)
	s.escrow.ReconcileShards(s.t.Context())
}

func (s *simulation) planSteps() {
	var reports []*ledgerpb.QuotaReport
	for _, shard := range s.selectShards() {
		if s.reports[shard] == nil || s.random.IntN(4) > 0 {
			s.reports[shard] = s.planners[shard].ReportQuota(s.now, testTenant)
		}
		reports = append(reports, s.reports[shard])
	}
	steps, _ := quota.PlanSteps(reports)
	s.network = append(s.network, steps...)
	for _, step := range steps {
		for _, gift := range step.Command.GetGiveQuota().GetGifts() {
			if record := s.reports[step.Shard].Record; s.deliversEarly {
				given := ledger.GetQuotaCounter(record.Given, int(gift.Peer)).Plus(ledger.DecodeQuotaAmount(gift.Amount))
				delivery := &ledgerpb.SyncQuotaCommand{Total: record, GivenByPeers: []*ledgerpb.PeerQuota{{Peer: step.Shard, Amount: given.Encode()}}}
				s.network = append(s.network, quota.Step{Shard: gift.Peer, Command: &ledgerpb.Command{Kind: &ledgerpb.Command_SyncQuota{SyncQuota: delivery}}})
			}
		}
	}
}

func (s *simulation) deliverStep() {
	if len(s.network) == 0 {
		return
	}
	index := s.random.IntN(len(s.network))
	if step := s.network[index]; s.random.IntN(8) > 0 {
		require.Value(s.ExecuteBatch(s.t.Context(), step.Shard, []*ledgerpb.Command{step.Command}))
	}
	if s.random.IntN(4) > 0 {
		s.network = slices.Delete(s.network, index, index+1)
	}
}

func (s *simulation) submitRandomTask() {
	specEdits := []func(*ledgerpb.Spec){withDuration(1 + s.random.Int64N(maxTaskDuration))}
	if s.random.IntN(3) == 0 {
		specEdits = append(specEdits, forbidSuspension)
	}
	s.taskCount++
	command := s.newSubmitCommand(fmt.Sprint("task-", s.taskCount), 1+s.random.Int64N(maxTaskWatts), umbrav1.Priority(1+s.random.IntN(3)), specEdits...)
	require.Value(s.ExecuteBatch(s.t.Context(), s.random.Uint32N(uint32(len(s.states))), []*ledgerpb.Command{command}))
}

// advanceJobs ends the jobs that have almost done their work and some of the saves, and lets 100 ms pass.
func (s *simulation) advanceJobs() {
	for shard, state := range s.states {
		for _, listed := range state.Tasks() {
			if task := state.Task(listed.Id); ledger.IsStarted(task) && lifecycle.ComputeRemainingWork(s.now+100, task) == 0 {
				s.cancelTask(shard, task.RequestId)
			} else if task.GetMove() != nil && s.random.IntN(10) == 0 {
				s.completeSave(shard, task.RequestId)
			}
		}
	}
	s.advanceShards()
}

// changeTotal changes the tenant's own quota, or the default one. A change that fails may have reached any of the shards.
func (s *simulation) changeTotal() {
	limits := &ledgerpb.Quota{RunningPower: 200*watt + s.random.Int64N(1800*watt), LiveTasks: 1 + s.random.Int64N(20)}
	if s.random.IntN(2) == 0 {
		limits.ReservedWork = limits.RunningPower * maxTaskDuration / 2
	}
	s.isolateShards(s.selectShards()...)
	var err error
	if s.random.IntN(2) == 0 {
		err = s.setQuota(limits)
	} else if err = s.setDefaultQuota(limits); err == nil {
		err = s.setQuota(&ledgerpb.Quota{})
	}
	s.hasReachedEveryShard = err == nil
	total := ledger.ComputeQuotaTotal(limits, &ledgerpb.Policy{})
	s.lowestTotal = s.lowestTotal.Min(total)
	for dimension, raise := range total.ExcessOver(s.lowestTotal) {
		s.bound[dimension] = min(s.bound[dimension]+raise, ledger.UnlimitedQuota)
	}
}

func (s *simulation) growCluster() {
	if len(s.states) < maxShardCount {
		s.addShard()
		s.hasReachedEveryShard = true
	}
}

// restoreShard discards the end of a shard's log. Its lost gifts count twice until a server has reached their receivers.
func (s *simulation) restoreShard() {
	shard := s.random.IntN(len(s.states))
	s.truncateLog(shard, len(s.logs[shard])-s.random.IntN(1+len(s.logs[shard])-s.restorePoints[shard]))
}

func (s *simulation) truncateLog(shard, length int) {
	state := ledger.NewState()
	s.logs[shard] = s.logs[shard][:length]
	for _, encoded := range s.logs[shard] {
		transaction := &ledgerpb.Transaction{}
		require.NoError(s.t, transaction.UnmarshalVT(encoded))
		require.Value(state.ApplyCommitted(transaction))
	}
	s.states[shard], s.planners[shard] = state, planner.New(state)
	s.planners[shard].BecomeLeader(s.now)
	// No command outlasts a restore, which stops the servers.
	s.network = nil
	clear(s.reports)
	s.bound = unknownBound
}

func TestSimulatedShardsStayWithinTheTotalAndLoseNoQuota(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			require.NoError(t, newSimulation(t, seed).runEvents())
		})
	}
}

func TestSimulationDetectsADeliveryBeforeItsGift(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		s := newSimulation(t, seed)
		if s.deliversEarly = true; errors.Is(s.runEvents(), errTotalExceeded) {
			return
		}
	}
	t.Errorf("no seed failed with %q", errTotalExceeded)
}

func TestChangeAfterARestoreOfShardZeroOverridesTheLostOne(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 0)
	logLength := len(s.logs[0])
	require.NoError(t, errors.Join(s.setTotalPower(2000), s.setTotalPower(3000)))
	s.truncateLog(0, logLength)

	require.NoError(t, s.setTotalPower(600))

	s.expectShareSum(600)
}

func TestSimulationRepeatsFromItsSeed(t *testing.T) {
	t.Parallel()
	first, second := newSimulation(t, 1), newSimulation(t, 1)
	require.NoError(t, errors.Join(first.runEvents(), second.runEvents()))
	if !slices.EqualFunc(slices.Concat(first.logs...), slices.Concat(second.logs...), slices.Equal) {
		t.Error("two runs of one seed committed different transactions")
	}
}
