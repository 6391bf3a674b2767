package store

import (
	"fmt"
	"maps"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/slot"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestSlotListingHasOnlyTheNewestRecordOfEachSelectedRequest(t *testing.T) {
	f := openFixture(t, Config{})
	isSelected := make([]bool, slot.Count)
	for index := range slot.Count / 2 {
		isSelected[index] = true
	}
	expectedIDs := map[uint64]bool{}
	for index := range 100 {
		task := f.putTask("a", fmt.Sprint(index), ledgerpb.Status_STATUS_FORWARDED)
		if index%2 == 0 {
			task = f.putTask("a", task.RequestId, ledgerpb.Status_STATUS_PENDING)
		}
		if isSelected[slot.Compute("a", task.RequestId)] {
			expectedIDs[task.Id] = true
		}
	}
	f.waitUntilWritten()

	actualIDs := map[uint64]bool{}
	for page, hasMore := (Page{Size: 7}), true; hasMore; hasMore = page.Token != nil {
		tasks, nextToken, err := f.ListSlotRequests(isSelected, page)
		for _, task := range require.Value(tasks, err) {
			actualIDs[task.Id] = true
		}
		page.Token = nextToken
	}

	if !maps.Equal(actualIDs, expectedIDs) {
		t.Errorf("task ids = %v, expected %v", actualIDs, expectedIDs)
	}
}
