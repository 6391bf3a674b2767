package submission

import (
	"fmt"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

func TestNewGroupAvoidsAShardWithoutCells(t *testing.T) {
	for name, test := range map[string]struct {
		probe    *shardpb.QueryResult
		isChosen bool
	}{
		"in service":     {&shardpb.QueryResult{MaxCellPower: 1}, true},
		"without cells":  {&shardpb.QueryResult{}, false},
		"not yet probed": {nil, false},
		"being restored": {&shardpb.QueryResult{Reconciling: true}, true},
	} {
		router, groupCount := &Router{}, 0
		router.RecordProbe(0, &shardpb.QueryResult{MaxCellPower: 1})
		if test.probe != nil {
			router.RecordProbe(1, test.probe)
		}
		for index := range 20 {
			groupCount += int(router.chooseGroupShard(groupName{"tenant", fmt.Sprint(index)}, []uint32{0, 1}, nil))
		}
		if (groupCount > 0) != test.isChosen {
			t.Errorf("%s: the shard got %d of 20 groups, expected any: %v", name, groupCount, test.isChosen)
		}
	}
}

func TestNewGroupAvoidsAShardWhoseMatchingCellsCannotRunIt(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*ledgerpb.CellClass)
		isChosen bool
	}{
		"in service":             {func(*ledgerpb.CellClass) {}, true},
		"in a short gap":         {func(class *ledgerpb.CellClass) { class.ProcessModeServiceAt = 50 }, true},
		"in a long gap":          {func(class *ledgerpb.CellClass) { class.ProcessModeServiceAt = 91 }, false},
		"drained, or no engine":  {func(class *ledgerpb.CellClass) { class.ProcessModeServiceAt = timeline.Forever }, false},
		"devices that draw more": {func(class *ledgerpb.CellClass) { class.Devices.Power = 700 }, false},
	} {
		router, class, groupCount := &Router{}, newDeviceClass("p1"), 0
		test.change(class)
		router.RecordProbe(0, &shardpb.QueryResult{MaxCellPower: 1, CellClasses: []*ledgerpb.CellClass{newDeviceClass("p0")}})
		router.RecordProbe(1, &shardpb.QueryResult{MaxCellPower: 1, CellClasses: []*ledgerpb.CellClass{newClass("p2", 0), class}})
		spec := newDeviceSpec()
		spec.Exec, spec.CheckpointMode = &umbrav1.ExecJob{}, umbrav1.CheckpointMode_CHECKPOINT_MODE_PROCESS
		members := []*Entry{{Command: &ledgerpb.SubmitCommand{Spec: spec}}}
		for index := range 20 {
			groupCount += int(router.chooseGroupShard(groupName{"tenant", fmt.Sprint(index)}, []uint32{0, 1}, members))
		}
		if (groupCount > 0) != test.isChosen {
			t.Errorf("%s: the shard got %d of 20 groups, expected any: %v", name, groupCount, test.isChosen)
		}
	}
}

func TestNewGroupAvoidsAShardWhoseMatchingCellsAreBusy(t *testing.T) {
	router, vacant := &Router{}, newDeviceClass("p0")
	vacant.Vacancies = vacant.Ratings
	router.RecordProbe(0, &shardpb.QueryResult{MaxCellPower: 1, CellClasses: []*ledgerpb.CellClass{vacant}})
	router.RecordProbe(1, &shardpb.QueryResult{MaxCellPower: 1, PressurePermille: 5000, CellClasses: []*ledgerpb.CellClass{newDeviceClass("p1")}})
	members := []*Entry{{Command: &ledgerpb.SubmitCommand{Spec: newDeviceSpec()}}}

	var violation error
	for index := range 20 {
		if router.chooseGroupShard(groupName{"tenant", fmt.Sprint(index)}, []uint32{0, 1}, members) == 1 {
			violation = fmt.Errorf("group %d went to the shard without a free device", index)
		}
	}

	require.ExpectedFailure(t, "group-goes-to-busy-shard", violation)
}
