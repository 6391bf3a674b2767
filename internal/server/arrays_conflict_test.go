package server

import (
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
