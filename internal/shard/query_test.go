package shard

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
	"github.com/kobalt-orbital/umbra/internal/store"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

func TestListOfOneCellHasOnlyItsTasksAsCandidates(t *testing.T) {
	const taskCount, cellCount = 20, 2
	f, _ := newLeader(t, cellCount)
	for index := range taskCount {
		f.submit(makeSubmit("a", fmt.Sprint(index)))
	}
	f.settle()

	candidateCount := 0
	for index := range cellCount {
		filter := &storepb.TaskFilter{Cell: makeRegistration(index).Cell, Statuses: []ledgerpb.Status{ledgerpb.Status_STATUS_STARTED}}
		result := &shardpb.QueryResult{}
		if f.queryState(&shardpb.Query{Kind: &shardpb.Query_Tasks{Tasks: filter}}, store.Page{}, result) {
			t.Fatal("the result is complete, expected the store to filter and page it")
		}
		for _, task := range result.Tasks {
			if task.Cell != filter.Cell {
				t.Errorf("task %s of cell %q is a candidate for cell %q", task.RequestId, task.Cell, filter.Cell)
			}
		}
		candidateCount += len(result.Tasks)
	}
	if candidateCount != taskCount {
		t.Errorf("the cells have %d candidates, expected %d", candidateCount, taskCount)
	}
}
