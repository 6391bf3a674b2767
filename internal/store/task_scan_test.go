package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

func TestPrefilterKeepsEverySelectedRow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawName := func() string { return []string{"", "p0-c1", "p0-c10"}[random.IntN(3)] }
	var selectedCount, rejectedCount int
	for range 20000 {
		task := &ledgerpb.Task{
			Id: random.Uint64(), RequestId: drawName(), Cell: drawName(), Status: ledgerpb.Status(random.IntN(4)),
			Spec: &ledgerpb.Spec{Labels: map[string]string{"name": drawName()}}, Decision: &ledgerpb.Decision{Outcome: umbrav1.Outcome(random.IntN(4))},
		}
		filter := &storepb.TaskFilter{Cell: drawName()}
		for range random.IntN(3) {
			filter.Statuses = append(filter.Statuses, ledgerpb.Status(random.IntN(4)))
		}
		for range random.IntN(3) {
			filter.Outcomes = append(filter.Outcomes, umbrav1.Outcome(random.IntN(4)))
		}
		for range random.IntN(2) {
			filter.RequestIds, filter.Labels = []string{drawName(), drawName()}, map[string]string{"name": drawName()}
		}
		row, marshalErr := proto.Marshal(task)
		prefilter, err := newRowPrefilter(filter)
		if marshalErr != nil || err != nil {
			t.Fatal(marshalErr, err)
		}
		switch isSelected, mayMatch := MatchTask(filter, task), prefilter.mayMatch(row); {
		case isSelected && !mayMatch:
			t.Fatalf("the prefilter of %v rejects %v, which the filter selects", filter, task)
		case isSelected:
			selectedCount++
		case !mayMatch:
			rejectedCount++
		}
	}
	if selectedCount == 0 || rejectedCount == 0 {
		t.Errorf("%d rows were selected and %d rejected, expected some of each", selectedCount, rejectedCount)
	}
}

func TestListingHasEachTaskOnceWhileTasksFinish(t *testing.T) {
	f := openFixture(t, Config{})
	for index := range 6 {
		f.putTask("a", fmt.Sprint(index), pending)
	}
	var actual string
	page := Page{Size: 2}
	for _, finishingIDs := range [][]string{nil, {"0", "2", "5"}, {"3", "4"}} {
		for _, requestID := range finishingIDs {
			f.putTask("a", requestID, succeeded)
		}
		f.waitUntilWritten()
		tasks, token, err := f.ListTasks(&storepb.TaskFilter{}, page)
		if page.Token = token; err != nil {
			t.Fatal(err)
		}
		for _, task := range tasks {
			actual += task.RequestId
		}
	}
	if actual != "012345" || page.Token != nil {
		t.Errorf("listed %q with the next token %x, expected 012345 and no token", actual, page.Token)
	}
}

func TestTenantListEqualsTheSortedListOfAllTenants(t *testing.T) {
	f, random := openFixture(t, Config{}), rand.New(rand.NewPCG(3, 4))
	for range 300 {
		f.putTask([]string{"a", "ab"}[random.IntN(2)], fmt.Sprint(random.Uint64()), []ledgerpb.Status{pending, succeeded, succeeded}[random.IntN(3)])
	}
	f.waitUntilWritten()
	listIDs := func(filter *storepb.TaskFilter, page Page) (requestIDs []string) {
		for {
			tasks, token, err := f.ListTasks(filter, page)
			if err != nil || len(tasks) > page.Size {
				t.Fatalf("a page of size %d has %d tasks, error = %v", page.Size, len(tasks), err)
			}
			for _, task := range tasks {
				if task.Tenant == "a" || filter.Tenant != "" {
					requestIDs = append(requestIDs, task.RequestId)
				}
			}
			if page.Token = token; token == nil {
				return requestIDs
			}
		}
	}
	for _, filter := range []*storepb.TaskFilter{{}, {Statuses: []ledgerpb.Status{pending}}, {Statuses: []ledgerpb.Status{succeeded}}, {RequestIdPrefix: "1"}} {
		expected := slices.Sorted(slices.Values(listIDs(filter, Page{Size: 1000})))
		filter.Tenant = "a"
		for _, pageSize := range []int{1, 7, len(expected), 1000} {
			if actual := listIDs(filter, Page{Size: pageSize}); len(expected) == 0 || !slices.Equal(actual, expected) {
				t.Errorf("filter %v, page size %d: request IDs = %q, expected %q", filter, pageSize, actual, expected)
			}
		}
	}
}

func TestFilterSelectsMovingOrSlowedJobs(t *testing.T) {
	for name, task := range map[string]*ledgerpb.Task{
		"running": {Reservation: []*ledgerpb.Segment{{End: 100, Power: 10}}},
		"slowed":  {Reservation: []*ledgerpb.Segment{{End: 100, Power: 5}}},
		"moving":  {Move: &ledgerpb.Move{Attempt: 1}},
	} {
		task.Status, task.Spec = ledgerpb.Status_STATUS_STARTED, &ledgerpb.Spec{Power: 10}
		for selected, filter := range map[string]*storepb.TaskFilter{"moving": {HasMove: true}, "slowed": {SlowedAt: 50}} {
			if actual := require.Value(newRowPrefilter(filter)).mayMatch(require.Value(task.MarshalVT())) && MatchTask(filter, task); actual != (name == selected) {
				t.Errorf("filter %v matches the %s job = %t", filter, name, actual)
			}
		}
	}
}
