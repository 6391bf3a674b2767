package server

import (
	"cmp"
	"fmt"
	"sync"
	"testing"

	"google.golang.org/grpc/codes"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

func TestArrayWithoutItsFirstTaskIsCompletedOnlyWithItsOwnSpec(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	c.publishCells("p0")
	array := &umbrav1.SubmitTaskArrayRequest{RequestId: "tile", Spec: newTestSpec(10), Size: 4}
	require.Value(c.tenant.Tasks.SubmitTask(t.Context(), client.MakeArrayElement(array, 2)))

	_, _, err := c.tenant.SubmitArray(t.Context(), "tile", newTestSpec(20), array.Size)

	requireCode(t, codes.AlreadyExists, err)
	if tasks := collectAll(c.tenant.ListTasks(t.Context(), nil)); len(tasks) != 1 {
		t.Fatalf("%d tasks exist after the refusal, expected 1", len(tasks))
	}
	require.Value(c.tenant.Tasks.SubmitTaskArray(t.Context(), array))
	if tasks := collectAll(c.tenant.ListTasks(t.Context(), nil)); len(tasks) != int(array.Size) {
		t.Errorf("%d tasks exist, expected %d", len(tasks), array.Size)
	}
}

func TestArrayAndASimultaneousTaskNeverShareItsIDs(t *testing.T) {
	t.Parallel()
	const size = 8
	c, ctx := startTwoShards(t), t.Context()
	for round := range 20 {
		arrayID := fmt.Sprint("array", round)
		var rivalErr error
		var calls sync.WaitGroup
		calls.Go(func() {
			// Each read delays the rival into a later step of the array.
			for range round {
				_, _ = c.tenant.Tasks.GetTask(ctx, &umbrav1.GetTaskRequest{RequestId: "absent"})
			}
			_, rivalErr = c.tenant.Submit(ctx, arrayID+"-5", newTestSpec(20))
		})
		_, _, arrayErr := c.tenant.SubmitArray(ctx, arrayID, newTestSpec(10), size)
		calls.Wait()

		expectedCount := size
		if arrayErr != nil {
			expectedCount = 0
		}
		requireCode(t, codes.AlreadyExists, cmp.Or(arrayErr, rivalErr))
		tasks := require.Value(c.tenant.Tasks.ListTasks(ctx, &umbrav1.ListTasksRequest{Filter: &umbrav1.TaskFilter{Group: arrayID}})).Tasks
		if len(tasks) != expectedCount || arrayErr != nil && rivalErr != nil {
			t.Fatalf("the array has %d tasks after the errors %v and %v, expected %d and one error", len(tasks), arrayErr, rivalErr, expectedCount)
		}
	}
}
