package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
	"github.com/kobalt-orbital/umbra/internal/cluster/enroll"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/fault"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

const testTenant = "korin-survey"

// testCluster is servers in this process, on real sockets and disks, without agents.
type testCluster struct {
	t                *testing.T
	directory        string
	config           *client.Config
	secrets          *provision.Cluster
	nodes            map[string]*testNode
	operator, tenant *client.Client
}

type testNode struct {
	address  string
	config   Config
	injector *fault.Injector
	// server is nil while the node is stopped.
	server *Server
}

func requireCode(t *testing.T, expected codes.Code, err error) {
	t.Helper()
	if status.Code(err) != expected {
		t.Fatalf("error = %v, expected the code %s", err, expected)
	}
}

func getError[T any](_ T, err error) error { return err }

// startTestCluster starts the servers s0, s1, ... and waits until they are ready.
func startTestCluster(t *testing.T, serverCount int, options provision.Options) *testCluster {
	c := &testCluster{t: t, directory: t.TempDir(), nodes: map[string]*testNode{}}
	for index := range serverCount {
		name := fmt.Sprintf("s%d", index)
		options.Servers = append(options.Servers, provision.Server{Name: name, Address: c.addNode(name).address})
	}
	c.config = require.Value(client.LoadConfig(require.Value(provision.InitializeInDirectory(c.directory, options))))
	c.secrets = require.Value(provision.OpenCluster(c.nodes["s0"].config.CredentialsDirectory))
	for name := range c.nodes {
		c.startServer(name)
	}
	c.connect()
	c.waitUntilShardsAreReachable()
	c.waitUntilReady()
	return c
}

// waitUntilShardsAreReachable precedes calls that do not retry, since a server is ready once it reaches any shard.
func (c *testCluster) waitUntilShardsAreReachable() {
	for shard := range int(c.nodes["s0"].server.loadView().ShardCount) {
		c.waitForLeader(shard)
		for name, node := range c.nodes {
			require.WaitUntil(c.t, name+" reaches the shard's leader", func() bool {
				return getError(node.server.shards.Query(c.t.Context(), uint32(shard), &shardpb.Query{})) == nil
			})
		}
	}
}

func (c *testCluster) connect() {
	operator := require.Value(client.New(c.config, client.Options{RetryTimeout: time.Minute}))
	c.t.Cleanup(func() { operator.Close() })
	c.operator, c.tenant = operator, operator.WithToken(require.Value(c.secrets.IssueToken(auth.RoleTenant, testTenant)))
}

// listenOnRandomHost listens on a loopback address that no other listener or outgoing connection uses, so the port stays free after Close.
func listenOnRandomHost() net.Listener {
	return require.Value(net.Listen("tcp", fmt.Sprintf("127.%d.%d.%d:0", 1+rand.IntN(254), rand.IntN(256), rand.IntN(256))))
}

func (c *testCluster) addNode(name string) *testNode {
	listener := listenOnRandomHost()
	injector, reserved := fault.NewInjector(), listener
	listen := func(network, address string) (net.Listener, error) {
		if reserved == nil {
			// A child that another test has forked holds the closed listener until its exec.
			for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(10 * time.Millisecond) {
				if reopened, err := injector.ListenNetwork(network, address); !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) {
					return reopened, err
				}
			}
		}
		reserved = nil
		return injector.WrapListener(listener), nil
	}
	node := &testNode{address: listener.Addr().String(), injector: injector, config: Config{
		CredentialsDirectory: filepath.Join(c.directory, name, "credentials"), DataDirectory: filepath.Join(c.directory, name, "data"),
		Dial: injector.DialContext, Listen: listen, Logger: slog.New(slog.NewTextHandler(c.t.Output(), nil)),
	}}
	c.nodes[name] = node
	c.t.Cleanup(func() { c.killServer(name) })
	return node
}

func (c *testCluster) startServer(name string) {
	node := c.nodes[name]
	node.server = require.Value(Start(node.config))
}

func (c *testCluster) killServer(name string) {
	if node := c.nodes[name]; node.server != nil {
		requireCode(c.t, codes.OK, node.server.Close())
		node.server = nil
	}
}

func (c *testCluster) destroyServer(name string) {
	c.killServer(name)
	requireCode(c.t, codes.OK, os.RemoveAll(c.nodes[name].config.DataDirectory))
}

