package submission

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

func TestOverflowIsOfferedOnlyToAShardThatServesTheTaskBetter(t *testing.T) {
	newProbe := func(pressure, maxCellWatts int64) *shardpb.QueryResult {
		return &shardpb.QueryResult{PressurePermille: pressure, MaxCellPower: 1000 * maxCellWatts}
	}
	view := directory.NewView(directory.Directory{Directory: &directorypb.Directory{
		Shards: []*directorypb.Shard{{}, {}}, Platforms: map[string]uint32{"p0": 0, "p1": 1},
	}})
	for name, test := range map[string]struct {
		home, other *shardpb.QueryResult
		isOffered   bool
	}{
		"a similar backlog":                 {newProbe(450, 1800), newProbe(420, 1800), false},
		"a shorter backlog":                 {newProbe(450, 1800), newProbe(300, 1800), true},
		"idle power":                        {newProbe(-500, 1800), newProbe(-200, 1800), true},
		"idle cells that are too small":     {newProbe(450, 1800), newProbe(-1000, 600), false},
		"a home whose cells are too small":  {newProbe(-1000, 600), newProbe(450, 1800), true},
		"cells that are too small on both":  {newProbe(450, 600), newProbe(0, 600), false},
		"a shard that has failed its probe": {newProbe(450, 1800), nil, false},
	} {
		router := &Router{DrawIndex: func(int) int { return 0 }}
		router.RecordProbe(0, test.home)
		router.RecordProbe(1, test.other)
		submit := &ledgerpb.SubmitCommand{Spec: &ledgerpb.Spec{MinPower: 1_000_000}}
		router.routeSubmission(view, submit, 0)
		if isOffered := submit.GetOverflowTo() == 1; isOffered != test.isOffered || submit.ForwardTo != nil {
			t.Errorf("%s: command = {%v}, expected an offer: %v", name, submit, test.isOffered)
		}
	}
}

func TestTaskLeavesAHomeWhoseNextContactIsTooLate(t *testing.T) {
	view := directory.NewView(directory.Directory{Directory: &directorypb.Directory{
		Shards: []*directorypb.Shard{{}, {}}, Platforms: map[string]uint32{"p0": 0, "p1": 1},
	}})
	for name, test := range map[string]struct {
		home, other *shardpb.QueryResult
		isForwarded bool
	}{
		"a late home":                       {&shardpb.QueryResult{NextContactAt: 91}, &shardpb.QueryResult{NextContactAt: 50}, true},
		"a home that is later, but in time": {&shardpb.QueryResult{NextContactAt: 90}, &shardpb.QueryResult{NextContactAt: 50}, false},
		"two late shards":                   {&shardpb.QueryResult{NextContactAt: 200}, &shardpb.QueryResult{NextContactAt: 100}, false},
		"a home that is being restored":     {&shardpb.QueryResult{NextContactAt: 200, Reconciling: true}, &shardpb.QueryResult{NextContactAt: 50}, false},
		"a shard that has failed its probe": {&shardpb.QueryResult{NextContactAt: 200}, nil, false},
	} {
		router := &Router{DrawIndex: func(int) int { return 0 }}
		router.RecordProbe(0, test.home)
		router.RecordProbe(1, test.other)
		submit := &ledgerpb.SubmitCommand{Spec: &ledgerpb.Spec{MinPower: 1, Duration: 10, Deadline: 100}}
		router.routeSubmission(view, submit, 0)
		if isForwarded := submit.GetForwardTo() == 1; isForwarded != test.isForwarded {
			t.Errorf("%s: command = {%v}, expected isForwarded=%t", name, submit, test.isForwarded)
		}
	}
}

func TestShardWhoseCellsAreTooSmallIsNotEligible(t *testing.T) {
	view := directory.NewView(directory.Directory{Directory: &directorypb.Directory{
		Shards: []*directorypb.Shard{{}, {}}, Platforms: map[string]uint32{"p0": 0, "p1": 1},
	}})
	router := &Router{}
	for shard, rating := range []*ledgerpb.CellRating{{Power: 600_000, MemoryBytes: 64}, {Power: 1_800_000, MemoryBytes: 8}} {
		class := &ledgerpb.CellClass{Platform: fmt.Sprint("p", shard), Ratings: []*ledgerpb.CellRating{rating}}
		router.RecordProbe(uint32(shard), &shardpb.QueryResult{MaxCellPower: rating.Power, CellClasses: []*ledgerpb.CellClass{class}})
	}
	for _, test := range []struct {
		power, memoryBytes int64
		expectedShards     []uint32
	}{{500_000, 8, []uint32{0, 1}}, {1_000_000, 8, []uint32{1}}, {500_000, 16, []uint32{0}}, {1_000_000, 16, []uint32{0, 1}}} {
		spec := &ledgerpb.Spec{Power: test.power, MinPower: test.power, MemoryBytes: test.memoryBytes}

		// A new group goes to any of these by its hash, and never overflows.
		if shards := router.ListEligibleShards(view, spec); !slices.Equal(shards, test.expectedShards) {
			t.Errorf("eligible shards of {%v} = %v, expected %v", spec, shards, test.expectedShards)
		}
	}
	throttled := &ledgerpb.Spec{Power: 1_000_000, MinPower: 100_000, Duration: 100, Deadline: 120}
	if shards := router.ListEligibleShards(view, throttled); !slices.Equal(shards, []uint32{1}) {
		t.Errorf("eligible shards of a task whose deadline needs 833 W = %v, expected only 1", shards)
	}
}
