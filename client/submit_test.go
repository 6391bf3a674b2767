package client

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestBatchLeavesAServerWhoseResultsAreUnavailable(t *testing.T) {
	isolated := &fakeServer{submitTask: func(*umbrav1.SubmitTaskRequest) error { return status.Error(codes.Unavailable, "no leader") }}
	c := connectTo(t, isolated, &fakeServer{submitTask: func(*umbrav1.SubmitTaskRequest) error { return nil }})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()

	results, err := c.SubmitMany(ctx, []*umbrav1.SubmitTaskRequest{{RequestId: "job"}})

	if err != nil || results[0].Task.GetRequestId() != "job" {
		t.Errorf("results = %v, error = %v, expected the task from the other server", results, err)
	}
}

// submitPipelines submits groups of tileCount tiles and their mosaic, and returns an error if the first batch of a group lacks its mosaic.
func submitPipelines(t *testing.T, groupCount, tileCount int) (violation error) {
	var tiles, mosaics []*umbrav1.SubmitTaskRequest
	for groupIndex := range groupCount {
		group := fmt.Sprint("group-", groupIndex)
		mosaic := &umbrav1.SubmitTaskRequest{RequestId: group, Spec: &umbrav1.TaskSpec{Group: group}}
		for index := range uint32(tileCount) {
			tiles = append(tiles, &umbrav1.SubmitTaskRequest{RequestId: FormatArrayID(group, index), Spec: &umbrav1.TaskSpec{Group: group}})
			mosaic.Spec.DependsOn = append(mosaic.Spec.DependsOn, FormatArrayID(group, index))
		}
		mosaics = append(mosaics, mosaic)
	}
	var mutex sync.Mutex
	isReceived := map[string]bool{}
	server := &fakeServer{isCurrent: true, submitTask: func(*umbrav1.SubmitTaskRequest) error { return nil }, onBatch: func(batch []*umbrav1.SubmitTaskRequest) {
		mutex.Lock()
		defer mutex.Unlock()
		for _, request := range batch {
			for _, dependency := range request.Spec.DependsOn {
				if !isReceived[dependency] {
					t.Errorf("%q precedes its dependency %q", request.RequestId, dependency)
				}
			}
			isReceived[request.RequestId] = true
		}
		for _, request := range batch {
			if !isReceived[request.Spec.Group] {
				violation = fmt.Errorf("the first batch of %q lacks its last stage", request.Spec.Group)
			}
		}
	}}
	requests := append(mosaics, tiles...)

	for index, result := range require.Value(connectTo(t, server).SubmitMany(t.Context(), requests)) {
		if result.Task.GetRequestId() != requests[index].RequestId {
			t.Fatalf("result of %q = %v", requests[index].RequestId, result)
		}
	}

	mutex.Lock()
	defer mutex.Unlock()
	return violation
}

func TestFirstBatchOfAGroupHasEveryStage(t *testing.T) {
	require.NoError(t, submitPipelines(t, 1, 1))
	require.NoError(t, submitPipelines(t, 100, 6))
	require.NoError(t, submitPipelines(t, 2, 4095))
	require.ExpectedFailure(t, "large-group-misses-shard", submitPipelines(t, 1, 4096))
}
