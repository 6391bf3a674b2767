package main

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/cmd/umbra/internal/taskfile"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

func TestArrayWithASimultaneousRivalGetsAllOfItsTasksOrNone(t *testing.T) {
	configPath := clustertest.Start(t, devcluster.NewShape(2, 1)).ConfigPath
	t.Setenv("UMBRA_CONFIG", configPath)
	t.Setenv("UMBRA_TOKEN", "")
	t.Setenv("UMBRA_TENANT", "")
	config := require.Value(client.LoadConfig(configPath))

	for _, test := range []struct {
		arrayID, rivalFlags string
		// The rival is submitted before the array's first call of this method.
		method        string
		expectedCode  codes.Code
		expectedCount int
	}{
		{"a", "--id a --array 2", "/LockTaskArrays", codes.AlreadyExists, 0},
		{"b", "--id b-2", "/LockTaskArrays", codes.AlreadyExists, 0},
		{"c", "--id c --array 2 --timeout 500ms", "/Submit", codes.OK, 4},
		{"d", "--id d-2 --timeout 500ms", "/Submit", codes.OK, 4},
	} {
		var rival commandResult
		submitRival := sync.OnceFunc(func() { rival = executeCommand(t, "", strings.Fields("task submit "+test.rivalFlags+waitingTask)...) })
		interceptor := grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			if strings.Contains(method, test.method) {
				submitRival()
			}
			return invoke(ctx, method, request, reply, conn, options...)
		})
		c := require.Value(client.New(config, client.Options{Token: config.SelectToken(developmentTenant), DialOptions: []grpc.DialOption{interceptor}}))
		defer c.Close()
		text := fmt.Sprintf("{id: %s, array: 4, label: {array: %[1]s}, power: 1W, duration: 1s, earliest-start: 1h, deadline: 9h, synthetic: true}", test.arrayID)
		tasks := require.Value(taskfile.Read(strings.NewReader(text), "file", time.Now()))
		require.NoError(t, tasks[0].Finish())
		command := &cobra.Command{}
		command.SetContext(t.Context())

		_, err := submitTasks(command, &connection{Client: c, tenant: developmentTenant}, require.Value(taskfile.ExpandArrays(tasks)))

		if (rival.exitCode == 0) == (err == nil) || status.Code(err) != test.expectedCode {
			t.Fatalf("%+v: rival = %+v, error = %v, expected one of them to succeed", test, rival, err)
		}
		filter := &umbrav1.TaskFilter{Labels: map[string]string{"array": test.arrayID}}
		if added := require.Value(c.Tasks.ListTasks(t.Context(), &umbrav1.ListTasksRequest{Filter: filter})).Tasks; len(added) != test.expectedCount {
			t.Errorf("the array %q has %d tasks, expected %d", test.arrayID, len(added), test.expectedCount)
		}
	}
}
