package main

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// pipelineService has the failed tasks tile-0 and tile-1, their mosaic, and its report. It changes a tile more slowly than another task.
type pipelineService struct {
	umbrav1.TaskServiceClient
	tasks                   map[string]*umbrav1.Task
	refusedID, unreadableID string

	mutex      sync.Mutex
	changedIDs []string
}

func newPipelineService() *pipelineService {
	service := &pipelineService{tasks: map[string]*umbrav1.Task{}}
	for requestID, spec := range map[string]*umbrav1.TaskSpec{
		"tile-0": {}, "tile-1": {}, "mosaic": {Inputs: []*umbrav1.Input{{Task: "tile-0"}, {Task: "tile-1"}}}, "report": {DependsOn: []string{"mosaic"}},
	} {
		spec.Group = "arctic"
		service.tasks[requestID] = &umbrav1.Task{RequestId: requestID, Spec: spec, State: umbrav1.TaskState_TASK_STATE_FAILED}
	}
	return service
}

func makeNamedTasks() []*umbrav1.Task {
	return []*umbrav1.Task{{RequestId: "mosaic"}, {RequestId: "report"}, {RequestId: "tile-0"}, {RequestId: "tile-1"}}
}

func (s *pipelineService) GetTask(ctx context.Context, request *umbrav1.GetTaskRequest, _ ...grpc.CallOption) (*umbrav1.GetTaskResponse, error) {
	if request.RequestId == s.unreadableID {
		select {
		case <-ctx.Done():
		case <-time.After(30 * time.Second):
		}
		return nil, status.Error(codes.Unavailable, "no leader")
	}
	return &umbrav1.GetTaskResponse{Task: s.tasks[request.RequestId]}, nil
}

func (s *pipelineService) changeTask(requestID string, delay time.Duration) error {
	time.Sleep(delay)
	if requestID == s.refusedID {
		return status.Error(codes.FailedPrecondition, "refused")
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.changedIDs = append(s.changedIDs, requestID)
	return nil
}

func (s *pipelineService) RequeueTask(_ context.Context, request *umbrav1.RequeueTaskRequest, _ ...grpc.CallOption) (*umbrav1.RequeueTaskResponse, error) {
	delays := map[string]time.Duration{"mosaic": time.Second, "tile-0": 2 * time.Second, "tile-1": 3 * time.Second}
	return &umbrav1.RequeueTaskResponse{}, s.changeTask(request.RequestId, delays[request.RequestId])
}

func (s *pipelineService) CancelTask(_ context.Context, request *umbrav1.CancelTaskRequest, _ ...grpc.CallOption) (*umbrav1.CancelTaskResponse, error) {
	delays := map[string]time.Duration{"tile-1": time.Second, "mosaic": 2 * time.Second, "report": 3 * time.Second}
	return &umbrav1.CancelTaskResponse{}, s.changeTask(request.RequestId, delays[request.RequestId])
}

func TestRequeueFollowsDependencies(t *testing.T) {
	for name, test := range map[string]struct {
		prepare                    func(*pipelineService)
		expectedIDs, expectedError string
	}{
		"all are requeued":   {func(*pipelineService) {}, "tile-0 tile-1 mosaic report", ""},
		"a tile is refused":  {func(s *pipelineService) { s.refusedID = "tile-1" }, "tile-0", `"report": its dependency "mosaic" was not requeued`},
		"a tile is not read": {func(s *pipelineService) { s.unreadableID = "tile-1" }, "tile-0", `"mosaic": its dependency "tile-1" was not requeued`},
		"a tile has succeeded": {func(s *pipelineService) {
			s.refusedID, s.tasks["tile-1"].State = "tile-1", umbrav1.TaskState_TASK_STATE_SUCCEEDED
		}, "tile-0 mosaic report", `"tile-1"`},
	} {
		synctest.Test(t, func(t *testing.T) {
			service := newPipelineService()
			test.prepare(service)

			_, err := requeueInOrder(t.Context(), service, makeNamedTasks(), nil)

			if actual := strings.Join(service.changedIDs, " "); actual != test.expectedIDs {
				t.Errorf("%s: requeued %q, expected %q", name, actual, test.expectedIDs)
			}
			if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
				t.Errorf("%s: error = %v, expected %q", name, err, test.expectedError)
			}
		})
	}
}

func TestCancellationPrecedesThatOfDependencies(t *testing.T) {
	for _, unreadableID := range []string{"", "tile-1"} {
		synctest.Test(t, func(t *testing.T) {
			service := newPipelineService()
			service.unreadableID = unreadableID
			startTime := time.Now()

			require.Value(cancelInOrder(t.Context(), service, makeNamedTasks()))

			if expected := []string{"report", "mosaic", "tile-0", "tile-1"}; !slices.Equal(service.changedIDs, expected) || time.Since(startTime) > 10*time.Second {
				t.Errorf("cancelled %v within %v, expected %v without a wait for the read of %q", service.changedIDs, time.Since(startTime), expected, unreadableID)
			}
		})
	}
}