// joinServer adds a running server that holds no replica yet.
func (c *testCluster) joinServer(name string) {
	node := c.addNode(name)
	c.joinNode(&umbrav1.CreateJoinTokenRequest{Role: umbrav1.NodeRole_NODE_ROLE_SERVER, Name: name, Address: node.address}, node.config.CredentialsDirectory)
	c.startServer(name)
	c.config.Endpoints = append(c.config.Endpoints, node.address)
	c.connect()
}

func (c *testCluster) joinNode(request *umbrav1.CreateJoinTokenRequest, credentialsDirectory string) *pki.Credentials {
	token := require.Value(c.operator.Cluster.CreateJoinToken(c.t.Context(), request)).Token
	return require.Value(enroll.Join(c.t.Context(), token, credentialsDirectory))
}

func (c *testCluster) waitUntilReady() {
	require.WaitUntil(c.t, "every running server is ready", func() bool {
		for _, node := range c.nodes {
			if node.server != nil && node.server.checkReadiness() != nil {
				return false
			}
		}
		return true
	})
}

func (c *testCluster) waitForStatus(description string, condition func(*umbrav1.GetClusterResponse) bool) (cluster *umbrav1.GetClusterResponse) {
	require.WaitUntil(c.t, description, func() bool {
		cluster = require.Value(c.operator.Cluster.GetCluster(c.t.Context(), &umbrav1.GetClusterRequest{}))
		return condition(cluster)
	})
	return cluster
}

func (c *testCluster) waitForLeader(shard int) string {
	return c.waitForStatus("the shard has a leader", func(cluster *umbrav1.GetClusterResponse) bool { return cluster.Shards[shard].Leader != "" }).Shards[shard].Leader
}

// publishCells creates the cells c0 and c1 of each platform. Without agents they run nothing.
func (c *testCluster) publishCells(platforms ...string) {
	request := &umbrav1.PublishTelemetryRequest{Incarnation: 1, Sequence: 1, ValidUntil: timestamppb.New(time.Now().Add(time.Hour))}
	for _, platform := range platforms {
		for _, cell := range []string{"-c0", "-c1"} {
			request.Cells = append(request.Cells, &umbrav1.CellTelemetry{
				Cell: platform + cell, Platform: platform, PowerLimitWatts: 2000, HeatLimitWatts: 1900, RatedPowerWatts: 2000, RatedHeatWatts: 1900,
			})
		}
	}
	require.Value(c.operator.Telemetry.PublishTelemetry(c.t.Context(), request))
}

// testDeadline is fixed, so that equal arguments give newTestSpec an identical retry.
var testDeadline = timestamppb.New(time.Now().Add(24 * time.Hour))

func newTestSpec(watts float64, platforms ...string) *umbrav1.TaskSpec {
	return &umbrav1.TaskSpec{
		PowerWatts: watts, Duration: durationpb.New(time.Hour), Deadline: testDeadline, Platforms: platforms,
		Driver: &umbrav1.TaskSpec_Synthetic{Synthetic: &umbrav1.SyntheticJob{}},
	}
}

// startLoad submits tasks without a pause. The returned function stops it, and
// fails the test if a submission failed or an acknowledged task is missing.
func startLoad(t *testing.T, tenant *client.Client, spec *umbrav1.TaskSpec) (stopAndCheck func()) {
	stopCtx, stop := context.WithCancel(t.Context())
	result := make(chan error, 1)
	var requestIDs []string
	go func() {
		for index := 0; wait.Sleep(stopCtx, 5*time.Millisecond); index++ {
			requestID := fmt.Sprintf("load-%d", index)
			if _, err := tenant.Submit(t.Context(), requestID, spec); err != nil {
				result <- err
				return
			}
			requestIDs = append(requestIDs, requestID)
		}
		result <- nil
	}()
	return func() {
		stop()
		requireCode(t, codes.OK, <-result)
		if len(requestIDs) == 0 {
			t.Fatal("the load submitted no task")
		}
		for _, requestID := range requestIDs {
			requireCode(t, codes.OK, getError(tenant.Tasks.GetTask(t.Context(), &umbrav1.GetTaskRequest{RequestId: requestID})))
		}
	}
}

func collectAll[T any](items func(func(T, error) bool)) (all []T) {
	for item, err := range items {
		all = append(all, require.Value(item, err))
	}
	return all
}
