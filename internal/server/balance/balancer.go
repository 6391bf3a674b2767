package balance

import (
	"slices"
	"time"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/slot"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
)

const (
	// RoundInterval is the interval between calls of Balancer.RecordRound.
	RoundInterval = time.Second
	// A shard is overloaded once its saturation has been at least minSaturation for minSaturatedRounds,
	// which outlasts the backlog of a failover. Up to maxSpareSaturation it can take more.
	minSaturation, maxSpareSaturation = 0.7, 0.4
	minSaturatedRounds                = 8
	// A move of slots lowers the rate of a saturated cluster for about minSlotMoveRounds, so a shorter overload moves none.
	minSlotMoveRounds = 30
	// An overloaded shard gives up one in slotStepDivisor of its slots at a time.
	slotStepDivisor = 6
	// A shard's slots stay within these multiples of its share of the platforms, whose power its tasks use first.
	minSlotRatio, maxSlotRatio = 0.5, 1.5
)

// Reports holds the loads of each server that has answered, by its name.
type Reports map[string][]*serverpb.ShardLoad

// Balancer runs on the leader of shard 0. Its state is only the recent rounds. The zero value is valid.
type Balancer struct {
	reports Reports
	// leaders, loads and saturatedRounds are indexed by shard.
	leaders         []string
	loads           []*serverpb.ShardLoad
	saturatedRounds [directory.MaxShards]int
}

// RecordRound reports whether a shard is overloaded. It starts to count again during
// a move of slots, and while a shard has no leader.
func (b *Balancer) RecordRound(current *directory.View, reports Reports) bool {
	b.reports = reports
	b.leaders, b.loads = make([]string, current.ShardCount), make([]*serverpb.ShardLoad, current.ShardCount)
	for server, loads := range reports {
		for _, load := range loads {
			if load.Shard < current.ShardCount {
				b.leaders[load.Shard], b.loads[load.Shard] = server, load
			}
		}
	}
	isSteady := len(current.PreviousSlots) == 0 && !slices.Contains(b.loads, nil)
	for shard, load := range b.loads {
		b.saturatedRounds[shard]++
		if !isSteady || load.Saturation < minSaturation {
			b.saturatedRounds[shard] = 0
		}
	}
	return slices.Max(b.saturatedRounds[:]) >= minSaturatedRounds
}

// Rebalance takes one step for the last round, in a directory that is being edited, and reports whether it changed that.
// It prefers to move a leader, because moving a slot copies its request IDs.
func (b *Balancer) Rebalance(edited directory.Directory) bool {
	if len(edited.PreviousSlots) > 0 || int(edited.CountReadyShards()) != len(b.loads) {
		return false
	}
	return b.moveLeader(edited) || b.moveSlots(edited)
}

func (b *Balancer) isOverloaded(shard int) bool {
	return b.saturatedRounds[shard] >= minSaturatedRounds
}

// moveLeader prefers another replica of an overloaded shard, if its server leads less than half of what the present one leads besides.
func (b *Balancer) moveLeader(edited directory.Directory) bool {
	for shard, leader := range b.leaders {
		replicas := edited.Shards[shard].Replicas
		// A preferred leader that answers is about to take over.
		if _, hasAnswered := b.reports[replicas[0]]; !b.isOverloaded(shard) || hasAnswered && replicas[0] != leader {
			continue
		}
		targetIndex, maxRate := 0, (b.sumRates(leader)-b.loads[shard].CommandsPerSecond)/2
		for index, server := range replicas {
			loads, hasAnswered := b.reports[server]
			if rate := b.sumRates(server); hasAnswered && rate < maxRate && !slices.ContainsFunc(loads, isBusy) {
				targetIndex, maxRate = index, rate
			}
		}
		if targetIndex > 0 {
			replicas[0], replicas[targetIndex] = replicas[targetIndex], replicas[0]
			return true
		}
	}
	return false
}

func isBusy(load *serverpb.ShardLoad) bool { return load.Saturation > maxSpareSaturation }

func (b *Balancer) sumRates(server string) (commandsPerSecond float64) {
	for _, load := range b.reports[server] {
		commandsPerSecond += load.CommandsPerSecond
	}
	return commandsPerSecond
}

// moveSlots gives slots of each overloaded shard to the shards that are not busy, each of which grows by at most one step.
func (b *Balancer) moveSlots(edited directory.Directory) bool {
	// allowances holds how many slots each shard may take or, if negative, give.
	allowances, slotCounts := make([]int, len(b.loads)), make([]int, len(b.loads))
	for _, home := range edited.Slots {
		slotCounts[home]++
	}
	for shard, platformCount := range edited.CountPlatforms() {
		share := float64(platformCount*slot.Count) / float64(max(1, len(edited.Platforms)))
		step := max(1, max(slotCounts[shard], int(share))/slotStepDivisor)
		if b.saturatedRounds[shard] >= minSlotMoveRounds {
			allowances[shard] = -max(0, min(step, slotCounts[shard]-int(minSlotRatio*share)))
		} else if !isBusy(b.loads[shard]) {
			allowances[shard] = max(0, min(step, int(maxSlotRatio*share)-slotCounts[shard]))
		}
	}
	slots := slices.Clone(edited.Slots)
	for index, home := range slots {
		target := slices.Index(allowances, slices.Max(allowances))
		if allowances[home] < 0 && allowances[target] > 0 {
			slots[index] = uint32(target)
			allowances[home]++
			allowances[target]--
		}
	}
	return edited.BeginSlotMove(slots)
}
