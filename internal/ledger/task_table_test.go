package ledger

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// The table gets more tasks than its cache holds, so reads see cached, evicted and replaced records.
func TestTaskTableAgreesWithMap(t *testing.T) {
	const idCount = 3 * maxDecodedTasks / 2
	random, table, expected := rand.New(rand.NewPCG(1, 1)), &taskTable{}, map[uint64]*pb.Task{}
	var uncompacted []*pb.Task
	for revision := range uint64(5 * idCount) {
		id := 1 + random.Uint64N(idCount)
		tenant, requestID := strconv.FormatUint(id%7, 10), strconv.FormatUint(id/7, 10)
		for _, actual := range []*pb.Task{table.find(tenant, requestID), table.peek(id)} {
			if actual.GetRevision() != expected[id].GetRevision() {
				t.Fatalf("task %d = %v, expected %v", id, actual, expected[id])
			}
		}
		if old := expected[id]; old != nil && random.IntN(20) == 0 {
			table.remove(old)
			delete(expected, id)
		} else {
			expected[id] = &pb.Task{Id: id, Tenant: tenant, RequestId: requestID, Revision: revision + 1, Spec: &pb.Spec{Power: 1}, Decision: &pb.Decision{}}
			table.put(expected[id])
			uncompacted = append(uncompacted, expected[id])
		}
		// Compaction lags, so some of its records are already replaced or removed.
		if len(uncompacted) > idCount/20 {
			table.compact(encodeTask(uncompacted[0]))
			uncompacted = uncompacted[1:]
		}
		if actual := table.get(id); !proto.Equal(actual, expected[id]) || table.decodedCount > maxDecodedTasks {
			t.Fatalf("task %d = %v with %d cached, expected %v with at most %d", id, actual, table.decodedCount, expected[id], maxDecodedTasks)
		}
	}
	if !slices.Equal(table.listIDs(), slices.Sorted(maps.Keys(expected))) {
		t.Errorf("listIDs has %d ids, expected the map's %d", len(table.listIDs()), len(expected))
	}
	for _, task := range expected {
		table.remove(task)
	}
	if table.decodedCount != 0 || table.byRequest.Count() != 0 {
		t.Errorf("an empty table has %d cached records and %d request entries, expected none", table.decodedCount, table.byRequest.Count())
	}
}
