package directory

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
	"github.com/kobalt-orbital/umbra/internal/cluster/slot"
)

func countSlots(slots []uint32, shardCount int) []int {
	counts := make([]int, shardCount)
	for _, home := range slots {
		counts[home]++
	}
	return counts
}

func TestRebalanceSlotsFollowsPlatformsWithTheFewestMoves(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layout := Directory{&directorypb.Directory{Slots: make([]uint32, slot.Count), Platforms: map[string]uint32{}}}
		for range rapid.IntRange(1, 8).Draw(t, "round count") {
			layout.Shards = append(layout.Shards, &directorypb.Shard{})
			for _, shard := range rapid.SliceOfN(rapid.IntRange(0, len(layout.Shards)-1), 1, 30).Draw(t, "platforms") {
				layout.Platforms[fmt.Sprint(len(layout.Platforms))] = uint32(shard)
			}
			before := countSlots(layout.Slots, len(layout.Shards))
			layout.RebalanceSlots()
			expectedMoveCount := 0
			for shard, count := range countSlots(layout.Slots, len(layout.Shards)) {
				if expected := float64(slot.Count*layout.CountPlatforms()[shard]) / float64(len(layout.Platforms)); math.Abs(float64(count)-expected) >= 1 {
					t.Fatalf("shard %d has %d slots, expected %.1f", shard, count, expected)
				}
				expectedMoveCount += max(0, count-before[shard])
			}
			if actual := int(layout.CountMovingSlots()); actual != expectedMoveCount {
				t.Fatalf("%d slots move, expected %d", actual, expectedMoveCount)
			}
			moving := slices.Clone(layout.Slots)
			layout.Platforms[fmt.Sprint(len(layout.Platforms))] = 0
			if layout.RebalanceSlots(); expectedMoveCount > 0 && !slices.Equal(layout.Slots, moving) {
				t.Fatal("slots changed during a move")
			}
			layout.PreviousSlots = nil
		}
	})
}
