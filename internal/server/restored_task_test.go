package server

import (
	"errors"
	"io"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

func TestRestoreWithholdsWhatAnInventoryMayChangeUntilAForcedFinish(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{ShardCount: 2, Platforms: []string{"p0", "p1"}}), t.Context()
	c.publishCells("p0", "p1")
	infeasible, program, stage := newTestSpec(50_000), newTestSpec(10), newTestSpec(10)
	program.Driver = &umbrav1.TaskSpec_Exec{Exec: &umbrav1.ExecJob{Command: []string{"true"}}}
	infeasible.Group, stage.Group, stage.DependsOn = "group", "group", []string{"rejected"}
	for requestID, spec := range map[string]*umbrav1.TaskSpec{"rejected": infeasible, "program": program, "cancelled": newTestSpec(10)} {
		require.Value(c.tenant.Submit(ctx, requestID, spec))
	}
	require.Value(c.tenant.Tasks.CancelTask(ctx, &umbrav1.CancelTaskRequest{RequestId: "cancelled"}))
	file := c.createBackup()
	c.destroyServer("s0")
	c.restoreServers(file, nil, "s0")
	c.waitUntilShardsAreReachable()

	// These clients do not retry.
	token := client.NewTokenOption(require.Value(c.secrets.IssueToken(auth.RoleTenant, testTenant)))
	options := append(client.NewDialOptions(require.Value(c.config.LoadTLS())), grpc.WithDefaultCallOptions(token))
	connection := require.Value(grpc.NewClient(c.nodes["s0"].address, options...))
	defer connection.Close()
	tasks, outputs := umbrav1.NewTaskServiceClient(connection), umbrav1.NewOutputServiceClient(connection)
	getCode := func(_ any, err error) codes.Code { return status.Code(err) }
	expectCodes := func(readCode, submissionCode codes.Code) {
		t.Helper()
		for name, call := range map[string]struct{ actual, expected codes.Code }{
			"get":                  {getCode(tasks.GetTask(ctx, &umbrav1.GetTaskRequest{RequestId: "rejected"})), readCode},
			"decisions":            {getCode(tasks.ListDecisions(ctx, &umbrav1.ListDecisionsRequest{RequestId: "rejected"})), readCode},
			"cancel":               {getCode(tasks.CancelTask(ctx, &umbrav1.CancelTaskRequest{RequestId: "rejected"})), readCode},
			"list":                 {getCode(tasks.ListTasks(ctx, &umbrav1.ListTasksRequest{})), readCode},
			"outputs":              {getCode(outputs.ListOutputs(ctx, &umbrav1.ListOutputsRequest{RequestId: "program"})), readCode},
			"resubmission":         {getCode(tasks.SubmitTask(ctx, &umbrav1.SubmitTaskRequest{RequestId: "rejected", Spec: infeasible})), submissionCode},
			"dependent submission": {getCode(tasks.SubmitTask(ctx, &umbrav1.SubmitTaskRequest{RequestId: "stage", Spec: stage})), submissionCode},
			"get of a live task":   {getCode(tasks.GetTask(ctx, &umbrav1.GetTaskRequest{RequestId: "program"})), codes.OK},
			"get of a final task":  {getCode(tasks.GetTask(ctx, &umbrav1.GetTaskRequest{RequestId: "cancelled"})), codes.OK},
		} {
			if call.actual != call.expected {
				t.Errorf("%s: code = %v, expected %v", name, call.actual, call.expected)
			}
		}
	}

	expectCodes(codes.Unavailable, codes.ResourceExhausted)
	for _, requestID := range []string{"program", "rejected"} {
		for follow, expected := range map[bool]codes.Code{false: codes.Unavailable, true: codes.OK} {
			stream := require.Value(outputs.ReadLogs(ctx, &umbrav1.ReadLogsRequest{RequestId: requestID, Follow: follow}))
			if code := getCode(stream.Recv()); code != expected {
				t.Errorf("logs of %q with follow=%t: code = %v, expected %v", requestID, follow, code, expected)
			}
		}
	}
	if rejected := require.Value(c.tenant.Submit(ctx, "later", infeasible)); c.getTask("later").State != umbrav1.TaskState_TASK_STATE_REJECTED {
		t.Errorf("task after the restore = %v, expected it to be rejected", rejected)
	}
	require.Value(umbrav1.NewBackupServiceClient(c.operator).FinishRestore(ctx, &umbrav1.FinishRestoreRequest{Force: true}))
	expectCodes(codes.OK, codes.OK)
}

func TestRestoredTaskThatNeverStartedHasEmptyLogs(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{ShardCount: 1, Platforms: []string{"p0"}}), t.Context()
	c.publishCells("p0")
	program := newTestSpec(10)
	program.Driver = &umbrav1.TaskSpec_Exec{Exec: &umbrav1.ExecJob{Command: []string{"true"}}}
	require.Value(c.tenant.Submit(ctx, "program", program))
	file := c.createBackup()
	c.destroyServer("s0")
	c.restoreServers(file, nil, "s0")
	require.Value(umbrav1.NewBackupServiceClient(c.operator).FinishRestore(ctx, &umbrav1.FinishRestoreRequest{Force: true}))
	require.Value(c.tenant.Tasks.CancelTask(ctx, &umbrav1.CancelTaskRequest{RequestId: "program"}))

	stream := require.Value(umbrav1.NewOutputServiceClient(c.operator).ReadLogs(ctx, &umbrav1.ReadLogsRequest{Tenant: testTenant, RequestId: "program"}))

	// The finish was forced, so a cell may have run the program after the backup.
	if response := require.Value(stream.Recv()); len(response.Data) > 0 || !strings.Contains(response.Loss, "may be incomplete") {
		t.Errorf("response = %v, expected only the notice of a lost disk", response)
	}
	if _, err := stream.Recv(); !errors.Is(err, io.EOF) {
		t.Errorf("error = %v, expected the end of empty logs", err)
	}
}
