package server

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/durationpb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/server/quota"
)

// installation runs the commands of docs/operations.md in one working directory.
type installation struct {
	t                 *testing.T
	binary, directory string
}

func (i installation) newCommand(line string) *exec.Cmd {
	command := exec.Command(i.binary, strings.Fields(line)...)
	command.Dir, command.Stderr = i.directory, i.t.Output()
	command.Env = append(os.Environ(), "UMBRA_CONFIG=umbra/operator.json")
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// runCommand returns the standard output of a command that must succeed.
func (i installation) runCommand(stdin, format string, arguments ...any) string {
	i.t.Helper()
	command := i.newCommand(fmt.Sprintf(format, arguments...))
	command.Stdin = strings.NewReader(stdin)
	output, err := command.Output()
	if err != nil {
		i.t.Fatalf("%v: %v", command.Args, err)
	}
	return string(output)
}

// startProcess returns a function that stops the process, which must then exit with status 0.
func (i installation) startProcess(format string, arguments ...any) (stop func()) {
	command := i.newCommand(fmt.Sprintf(format, arguments...))
	requireCode(i.t, codes.OK, command.Start())
	stop = sync.OnceFunc(func() {
		if err := cmp.Or(command.Process.Signal(syscall.SIGTERM), command.Wait()); err != nil {
			i.t.Errorf("%v: %v", command.Args, err)
		}
	})
	i.t.Cleanup(stop)
	return stop
}

func reserveAddress() string {
	listener := listenOnRandomHost()
	defer listener.Close()
	return listener.Addr().String()
}

func TestInstallationFromTheCommandLine(t *testing.T) {
	t.Parallel()
	i := installation{t, clustertest.BuildBinary(t), t.TempDir()}
	join := func(name, tokenArguments string) {
		i.runCommand(i.runCommand("", "cluster join-token %s", tokenArguments), "cluster join --credentials-dir umbra/%s/credentials", name)
	}
	start := func(role, name, flags string) func() {
		return i.startProcess("%s --credentials-dir umbra/%s/credentials --data-dir umbra/%[2]s/data %s", role, name, flags)
	}
	firstAddress := reserveAddress()
	i.runCommand("", "cluster init --output umbra --certificate-lifetime 20s a=%s", firstAddress)
	stopFirst := start("server", "a", "")
	hardwareAddress, secondAddress := reserveAddress(), reserveAddress()
	join("sensor", "hardware sensor --host "+netip.MustParseAddrPort(hardwareAddress).Addr().String())
	start("simulator", "sensor", fmt.Sprintf("--platforms 1 --cells-per-platform 1 --listen %s --backplane-listen %s", hardwareAddress, reserveAddress()))
	join("p0-c0", "agent p0-c0")
	start("agent", "p0-c0", "--hardware "+hardwareAddress)

	// The only server is replaced, so every node must learn the new address and the new authority.
	join("b", "server b --address "+secondAddress)
	start("server", "b", "")
	require.WaitUntil(t, "the cell is ready", func() bool { return strings.Contains(i.runCommand("", "cell list --json"), "CELL_STATE_READY") })
	for _, step := range []string{"trust", "sign", "finish"} {
		require.WaitUntil(t, "the step "+step+" is allowed", func() bool { return i.newCommand("cluster rotate-ca "+step).Run() == nil })
	}
	configPath := filepath.Join(i.directory, "umbra/operator.json")
	config := require.Value(client.LoadConfig(configPath))
	config.Endpoints, config.SimulatorEndpoint = []string{secondAddress}, hardwareAddress
	requireCode(t, codes.OK, os.WriteFile(configPath, require.Value(json.Marshal(config)), 0o600))
	i.runCommand("", "cluster remove-server a --successor b")
	stopFirst()

	tenant := require.Value(client.New(config, client.Options{Token: strings.TrimSpace(i.runCommand("", "token create tenant survey"))}))
	defer tenant.Close()
	spec := newTestSpec(100)
	spec.Duration = durationpb.New(100 * time.Millisecond)
	require.Value(tenant.Submit(t.Context(), "first", spec))
	waitForState(t, tenant, "first", umbrav1.TaskState_TASK_STATE_SUCCEEDED)

	// The simulator started with only the first server's address.
	i.runCommand("", "limit set --target p0 --power-factor 0.5")
	require.WaitUntil(t, "the cut is published", func() bool { return strings.Contains(i.runCommand("", "cell list"), "/1000W") })

	own := &umbrav1.TokenInfo{}
	requireCode(t, codes.OK, protojson.Unmarshal([]byte(i.runCommand("", "token show --json")), own))
	i.runCommand("", "token revoke %s", own.Id)
	if i.newCommand("cluster status").Run() == nil {
		t.Error("the revoked token still works")
	}
	audit := i.newCommand("cluster audit")
	audit.Env = append(audit.Env, "UMBRA_TOKEN="+i.runCommand("", "cluster rescue-token alice --credentials-dir umbra/b/credentials"))
	log := string(require.Value(audit.Output()))
	for _, expected := range []string{"operator (token " + own.Id, "CreateJoinToken", "agent/p0-c0", "RotateAuthority", "SetReplicas", "RemoveServer", "RevokeToken"} {
		if !strings.Contains(log, expected) {
			t.Errorf("the audit log lacks %q:\n%s", expected, log)
		}
	}
}

func TestServerThatLostItsCredentialsCompletesTheElection(t *testing.T) {
	t.Parallel()
	i := installation{t, clustertest.BuildBinary(t), t.TempDir()}
	startServer := func(name string) func() {
		return i.startProcess("server --credentials-dir umbra/%s/credentials --data-dir umbra/%[1]s/data", name)
	}
	i.runCommand("", "cluster init --output umbra a=%s b=%s c=%s", reserveAddress(), reserveAddress(), reserveAddress())
	stops := []func(){startServer("a"), startServer("b"), startServer("c")}
	i.runCommand("", "token create tenant before")
	for _, stop := range stops {
		stop()
	}
	require.NoError(t, os.RemoveAll(filepath.Join(i.directory, "umbra/c")))
	startServer("a")
	startServer("b")

	for _, arguments := range []string{"unknown --output umbra/c/credentials", "c --output umbra/b/credentials"} {
		if i.newCommand("cluster rescue-server --credentials-dir umbra/a/credentials "+arguments).Run() == nil {
			t.Errorf("rescue-server %s succeeded, expected a refusal", arguments)
		}
	}
	i.runCommand("", "cluster rescue-server c --credentials-dir umbra/a/credentials --output umbra/c/credentials")
	startServer("c")

	i.runCommand("", "token create tenant after")
	if tokens := i.runCommand("", "token list"); !strings.Contains(tokens, "before") {
		t.Errorf("tokens = %q, expected the one from before the outage", tokens)
	}
}

func waitForState(t *testing.T, tenant *client.Client, requestID string, expected umbrav1.TaskState) (task *umbrav1.Task) {
	t.Helper()
	require.WaitUntil(t, fmt.Sprintf("task %s is %s", requestID, expected), func() bool {
		task = require.Value(tenant.Tasks.GetTask(t.Context(), &umbrav1.GetTaskRequest{RequestId: requestID})).Task
		return task.State == expected
	})
	return task
}

const stateRunning = umbrav1.TaskState_TASK_STATE_RUNNING

func newMonitor(t *testing.T, c *clustertest.Cluster) testCaller {
	httpClient := newHTTPClient(t, require.Value(c.Config.LoadTLS()), true, true)
	return testCaller{token: c.Config.OperatorToken, httpClient: httpClient, address: require.Value(client.ParseEndpoint(c.Config.Endpoints[0]))}
}

// startShardedFleet starts two shards, each with two platforms (p0 and p2, p1 and p3) of one cell that offers 1,700 W of heat.
func startShardedFleet(t *testing.T) *clustertest.Cluster {
	shape := devcluster.NewShape(4, 1)
	shape.ServerCount, shape.ShardCount, shape.CellsPerProcess = 1, 2, 4
	c := clustertest.Start(t, shape)
	monitor := newMonitor(t, c)
	require.WaitUntil(t, "the server has probed both shards", func() bool {
		return len(regexp.MustCompile(`umbra_server_shard_available{.*} 1`).FindAllString(monitor.readMetrics(t.Context()), -1)) == 2
	})
	return c
}

func TestFullHomeShardOverflowsToOneWithRoom(t *testing.T) {
	t.Parallel()
	c := startShardedFleet(t)
	for _, platform := range []string{"p0", "p2"} {
		require.Value(c.Tenant.Submit(t.Context(), platform, newTestSpec(1700, platform)))
	}
	// The servers learn from their next probe that shard 1 has agents.
	time.Sleep(4 * probeInterval)
	// About half of the tasks have the full shard as their home.
	for index := range 20 {
		if task := require.Value(c.Tenant.Submit(t.Context(), fmt.Sprint(index), newTestSpec(10))); task.Cell != "p1-c0" && task.Cell != "p3-c0" || task.Epoch != 1 {
			t.Fatalf("task = %v, expected it started on shard 1", task)
		}
	}
}

func TestQuotaIsSharedAmongShards(t *testing.T) {
	t.Parallel()
	c := startShardedFleet(t)
	require.Value(c.RunCommand(t, "tenant", "set-quota", clustertest.TenantName, "--running-power", "500W"))
	checkSharedQuota(t, c)
}

func TestDefaultQuotaIsSharedAmongShards(t *testing.T) {
	t.Parallel()
	c, ctx := startShardedFleet(t), t.Context()
	require.Value(c.Operator.Policy.UpdatePolicy(ctx, &umbrav1.UpdatePolicyRequest{Policy: &umbrav1.Policy{DefaultQuota: &umbrav1.Quota{RunningPowerWatts: 500}}}))
	checkSharedQuota(t, c)
}

// checkSharedQuota requires a quota of 500 W. Each task needs more than an even share of it.
func checkSharedQuota(t *testing.T, c *clustertest.Cluster) {
	ctx := t.Context()
	require.Value(c.Tenant.Submit(ctx, "first", newTestSpec(400, "p0")))
	waitForState(t, c.Tenant, "first", stateRunning)
	if second := require.Value(c.Tenant.Submit(ctx, "second", newTestSpec(400, "p1"))); second.Decision.Outcome != umbrav1.Outcome_OUTCOME_DEFERRED {
		t.Fatalf("decision = %v, expected a deferral", second.Decision)
	}
	if third := require.Value(c.Tenant.Submit(ctx, "third", newTestSpec(501, "p1"))); third.Decision.Outcome != umbrav1.Outcome_OUTCOME_REJECTED {
		t.Errorf("decision = %v, expected a rejection", third.Decision)
	}
	time.Sleep(2 * quota.RoundInterval)
	if account := require.Value(c.Tenant.Tenants.GetTenant(ctx, &umbrav1.GetTenantRequest{})); account.Remaining.GetRunningPowerWatts() != 100 || account.Load.GetLiveTasks() != 2 {
		t.Errorf("tenant = %v, expected 100 W remaining and 2 live tasks", account)
	}
	require.Value(c.Tenant.Tasks.CancelTask(ctx, &umbrav1.CancelTaskRequest{RequestId: "first"}))
	waitForState(t, c.Tenant, "second", stateRunning)
}

func TestPauseAdmissionAndRetirePlatform(t *testing.T) {
	t.Parallel()
	shape := devcluster.NewShape(2, 1)
	shape.ServerCount = 1
	c, ctx := clustertest.Start(t, shape), t.Context()
	require.Value(c.RunCommand(t, "cluster", "pause"))
	spec := newTestSpec(100)
	spec.Cells = []string{"p0-c0"}
	if task := require.Value(c.Tenant.Submit(ctx, "job", spec)); task.Decision.Reason.Code != umbrav1.ReasonCode_REASON_CODE_ADMISSION_PAUSED {
		t.Fatalf("decision = %v, expected the reason ADMISSION_PAUSED", task.Decision)
	}
	require.Value(c.RunCommand(t, "cluster", "resume"))
	source := waitForState(t, c.Tenant, "job", stateRunning).Cell
	platform := ledger.GuessPlatform(source)
	if _, err := c.RunCommand(t, "cluster", "retire-platform", platform); err == nil {
		t.Fatal("a platform in service was retired")
	}
	require.Value(c.RunCommand(t, "cluster", "drain-platform", platform))
	require.WaitUntil(t, "the job has moved", func() bool { return waitForState(t, c.Tenant, "job", stateRunning).Cell != source })
	c.FindProcess(source).Stop()
	require.WaitUntil(t, "the platform is retired", func() bool { return getError(c.RunCommand(t, "cluster", "retire-platform", platform)) == nil })
	requireCode(t, codes.NotFound, getError(c.Operator.Fleet.GetCell(ctx, &umbrav1.GetCellRequest{Cell: source})))
}

func TestAdministrationOfARunningFleet(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Start(t, devcluster.NewShape(1, 1)), t.Context()
	run := func(line string) (string, error) { return c.RunCommand(t, strings.Fields(line)...) }
	requireOutput := func(line, expected string) {
		t.Helper()
		if output := require.Value(run(line)); !strings.Contains(output, expected) {
			t.Fatalf("%s printed %q, expected %q", line, output, expected)
		}
	}
	servers := []string{"server-0", "server-1", "server-2"}
	require.Value(c.Tenant.Submit(ctx, "job", newTestSpec(100)))
	stopAndCheck := startLoad(t, c.Tenant, newTestSpec(1e6))
	for _, name := range servers {
		require.WaitUntil(t, "it is safe to restart "+name, func() bool { return getError(run("cluster check-restart "+name)) == nil })
		c.FindProcess(name).Stop()
		requireOutput("cluster status", "unreachable")
		requireCode(t, codes.OK, c.FindProcess(name).Start(ctx))
	}
	requireOutput("cluster policy --approval-threshold 0.9kW --task-retention 7d", "900W")
	requireOutput("cluster add-shard 1 server-1", "Shard 1 is on server-1")
	requireOutput("cluster add-platform p7 --shard 1", "belongs to shard 1")
	requireOutput("cluster set-replicas server-1 server-2 --shard 1", "server-1, server-2")
	require.WaitUntil(t, "server-0 leads", func() bool { return getError(run("cluster transfer-leadership server-0")) == nil })
	stopAndCheck()
	if task := waitForState(t, c.Tenant, "job", stateRunning); task.Epoch != 1 {
		t.Errorf("task = %v, expected it to keep epoch 1", task)
	}

	// server-0 has led, so it has every decision.
	for _, name := range servers {
		c.FindProcess(name).Kill()
	}
	survivor := c.FindProcess("server-0")
	credentialsDirectory := survivor.Argv[slices.Index(survivor.Argv, "--credentials-dir")+1]
	require.Value(c.RunCommand(t, "cluster", "recover", "--accept-data-loss", "--credentials-dir", credentialsDirectory, "--data-dir", survivor.DataDirectory))
	for _, name := range servers {
		requireCode(t, codes.OK, c.FindProcess(name).Start(ctx))
	}
	require.WaitUntil(t, "the replicas with the old history have rejoined", func() bool {
		return require.Value(c.Operator.Cluster.GetCluster(ctx, &umbrav1.GetClusterRequest{})).Shards[0].Converged
	})
	require.WaitUntil(t, "the restore is finished", func() bool { return getError(run("backup finish")) == nil })
	if task := waitForState(t, c.Tenant, "job", stateRunning); task.Epoch <= 1 {
		t.Errorf("task = %v, expected a new epoch after the recovery", task)
	}
	requireOutput("cluster revoke-node agent p0-c0", "Revoked")
	require.WaitUntil(t, "the revoked agent is cut off", func() bool {
		return require.Value(c.Operator.Fleet.GetCell(ctx, &umbrav1.GetCellRequest{Cell: "p0-c0"})).Cell.State != umbrav1.CellState_CELL_STATE_READY
	})
}
