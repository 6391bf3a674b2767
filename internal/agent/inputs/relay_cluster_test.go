package inputs_test

import (
	"errors"
	"io"
	"net"
	"slices"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/enroll"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestServerRelaysOutputsToTheCellOfTheirConsumer(t *testing.T) {
	shape, ctx := devcluster.NewShape(3, 1), t.Context()
	shape.ServerCount, shape.CellsPerProcess = 1, 1
	c := testCluster{clustertest.Start(t, shape)}
	if reason := require.Value(c.Operator.Fleet.GetCell(ctx, &umbrav1.GetCellRequest{Cell: "p0-c0"})).Cell.ExecUnavailable; reason != "" {
		sandboxtest.SkipIfUnavailable(t, errors.New(reason))
	}
	producer, consumer := newSpec("printf 0123 > result; printf 45 > summary"), newSpec("sleep 3600")
	producer.Group, producer.OutputPaths = "group", []string{"result", "summary"}
	consumer.Group, consumer.Inputs, consumer.Cells = "group", []*umbrav1.Input{{Task: "producer"}}, []string{"p0-c0"}
	c.runTask(t, "producer", producer, "")
	require.WaitUntil(t, "the consumer runs", func() bool {
		return require.Value(c.Tenant.Submit(ctx, "consumer", consumer)).State == umbrav1.TaskState_TASK_STATE_RUNNING
	})
	arguments := c.FindProcess("p0-c0").Argv
	credentials := require.Value(pki.LoadCredentials(arguments[slices.Index(arguments, "--credentials-dir")+1]))
	connection := require.Value(enroll.DialServer(credentials.Bundle().ServerAddresses[0], credentials, pki.ExpectRole(pki.RoleServer), new(net.Dialer).DialContext))
	defer connection.Close()
	readParts := func(path string, offset int64, readsFollowingFiles bool) (parts []string) {
		stream := require.Value(agentpb.NewInputServiceClient(connection).ReadInput(ctx, &agentpb.ReadInputRequest{
			Cell: "p0-c0", Task: &ledgerpb.TaskKey{Tenant: clustertest.TenantName, RequestId: "consumer"}, Path: []byte(path), Offset: offset,
			ReadsFollowingFiles: readsFollowingFiles,
		}))
		for {
			response, err := stream.Recv()
			if errors.Is(err, io.EOF) {
				return parts
			}
			require.NoError(t, err)
			parts = append(parts, string(response.Data)+string(response.NextPath))
		}
	}

	const path = driver.OutputDirectoryName + "/result"
	if paths, content := readParts("", 0, false), readParts(path, 1, false); !slices.Contains(paths, path) || !slices.Equal(content, []string{"123"}) {
		t.Errorf("paths = %q, content = %q, expected %s with 123 from offset 1", paths, content, path)
	}
	if parts, expected := readParts(path, 0, true), []string{"0123", driver.OutputDirectoryName + "/summary", "45"}; !slices.Equal(parts, expected) {
		t.Errorf("parts with the following files = %q, expected %q", parts, expected)
	}
}
