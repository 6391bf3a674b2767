package server

import (
	"archive/zip"
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/server/submission"
)

const secretValue = "Zq7-not-for-other-roles-K2x"

func newSpecWithEnvironment(value string) *umbrav1.TaskSpec {
	spec := newTestSpec(10)
	spec.Driver = &umbrav1.TaskSpec_Exec{Exec: &umbrav1.ExecJob{Command: []string{"true"}, Env: map[string]string{"API_KEY": value, "EMPTY": ""}}}
	return spec
}

func requireNoSecret(t *testing.T, files fs.FS) {
	t.Helper()
	requireCode(t, codes.OK, fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && bytes.Contains(require.Value(fs.ReadFile(files, path)), []byte(secretValue)) {
			t.Errorf("%s holds the value in plaintext", path)
		}
		return err
	}))
}

func TestOnlyTheTenantSeesEnvironmentValues(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	c.publishCells("p0", "p1")
	approver := c.operator.WithToken(require.Value(c.secrets.IssueToken(auth.RoleApprover, "alice")))
	watch := require.Value(approver.Tasks.WatchTasks(ctx, &umbrav1.WatchTasksRequest{}))
	require.Value(watch.Recv())
	submitted := require.Value(c.tenant.Tasks.SubmitTask(ctx, &umbrav1.SubmitTaskRequest{RequestId: "task", Spec: newSpecWithEnvironment(secretValue)}))
	own := require.Value(c.tenant.Tasks.GetTask(ctx, &umbrav1.GetTaskRequest{RequestId: "task"}))
	for _, task := range []*umbrav1.Task{submitted.Task, own.Task} {
		if exec := task.Spec.GetExec(); !proto.Equal(exec, newSpecWithEnvironment(secretValue).GetExec()) {
			t.Errorf("the tenant sees %v, expected what it submitted", exec)
		}
	}

	event := require.Value(watch.Recv())
	for len(event.Commits) == 0 {
		event = require.Value(watch.Recv())
	}
	for method, task := range map[string]*umbrav1.Task{
		"WatchTasks":  event.Commits[0].Tasks[0],
		"ListTasks":   require.Value(approver.Tasks.ListTasks(ctx, &umbrav1.ListTasksRequest{})).Tasks[0],
		"GetTask":     require.Value(c.operator.Tasks.GetTask(ctx, &umbrav1.GetTaskRequest{Tenant: testTenant, RequestId: "task"})).Task,
		"ExplainTask": require.Value(approver.Tasks.ExplainTask(ctx, &umbrav1.ExplainTaskRequest{Tenant: testTenant, RequestId: "task"})).Task,
		"CancelTask":  require.Value(c.operator.Tasks.CancelTask(ctx, &umbrav1.CancelTaskRequest{Tenant: testTenant, RequestId: "task"})).Task,
	} {
		if value := task.Spec.GetExec().GetEnv()["API_KEY"]; value != redactedValue {
			t.Errorf("%s shows another role %q, expected %q", method, value, redactedValue)
		}
	}

	var archive []byte
	for stream := require.Value(umbrav1.NewBackupServiceClient(c.operator).CreateBackup(ctx, &umbrav1.CreateBackupRequest{})); ; {
		part, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			break
		}
		archive = append(archive, require.Value(part, err).Data...)
	}
	requireNoSecret(t, require.Value(zip.NewReader(bytes.NewReader(archive), int64(len(archive)))))
	c.killServer("s0")
	requireNoSecret(t, os.DirFS(c.directory))
}

func TestResubmissionMatchesAcrossUpgradeAndKeyRotation(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 3, provision.Options{}), t.Context()
	c.killServer("s2")
	for _, node := range c.nodes {
		released := require.Value(directory.Load(node.config.CredentialsDirectory))
		released.FormatVersion, released.SealingKeys = 1, nil
		requireCode(t, codes.OK, released.Save(node.config.CredentialsDirectory))
		if node.server != nil {
			node.server.currentView.Store(directory.NewView(released))
		}
	}
	plaintext := &ledgerpb.SubmitCommand{Tenant: testTenant, RequestId: "plaintext", Spec: require.Value(convert.ToLedgerSpec(newSpecWithEnvironment(secretValue)))}
	requestIDs := []string{plaintext.RequestId}
	submitAndRepeatAll := func(newRequestID string) {
		requestIDs = append(requestIDs, newRequestID)
		for _, requestID := range requestIDs {
			require.Value(c.tenant.Submit(ctx, requestID, newSpecWithEnvironment(secretValue)))
			requireCode(t, codes.AlreadyExists, getError(c.tenant.Submit(ctx, requestID, newSpecWithEnvironment("other"))))
		}
	}
	requireError(t, codes.Unavailable, "sealing key", submission.SealEnvironment(c.nodes["s0"].server.loadView(), plaintext))
	// Release 0.1.0 stored env without encryption.
	require.Value(c.nodes[c.waitForLeader(0)].server.shards.Execute(ctx, 0, &ledgerpb.Command{Kind: &ledgerpb.Command_Submit{Submit: plaintext}}))
	leader := c.nodes[c.waitForLeader(0)].server
	if leader.upgradeCluster(ctx); leader.isUpgraded() {
		t.Fatal("the cluster was upgraded while the directory of s2 was unknown")
	}

	c.startServer("s2")
	require.WaitUntil(t, "every server is upgraded", func() bool {
		return c.nodes["s0"].server.isUpgraded() && c.nodes["s1"].server.isUpgraded() && c.nodes["s2"].server.isUpgraded()
	})
	submitAndRepeatAll("first key")
	require.Value(c.operator.Tokens.RotateTokenKey(ctx, &umbrav1.RotateTokenKeyRequest{Step: umbrav1.KeyRotationStep_KEY_ROTATION_STEP_BEGIN}))
	submitAndRepeatAll("second key")
}
