package planner

import (
	"strings"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/quota"
)

func (s *testShard) reportQuota() *pb.QuotaReport { return s.planner.ReportQuota(s.now, "default") }

func (s *testShard) getHeldQuota() *pb.Quota {
	return s.planner.state.GetHeldQuota("default").ToQuota()
}

func (s *testShard) giveQuota(command *pb.GiveQuotaCommand) {
	s.Helper()
	command.Tenant = "default"
	s.execute(&pb.Command{Kind: &pb.Command_GiveQuota{GiveQuota: command}})
}

// encodePowerLimit returns a limit of limitWatts, and none in the other dimensions.
func encodePowerLimit(limitWatts int64) *pb.QuotaVector {
	const unlimited = ledger.UnlimitedQuota
	return ledger.QuotaAmount{limitWatts * watt, unlimited, unlimited, unlimited, unlimited}.Encode()
}

// setPowerShare makes the shard one of two, whose tasks may use shareWatts of a total of 3,000 W.
func (s *testShard) setPowerShare(shareWatts int64) {
	s.Helper()
	if s.planner.state.Policy().ShardCount == 0 {
		s.setPolicy(&pb.Policy{ShardCount: 2})
		s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 3000 * watt})
	}
	s.giveQuota(&pb.GiveQuotaCommand{Ceilings: []*pb.QuotaCeiling{{MaxPriority: umbrav1.Priority_PRIORITY_CRITICAL, Limit: encodePowerLimit(shareWatts)}}})
}

// reclaimShare evicts for a critical task of another shard, until the tenant holds at most limitWatts.
func (s *testShard) reclaimShare(limitWatts, slack int64) {
	s.Helper()
	const maxPriority = umbrav1.Priority_PRIORITY_STANDARD
	s.giveQuota(&pb.GiveQuotaCommand{
		Ceilings: []*pb.QuotaCeiling{{MaxPriority: maxPriority, Limit: encodePowerLimit(limitWatts)}},
		Reclaim:  &pb.QuotaReclaim{MaxPriority: maxPriority, Limit: encodePowerLimit(limitWatts), Slack: slack},
	})
}

func TestTenantThatItsOwnShareHoldsBackIsListedWhileItWaits(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.setPolicy(&pb.Policy{ShardCount: 2})
	s.setQuota(&pb.Quota{Tenant: "default", LiveTasks: 2})
	s.submit("a", 1, minute, hour)
	expectEqual(t, "short tenants within the share", len(s.planner.ListQuotaLimitedTenants()), 0)

	expectEqual(t, "refusal", s.tryCommand(newSubmitCommand("b", s.newSpec(1, minute, hour))).Refusal, pb.Refusal_REFUSAL_EXHAUSTED)

	expectEqual(t, "short tenants", strings.Join(s.planner.ListQuotaLimitedTenants(), ","), "default")
	expectEqual(t, "refused amount", ledger.DecodeQuotaAmount(s.reportQuota().Refused), ledger.QuotaAmount{ledger.QuotaTasks: 1})
	s.advance(quota.RefusalLifetime)
	s.cancel("a")
	expectEqual(t, "short tenants after the refusal has expired", len(s.planner.ListQuotaLimitedTenants()), 0)
}

func TestShardGivesOnlyWhatNoTaskHolds(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.setPowerShare(1500)
	s.submit("job", 1000, minute, hour)

	s.giveQuota(&pb.GiveQuotaCommand{Gifts: []*pb.PeerQuota{{Peer: 1, Amount: ledger.QuotaAmount{ledger.QuotaPower: 1200 * watt}.Encode()}}})

	expectEqual(t, "given amount", ledger.GetQuotaCounter(s.reportQuota().Record.Given, 1), ledger.QuotaAmount{ledger.QuotaPower: 500 * watt})
}
