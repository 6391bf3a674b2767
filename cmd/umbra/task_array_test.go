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

func TestArrayThatLosesAnIDAfterItsLookupAddsNoTask(t *testing.T) {
	configPath := clustertest.Start(t, devcluster.NewShape(2, 1)).ConfigPath
	t.Setenv("UMBRA_CONFIG", configPath)
	t.Setenv("UMBRA_TOKEN", "")
	t.Setenv("UMBRA_TENANT", "")
	config := require.Value(client.LoadConfig(configPath))

	// submitAgainst submits an array of 4, and submits rivalFlags once that array's lookup has found nothing.
	submitAgainst := func(arrayID, rivalFlags string) (violation error) {
		var rival commandResult
		submitRival := sync.OnceFunc(func() { rival = executeCommand(t, "", strings.Fields("task submit "+rivalFlags+waitingTask)...) })
		interceptor := grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			if strings.Contains(method, "/Submit") {
				submitRival()
			}
			return invoke(ctx, method, request, reply, conn, options...)
		})
		c := require.Value(client.New(config, client.Options{Token: config.SelectToken(developmentTenant), DialOptions: []grpc.DialOption{interceptor}}))
		defer c.Close()
		text := "{id: " + arrayID + ", array: 4, label: {array: " + arrayID + "}, power: 1W, duration: 1s, earliest-start: 1h, deadline: 9h, synthetic: true}"
		tasks := require.Value(taskfile.Read(strings.NewReader(text), "file", time.Now()))
		require.NoError(t, tasks[0].Finish())
		command := &cobra.Command{}
		command.SetContext(t.Context())

		_, err := submitTasks(command, &connection{Client: c, tenant: developmentTenant}, require.Value(taskfile.ExpandArrays(tasks)))

		if rival.exitCode != 0 || status.Code(err) != codes.AlreadyExists {
			t.Fatalf("rival = %+v, error = %v, expected its success and already_exists", rival, err)
		}
		added := require.Value(c.Tasks.ListTasks(t.Context(), &umbrav1.ListTasksRequest{Filter: &umbrav1.TaskFilter{Labels: map[string]string{"array": arrayID}}})).Tasks
		if len(added) > 0 {
			return fmt.Errorf("the refused array %q has %d tasks, expected none", arrayID, len(added))
		}
		return nil
	}

	require.NoError(t, submitAgainst("tile", "--id tile --array 2"))
	require.ExpectedFailure(t, "simultaneous-submission-splits-array", submitAgainst("scene", "--id scene-2"))
}
