package balance

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
	"github.com/kobalt-orbital/umbra/internal/cluster/slot"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
)

// newDirectory returns one shard for each list of replicas, with equal platforms and slots.
func newDirectory(replicaLists ...[]string) directory.Directory {
	content := &directorypb.Directory{Platforms: map[string]uint32{}}
	for shard, replicas := range replicaLists {
		content.Shards = append(content.Shards, &directorypb.Shard{Replicas: replicas})
		content.Platforms[fmt.Sprint("p", shard)] = uint32(shard)
	}
	for index := range slot.Count {
		content.Slots = append(content.Slots, uint32(index%len(replicaLists)))
	}
	return directory.Directory{Directory: content}
}

func countSlots(current directory.Directory) []int {
	slotCounts := make([]int, len(current.Shards))
	for _, home := range current.Slots {
		slotCounts[home]++
	}
	return slotCounts
}

// playRounds offers totalRate to servers of the given capacities, and applies each step at once. It returns the number of steps.
func playRounds(current directory.Directory, capacities map[string]float64, totalRate float64, roundCount int) (stepCount int) {
	var balancer Balancer
	for range roundCount {
		reports, offered := Reports{}, map[string]float64{}
		for server := range capacities {
			reports[server] = nil
		}
		for shard, slotCount := range countSlots(current) {
			leader, rate := current.Shards[shard].Replicas[0], totalRate*float64(slotCount)/slot.Count
			reports[leader] = append(reports[leader], &serverpb.ShardLoad{Shard: uint32(shard), CommandsPerSecond: rate})
			offered[leader] += rate
		}
		for server, loads := range reports {
			for _, load := range loads {
				if offered[server] > capacities[server] {
					load.Saturation = 1
				}
			}
		}
		if balancer.RecordRound(directory.NewView(current), reports) && balancer.Rebalance(current) {
			balancer, current.PreviousSlots = Balancer{}, nil
			stepCount++
		}
	}
	return stepCount
}

func TestSlotsLeaveOnlyAShardThatStaysSaturatedBesideSpareOnes(t *testing.T) {
	for name, test := range map[string]struct {
		capacities                    [4]float64
		roundCount, expectedStepCount int
		expected                      []int
	}{
		"no overload":     {[4]float64{300, 300, 300, 300}, 200, 0, []int{256, 256, 256, 256}},
		"all overloaded":  {[4]float64{100, 200, 200, 200}, 200, 0, []int{256, 256, 256, 256}},
		"short overload":  {[4]float64{180, 300, 300, 300}, minSlotMoveRounds - 1, 0, []int{256, 256, 256, 256}},
		"a slow server":   {[4]float64{180, 300, 300, 300}, 200, 2, []int{172, 284, 284, 284}},
		"the lower limit": {[4]float64{1, 400, 400, 400}, 200, 4, []int{128, 299, 299, 298}},
	} {
		current := newDirectory([]string{"a", "b"}, []string{"b", "c"}, []string{"c", "d"}, []string{"d", "a"})
		capacities := map[string]float64{"a": test.capacities[0], "b": test.capacities[1], "c": test.capacities[2], "d": test.capacities[3]}
		stepCount := playRounds(current, capacities, slot.Count, test.roundCount)
		if actual := countSlots(current); !slices.Equal(actual, test.expected) || stepCount != test.expectedStepCount {
			t.Errorf("%s: slots = %v after %d steps, expected %v after %d", name, actual, stepCount, test.expected, test.expectedStepCount)
		}
	}
}

func TestLeaderLeavesAServerThatLeadsTwoShardsForAnIdleOne(t *testing.T) {
	current := newDirectory([]string{"a", "silent", "b"}, []string{"a", "b", "silent"})
	stepCount := playRounds(current, map[string]float64{"a": 600, "b": 600}, slot.Count, 100)
	if leaders := current.Shards[0].Replicas[0] + current.Shards[1].Replicas[0]; leaders != "ba" || stepCount != 1 || current.SlotTableVersion != 0 {
		t.Errorf("leaders = %s after %d steps and %d moves of slots, expected ba after 1 and 0", leaders, stepCount, current.SlotTableVersion)
	}
}

func TestLeaderThatAnElectionChoseMovesWhileThePreferredOneIsDown(t *testing.T) {
	current := newDirectory([]string{"down", "a", "b"}, []string{"a", "down"})
	reports := Reports{"a": {{Shard: 0, Saturation: 1, CommandsPerSecond: 500}, {Shard: 1, Saturation: 1, CommandsPerSecond: 500}}, "b": nil}
	var balancer Balancer
	for range minSaturatedRounds {
		balancer.RecordRound(directory.NewView(current), reports)
	}
	if balancer.Rebalance(current); current.Shards[0].Replicas[0] != "b" {
		t.Errorf("replicas = %v, expected b first", current.Shards[0].Replicas)
	}
}

func TestNothingMovesWhileAShardHasNoReport(t *testing.T) {
	var balancer Balancer
	for range 2 * minSaturatedRounds {
		if balancer.RecordRound(directory.NewView(newDirectory([]string{"a"}, []string{"b"})), Reports{"a": {{Saturation: 1}}, "b": nil}) {
			t.Fatal("shard 0 counts as overloaded, expected no verdict without the load of shard 1")
		}
	}
}

func TestMonitorAveragesTheShardsThatTheServerLeads(t *testing.T) {
	var monitor Monitor
	monitor.RecordSamples(map[uint32]Sample{7: {}})
	for index := range uint64(20 * averagedSamples) {
		monitor.RecordSamples(map[uint32]Sample{3: {HasBacklog: index%2 == 0, ExecutedCommands: 1_000_000 + 100*index}})
	}
	if loads := monitor.ListLoads(); len(loads) != 1 || loads[0].Shard != 3 || math.Abs(loads[0].Saturation-0.5) > 0.05 || math.Abs(loads[0].CommandsPerSecond-1000) > 1 {
		t.Errorf("loads = %v, expected shard 3 with a saturation of 0.5 and 1,000 commands a second", loads)
	}
}
