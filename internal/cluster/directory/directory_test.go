package directory

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
)

func TestSelectReplicasBalancesReplicasAndLeaders(t *testing.T) {
	for _, shape := range []struct{ serverCount, shardCount, replicaCount int }{{3, 9, 3}, {15, 15, 3}, {6, 12, 3}, {5, 10, 3}, {9, 18, 3}, {16, 16, 5}} {
		layout := Directory{&directorypb.Directory{}}
		for index := range shape.serverCount {
			if err := layout.AddServer(fmt.Sprintf("s%02d", index), fmt.Sprintf("localhost:%d", index+1)); err != nil {
				t.Fatal(err)
			}
		}
		for range shape.shardCount {
			layout.Shards = append(layout.Shards, &directorypb.Shard{Replicas: layout.SelectReplicas(shape.replicaCount)})
		}
		var replicaCounts, leaderCounts []int
		for _, server := range layout.Servers {
			replicaCount, leaderCount := 0, 0
			for _, shard := range layout.Shards {
				if index := slices.Index(shard.Replicas, server.Name); index == 0 {
					replicaCount, leaderCount = replicaCount+1, leaderCount+1
				} else if index > 0 {
					replicaCount++
				}
			}
			replicaCounts, leaderCounts = append(replicaCounts, replicaCount), append(leaderCounts, leaderCount)
		}
		if slices.Max(replicaCounts) != slices.Min(replicaCounts) || slices.Max(leaderCounts) != slices.Min(leaderCounts) {
			t.Errorf("%+v: replica counts = %v, leader counts = %v, expected equal counts", shape, replicaCounts, leaderCounts)
		}
	}
}

func TestAssignPlatformsLeavesNoShardWithOnlyOne(t *testing.T) {
	for _, test := range []struct{ batchSizes, expectedCounts []int }{
		{[]int{1}, []int{1, 0, 0}},
		{[]int{2}, []int{2, 0, 0}},
		{[]int{5}, []int{3, 2, 0}},
		{[]int{7}, []int{3, 2, 2}},
		{[]int{1, 1, 1, 1}, []int{4, 0, 0}},
		{[]int{1, 2}, []int{3, 0, 0}},
		{[]int{1, 3, 1}, []int{3, 2, 0}},
	} {
		layout := Directory{&directorypb.Directory{Shards: []*directorypb.Shard{{}, {}, {}}}}.Edit()
		var platforms []string
		for _, batchSize := range test.batchSizes {
			for range batchSize {
				platforms = append(platforms, fmt.Sprint("p", len(platforms)))
			}
			layout.AssignPlatforms(slices.Concat(platforms, platforms))
		}
		if actual := layout.CountPlatforms(); !slices.Equal(actual, test.expectedCounts) {
			t.Errorf("batches of %v: platform counts = %v, expected %v", test.batchSizes, actual, test.expectedCounts)
		}
	}
}

func TestAddServerRefusesAddressesThatPeersCannotDial(t *testing.T) {
	for _, address := range []string{"", "host", ":7443", "0.0.0.0:7443", "[::]:7443", "host:0", "host:65536", "https://host:7443"} {
		if err := (Directory{&directorypb.Directory{}}).AddServer("a", address); err == nil {
			t.Errorf("AddServer accepted the address %q", address)
		}
	}
}

func TestRestoreKeepsTheMovesOfAnEarlierRelease(t *testing.T) {
	backedUp := Directory{&directorypb.Directory{FormatVersion: 2, Platforms: map[string]uint32{"moved": 0, "moved later": 0, "unchanged": 0}}}
	surviving := backedUp.Edit()
	surviving.Upgrade(3)
	surviving.Platforms["moved"], surviving.Platforms["moved later"], surviving.Platforms["added"] = 1, 1, 1
	surviving.SetAssignmentTime("moved later", 5)

	surviving.KeepUntimedAssignments(backedUp, time.UnixMilli(9))

	for platform, expected := range map[string]int64{"moved": 9, "added": 9, "moved later": 5, "unchanged": 0} {
		if assignedAt := surviving.GetAssignmentTime(platform); assignedAt != expected {
			t.Errorf("assignment time of platform %q = %d, expected %d", platform, assignedAt, expected)
		}
	}
}
