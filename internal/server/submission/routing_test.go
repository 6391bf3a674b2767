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

func newClass(platform string, serviceAt int64) *ledgerpb.CellClass {
	return &ledgerpb.CellClass{Platform: platform, JobServiceAt: serviceAt, Ratings: []*ledgerpb.CellRating{{Power: 1000}}}
}

func newDeviceClass(platform string) *ledgerpb.CellClass {
	class := newClass(platform, 0)
	class.Devices, class.Ratings[0].DeviceThousandths = &ledgerpb.Devices{Kind: "gpu", Count: 1, Power: 60}, 1000
	class.Ratings[0].MemoryBytes, class.Ratings[0].StorageBytes = 1<<40, 1<<40
	return class
}

func newDeviceSpec() *ledgerpb.Spec {
	return &ledgerpb.Spec{Power: 400, MinPower: 400, Duration: 10, Deadline: 100, Resources: &ledgerpb.DeviceRequest{Kind: "gpu", Thousandths: 1000}}
}

func TestTaskWithADeviceOverflowsByTheCellsThatHaveOne(t *testing.T) {
	view := directory.NewView(directory.Directory{Directory: &directorypb.Directory{
		Shards: []*directorypb.Shard{{}, {}}, Platforms: map[string]uint32{"p0": 0, "p1": 1, "p2": 1},
	}})
	for name, test := range map[string]struct {
		pressure, serviceAt                   int64
		isVacant, isOffered, isOnlyIfUnlikely bool
	}{
		"a free device on a busy shard":  {900, 0, true, true, true},
		"a free device on an idle shard": {-900, 0, true, true, false},
		"a busy device on an idle shard": {-900, 0, false, true, true},
		"a busy device on a busy shard":  {900, 0, false, false, false},
		"a device in a long gap":         {-900, 91, false, false, false},
	} {
		router, class := &Router{DrawIndex: func(int) int { return 0 }}, newDeviceClass("p1")
		if class.JobServiceAt = test.serviceAt; test.isVacant {
			class.Vacancies = class.Ratings
		}
		router.RecordProbe(0, &shardpb.QueryResult{MaxCellPower: 1000, CellClasses: []*ledgerpb.CellClass{newDeviceClass("p0")}})
		router.RecordProbe(1, &shardpb.QueryResult{MaxCellPower: 1000, PressurePermille: test.pressure, CellClasses: []*ledgerpb.CellClass{class, newClass("p2", 0)}})
		submit := &ledgerpb.SubmitCommand{Spec: newDeviceSpec()}

		router.routeSubmission(view, submit, 0)

		if isOffered := submit.GetOverflowTo() == 1; isOffered != test.isOffered || submit.OverflowsOnlyIfUnlikely != test.isOnlyIfUnlikely || submit.ForwardTo != nil {
			t.Errorf("%s: command = {%v}, expected isOffered=%t, isOnlyIfUnlikely=%t", name, submit, test.isOffered, test.isOnlyIfUnlikely)
		}
	}
}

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
	newProbe := func(contactAt int64, isReconciling bool) *shardpb.QueryResult {
		return &shardpb.QueryResult{CellClasses: []*ledgerpb.CellClass{newClass("p0", contactAt)}, Reconciling: isReconciling}
	}
	view := directory.NewView(directory.Directory{Directory: &directorypb.Directory{
		Shards: []*directorypb.Shard{{}, {}}, Platforms: map[string]uint32{"p0": 0, "p1": 1},
	}})
	for name, test := range map[string]struct {
		home, other *shardpb.QueryResult
		isForwarded bool
	}{
		"a late home":                       {newProbe(91, false), newProbe(50, false), true},
		"a home that is later, but in time": {newProbe(90, false), newProbe(50, false), false},
		"two late shards":                   {newProbe(200, false), newProbe(100, false), false},
		"a home that is being restored":     {newProbe(200, true), newProbe(50, false), false},
		"a shard that has failed its probe": {newProbe(200, false), nil, false},
	} {
		router := &Router{DrawIndex: func(int) int { return 0 }}
		router.RecordProbe(0, test.home)
		router.RecordProbe(1, test.other)
		submit := &ledgerpb.SubmitCommand{Spec: &ledgerpb.Spec{Power: 1, MinPower: 1, Duration: 10, Deadline: 100}}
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
