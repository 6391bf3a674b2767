package submission

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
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
			groupCount += int(router.chooseGroupShard(groupName{"tenant", fmt.Sprint(index)}, []uint32{0, 1}))
		}
		if (groupCount > 0) != test.isChosen {
			t.Errorf("%s: the shard got %d of 20 groups, expected any: %v", name, groupCount, test.isChosen)
		}
	}
}
