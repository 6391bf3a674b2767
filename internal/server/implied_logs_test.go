package server

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestListUnsavedLogsCompletesImpliedEntries(t *testing.T) {
	task := &ledgerpb.Task{Status: ledgerpb.Status_STATUS_CANCELLED, Cell: "b", Epoch: 3}
	expected := []*ledgerpb.UnsavedLogs{{Epoch: 3, Cell: "b", Incarnation: 2}}
	for name, object := range map[string]*ledgerpb.Object{
		"before a repair": {Replicas: []*ledgerpb.Replica{{Cell: "a"}, {Cell: "b", Incarnation: 2}}},
		"after a repair":  {UnsavedLogs: []*ledgerpb.UnsavedLogs{{Cell: "a"}, {Cell: "b", Incarnation: 2}}},
		"after a requeue": {UnsavedLogs: []*ledgerpb.UnsavedLogs{{Cell: "a"}, expected[0]}},
	} {
		actual := listUnsavedLogs(task, &storedObject{Object: object})
		if !slices.EqualFunc(actual, expected, func(a, b *ledgerpb.UnsavedLogs) bool { return proto.Equal(a, b) }) {
			t.Errorf("%s: entries = %v, expected %v", name, actual, expected)
		}
	}
}
