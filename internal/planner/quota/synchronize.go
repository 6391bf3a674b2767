package quota

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// Step is a command for one shard.
type Step struct {
	Shard   uint32
	Command *ledgerpb.Command
}

// PlanSteps returns the next steps for the shards of reports, which are about one tenant and in ascending order of shard.
// The steps make the records agree. If isSynchronized, they already do, and the steps move quota.
func PlanSteps(reports []*ledgerpb.QuotaReport) (steps []Step, isSynchronized bool) {
	// A shard takes part once it has the policy.
	reports = slices.DeleteFunc(slices.Clone(reports), func(report *ledgerpb.QuotaReport) bool { return report.ShardIndex == nil })
	if len(reports) == 0 {
		return nil, true
	}
	if steps := synchronizeRecords(reports); len(steps) > 0 {
		return steps, false
	}
	return balanceShares(reports), true
}

// synchronizeRecords returns the steps after which the records in reports agree: each has the latest limits, each gift is delivered,
// and a donor that a restore has set back knows its gifts again.
func synchronizeRecords(reports []*ledgerpb.QuotaReport) (steps []Step) {
	latest := slices.MaxFunc(reports, func(a, b *ledgerpb.QuotaReport) int { return cmp.Compare(a.Record.Version, b.Record.Version) })
	for _, report := range reports {
		record, shard := report.Record, int(report.GetShardIndex())
		own := ledger.GetOwnQuota(record)
		command := &ledgerpb.SyncQuotaCommand{Total: own}
		// Records from before 0.3.0 all have version 0. Among them, only that of shard 0 is known to be current.
		if latest.Record.Version > record.Version || latest.GetShardIndex() == 0 {
			command.Total = ledger.GetOwnQuota(latest.Record)
		}
		for _, peer := range reports {
			command.GivenByPeers = appendIfAhead(command.GivenByPeers, peer.GetShardIndex(), ledger.GetQuotaCounter(peer.Record.Given, shard), record.Received)
			command.ReceivedByPeers = appendIfAhead(command.ReceivedByPeers, peer.GetShardIndex(), ledger.GetQuotaCounter(peer.Record.Received, shard), record.Given)
		}
		if shard == 0 {
			command.Offset = correctOffset(reports)
		}
		if record.Total != nil || command.Offset != nil || !proto.Equal(command.Total, own) || len(command.GivenByPeers)+len(command.ReceivedByPeers) > 0 {
			steps = append(steps, Step{uint32(shard), &ledgerpb.Command{Kind: &ledgerpb.Command_SyncQuota{SyncQuota: command}}})
		}
	}
	return steps
}

// appendIfAhead appends amount, a counter of the shard peer, to updates if it exceeds its counterpart in counters.
func appendIfAhead(updates []*ledgerpb.PeerQuota, peer uint32, amount ledger.QuotaAmount, counters []*ledgerpb.QuotaVector) []*ledgerpb.PeerQuota {
	if amount.ExcessOver(ledger.GetQuotaCounter(counters, int(peer))).IsZero() {
		return updates
	}
	return append(updates, &ledgerpb.PeerQuota{Peer: peer, Amount: amount.Encode()})
}

// correctOffset returns the offset for shard 0 with which the migrated shares sum to the total, or nil if it has that one or that is unknown.
// Before 0.3.0, quota that was between two shards was in no record. The other offsets never change.
func correctOffset(reports []*ledgerpb.QuotaReport) *ledgerpb.QuotaVector {
	if lacksShard(reports) || slices.ContainsFunc(reports, func(report *ledgerpb.QuotaReport) bool { return report.Record.Total != nil }) {
		return nil
	}
	var offset ledger.QuotaAmount
	for _, report := range reports[1:] {
		offset = offset.Minus(ledger.DecodeQuotaAmount(report.Record.Offset))
	}
	if offset == ledger.DecodeQuotaAmount(reports[0].Record.Offset) {
		return nil
	}
	return offset.Encode()
}

// lacksShard reports whether a shard has no report.
func lacksShard(reports []*ledgerpb.QuotaReport) bool {
	return slices.ContainsFunc(reports, func(report *ledgerpb.QuotaReport) bool { return int(report.ShardCount) > len(reports) })
}
