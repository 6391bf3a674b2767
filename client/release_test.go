package client

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/slot"
)

// currentClusterService is what tells a server of this release from one of 0.1.0.
type currentClusterService struct {
	umbrav1.UnimplementedClusterServiceServer
}

func (currentClusterService) ListRevokedServers(context.Context, *umbrav1.ListRevokedServersRequest) (*umbrav1.ListRevokedServersResponse, error) {
	return &umbrav1.ListRevokedServersResponse{}, nil
}

func newCountingServer(isCurrent bool, submitCount *atomic.Int64) *fakeServer {
	return &fakeServer{isCurrent: isCurrent, submitTask: func(*umbrav1.SubmitTaskRequest) error { submitCount.Add(1); return nil }}
}

func TestServerOfTheFirstReleaseGetsNoFieldThatItWouldIgnore(t *testing.T) {
	var submitCount atomic.Int64
	c, ctx := connectTo(t, newCountingServer(false, &submitCount), newCountingServer(false, &submitCount)), t.Context()
	requireRefusal := func(fieldName string, err error) {
		t.Helper()
		if status.Code(err) != codes.FailedPrecondition || !strings.Contains(err.Error(), fieldName) {
			t.Errorf("error = %v, expected FailedPrecondition for %s", err, fieldName)
		}
	}
	for fieldName, spec := range map[string]*umbrav1.TaskSpec{
		"depends_on":      {DependsOn: []string{"a"}},
		"inputs.task":     {Inputs: []*umbrav1.Input{{Artifact: "a"}, {Task: "a"}}},
		"image":           {Image: "a"},
		"secrets":         {Driver: &umbrav1.TaskSpec_Exec{Exec: &umbrav1.ExecJob{Secrets: map[string]string{"A": "a"}}}},
		"checkpoint_mode": {CheckpointMode: umbrav1.CheckpointMode_CHECKPOINT_MODE_AUTOMATIC},
	} {
		_, err := c.SubmitMany(ctx, []*umbrav1.SubmitTaskRequest{{RequestId: "plain"}, {RequestId: "new", Spec: spec}})
		requireRefusal(fieldName, err)
		_, err = c.Submit(ctx, "new", spec)
		requireRefusal(fieldName, err)
	}
	filter := &umbrav1.TaskFilter{Group: "a"}
	_, err := c.Tasks.ListTasks(ctx, &umbrav1.ListTasksRequest{Filter: filter})
	requireRefusal("filter.group", err)
	_, err = umbrav1.NewTaskServiceClient(c.Connection(0)).WatchTasks(ctx, &umbrav1.WatchTasksRequest{Filter: filter})
	requireRefusal("filter.group", err)
	_, err = c.ListStateFiles(ctx, "", "a")
	requireRefusal("checkpoint_state", err)
	_, err = c.UploadArchive(ctx, "", "a", strings.NewReader(""), 0, nil)
	requireRefusal("is_directory", err)

	require.Value(c.SubmitMany(ctx, []*umbrav1.SubmitTaskRequest{{RequestId: "plain", Spec: &umbrav1.TaskSpec{PowerWatts: 1}}}))
	if submitCount.Load() != 1 {
		t.Errorf("the servers got %d tasks, expected only the last", submitCount.Load())
	}
}

func TestRequestWithANewFieldMovesToAnUpgradedServer(t *testing.T) {
	var oldCount, currentCount atomic.Int64
	old, current := newCountingServer(false, &oldCount), newCountingServer(true, &currentCount)
	request := &umbrav1.SubmitTaskRequest{Spec: &umbrav1.TaskSpec{Image: "a"}}
	require.Value(connectTo(t, old, current).SubmitMany(t.Context(), []*umbrav1.SubmitTaskRequest{request}))
	if oldCount.Load() != 0 || currentCount.Load() != 1 {
		t.Errorf("the old server got %d tasks and the upgraded one %d, expected 0 and 1", oldCount.Load(), currentCount.Load())
	}

	old.getRoutes = func() *umbrav1.GetRoutesResponse {
		return &umbrav1.GetRoutesResponse{Slots: make([]uint32, slot.Count), Leaders: []string{old.address}}
	}
	results := make(chan *Submission, 1)
	stream := connectTo(t, old, current).OpenSubmitStream(t.Context(), StreamOptions{OnResults: func(answered []*Submission) { results <- answered[0] }})
	stream.Submit(&Submission{Request: request})
	if result := <-results; result.Task.GetCell() != current.address || old.callCount.Load() != 0 {
		t.Errorf("result = %+v after %d requests to the old leader, expected an answer of %s", result.SubmitResult, old.callCount.Load(), current.address)
	}
}

func TestServerThatReturnsToTheFirstReleaseIsCheckedAgain(t *testing.T) {
	var submitCount atomic.Int64
	current := newCountingServer(true, &submitCount)
	c, requests := connectTo(t, current), []*umbrav1.SubmitTaskRequest{{Spec: &umbrav1.TaskSpec{Group: "a"}}}
	require.Value(c.SubmitMany(t.Context(), requests))

	current.stop()
	// No process restarts as quickly as this server, whose successor could otherwise get a call that was checked for the old connection.
	c.Connection(0).WaitForStateChange(t.Context(), connectivity.Ready)
	newCountingServer(false, &submitCount).startServing(t, current.address)
	_, err := c.SubmitMany(t.Context(), requests)

	if status.Code(err) != codes.FailedPrecondition || submitCount.Load() != 1 {
		t.Errorf("error = %v after %d tasks, expected FailedPrecondition after 1", err, submitCount.Load())
	}
}
