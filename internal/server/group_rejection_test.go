package server

import (
	"strings"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestRejectionOutsideTheShardOfAGroupNamesTheGroup(t *testing.T) {
	t.Parallel()
	c := startTwoShards(t)
	var task *umbrav1.Task
	for _, platform := range []string{"p0", "p1"} {
		spec := newTestSpec(10, platform)
		spec.Group = "mosaic"
		task = require.Value(c.operator.Tasks.SubmitTask(t.Context(), &umbrav1.SubmitTaskRequest{Tenant: testTenant, RequestId: platform, Spec: spec})).Task
	}

	if message := task.Decision.Reason.Message; task.State != umbrav1.TaskState_TASK_STATE_REJECTED || !strings.Contains(message, `group "mosaic" run in one shard`) {
		t.Errorf("state = %v with the reason %q, expected a rejection that names the group", task.State, message)
	}
}
