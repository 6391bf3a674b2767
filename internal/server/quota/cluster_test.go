package quota

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/quota"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

const (
	testTenant, testCell = "tenant", "p0-c0"
	watt                 = 1_000
	second, hour         = 1_000, 3_600_000

	batch, standard, critical = umbrav1.Priority_PRIORITY_BATCH, umbrav1.Priority_PRIORITY_STANDARD, umbrav1.Priority_PRIORITY_CRITICAL
)

// testCluster is a shardclient.Transport to planners in virtual time, each with three cells of 2 kW. Jobs run on testCell, and never exit.
type testCluster struct {
	t *testing.T
	// mutex guards the other fields during a round.
	mutex    sync.Mutex
	now      int64
	states   []*ledger.State
	planners []*planner.Planner
	// logs holds each shard's encoded transactions.
	logs [][][]byte
	// escrow is the one whose rounds advanceTime runs.
	escrow *Escrow
}

// newTestCluster returns a cluster in which the tenant has a quota of totalWatts.
func newTestCluster(t *testing.T, shardCount int, totalWatts int64) *testCluster {
	c := &testCluster{t: t, now: 1_800_000_000_000}
	c.escrow = c.newEscrow()
	for range shardCount {
		c.addShard()
	}
	require.NoError(t, c.setTotalPower(totalWatts))
	return c
}

// addShard adds a shard with its cells, and gives it the policy and its shares.
func (c *testCluster) addShard() {
	shard := len(c.states)
	c.states, c.logs = append(c.states, ledger.NewState()), append(c.logs, nil)
	c.planners = append(c.planners, planner.New(c.states[shard]))
	c.planners[shard].BecomeLeader(c.now)
	require.NoError(c.t, c.newEscrow().PrepareLastShard(c.t.Context()))
	telemetry := &ledgerpb.Telemetry{Sequence: 1, ValidUntil: c.now + 24*hour, PowerLimit: 2000 * watt, HeatLimit: 2000 * watt}
	for _, platform := range []string{"p0", "p1", "p2"} {
		agent := &ledgerpb.Agent{DiskId: 1, BootId: 1, StorageBytes: 1 << 40}
		c.executeCommand(shard, &ledgerpb.Command{Kind: &ledgerpb.Command_Register{Register: &ledgerpb.Registration{Cell: platform + "-c0", Platform: platform, Agent: agent}}})
		publication := &ledgerpb.Publication{Cell: platform + "-c0", Platform: platform, Telemetry: telemetry}
		c.executeCommand(shard, &ledgerpb.Command{Kind: &ledgerpb.Command_Publish{Publish: &ledgerpb.PublishCommand{Publications: []*ledgerpb.Publication{publication}}}})
	}
}

// newEscrow returns the escrow of a server that leads every shard.
func (c *testCluster) newEscrow() *Escrow {
	loadView := func() *directory.View {
		stored := &directorypb.Directory{Shards: make([]*directorypb.Shard, len(c.states))}
		return &directory.View{Directory: directory.Directory{Directory: stored}, ShardCount: uint32(len(c.states))}
	}
	return &Escrow{
		Shards: shardclient.Client{Transport: c}, LoadView: loadView, ReadDirectory: func(context.Context) (uint64, error) { return 0, nil },
		LeadsShard: func(uint32) bool { return true }, IsAvailable: func(uint32) bool { return true }, Logger: slog.New(slog.DiscardHandler),
	}
}

// partition is a shardclient.Transport that reaches only some shards of a cluster.
type partition struct {
	cluster *testCluster
	shards  []uint32
}

var errUnreachable = status.Error(codes.Unavailable, "the shard is outside the partition")

func (p partition) ExecuteBatch(ctx context.Context, shard uint32, commands []*ledgerpb.Command) ([]*ledgerpb.Result, error) {
	if !slices.Contains(p.shards, shard) {
		return nil, errUnreachable
	}
	return p.cluster.ExecuteBatch(ctx, shard, commands)
}

func (p partition) Query(ctx context.Context, shard uint32, query *shardpb.Query) (*shardpb.QueryResult, error) {
	if !slices.Contains(p.shards, shard) {
		return nil, errUnreachable
	}
	return p.cluster.Query(ctx, shard, query)
}

// isolateShards gives the later rounds and changes to a new server that reaches only shards.
func (c *testCluster) isolateShards(shards ...uint32) {
	c.escrow = c.newEscrow()
	c.escrow.Shards.Transport, c.escrow.IsAvailable = partition{c, shards}, func(shard uint32) bool { return slices.Contains(shards, shard) }
}

func (c *testCluster) setQuota(own *ledgerpb.Quota) error {
	own.Tenant = testTenant
	return c.escrow.ChangeQuota(c.t.Context(), nil, testTenant, func(*ledgerpb.Quota) (*ledgerpb.Quota, error) { return own, nil })
}

func (c *testCluster) setTotalPower(totalWatts int64) error {
	return c.setQuota(&ledgerpb.Quota{RunningPower: totalWatts * watt})
}

func (c *testCluster) setDefaultQuota(defaults *ledgerpb.Quota) error {
	return c.escrow.ChangeDefaultQuota(c.t.Context(), nil, func(*ledgerpb.Quota) (*ledgerpb.Quota, error) { return defaults, nil })
}

func (c *testCluster) expectPowerShares(expectedWatts ...int64) {
	c.t.Helper()
	for shard, state := range c.states {
		if share := quota.NewAccount(state, testTenant).Share[ledger.QuotaPower]; share != expectedWatts[shard]*watt {
			c.t.Errorf("shard %d has a share of %d mW, expected %d W", shard, share, expectedWatts[shard])
		}
	}
}

func (c *testCluster) cancelTask(shard int, requestID string) {
	c.executeCommand(shard, &ledgerpb.Command{Kind: &ledgerpb.Command_Cancel{Cancel: &ledgerpb.TaskKey{Tenant: testTenant, RequestId: requestID}}})
}

func (c *testCluster) ExecuteBatch(_ context.Context, shard uint32, commands []*ledgerpb.Command) (results []*ledgerpb.Result, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, command := range commands {
		results = append(results, c.planners[shard].Execute(c.now, command))
		c.runTicks(int(shard))
	}
	return results, nil
}

func (c *testCluster) Query(_ context.Context, shard uint32, query *shardpb.Query) (*shardpb.QueryResult, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state, leader := c.states[shard], c.planners[shard]
	result := &shardpb.QueryResult{Sequence: state.Sequence(), Policy: state.Policy()}
	if share := state.Quota(testTenant); share != nil {
		result.Quotas = []*ledgerpb.Quota{share}
	}
	switch query.Kind.(type) {
	case *shardpb.Query_QuotaLimitedTenants:
		result.QuotaLimitedTenants = leader.ListQuotaLimitedTenants()
	case *shardpb.Query_Account, *shardpb.Query_QuotaReport:
		result.QuotaReport = leader.ReportQuota(c.now, testTenant)
	}
	return result, nil
}

func (c *testCluster) runTicks(shard int) {
	leader := c.planners[shard]
	for leader.NextWakeTime() <= c.now {
		leader.Tick(c.now)
	}
	for _, change := range leader.TakeChanges() {
		c.logs[shard] = append(c.logs[shard], require.Value(change.Transaction.MarshalVT()))
	}
	if errs := leader.TakeErrors(); len(errs) > 0 {
		c.t.Errorf("shard %d refused transactions: %v", shard, errs)
	}
	for _, task := range c.states[shard].Tasks() {
		if ledger.IsStopping(task) {
			stop := &ledgerpb.StopReport{Instance: &ledgerpb.Instance{TaskId: task.Id, Epoch: task.Epoch}}
			leader.Execute(c.now, &ledgerpb.Command{Kind: &ledgerpb.Command_Report{Report: &ledgerpb.Report{Cell: task.Cell, Kind: &ledgerpb.Report_Stop{Stop: stop}}}})
			c.runTicks(shard)
			return
		}
	}
}

func (c *testCluster) executeCommand(shard int, command *ledgerpb.Command) {
	c.t.Helper()
	_, err := shardclient.Client{Transport: c}.Execute(c.t.Context(), uint32(shard), command)
	require.NoError(c.t, err)
}

// advanceTime lets duration pass, with a round of the escrow at each second.
func (c *testCluster) advanceTime(duration int64) {
	for end := c.now + duration; c.now < end; {
		if c.advanceShards(); c.now%second == 0 {
			c.escrow.ReconcileShards(c.t.Context())
		}
	}
}

// advanceShards lets 100 ms pass.
func (c *testCluster) advanceShards() {
	c.now += 100
	for shard, state := range c.states {
		for cell := range state.Cells("") {
			c.planners[shard].RecordHeartbeat(c.now, cell.Name)
		}
		for _, task := range state.Tasks() {
			if ledger.IsStarted(task) && lifecycle.ComputeRemainingWork(c.now, task) == 0 {
				progress := &ledgerpb.ProgressReport{Instance: &ledgerpb.Instance{TaskId: task.Id, Epoch: task.Epoch}, WorkDone: ledger.EstimateWorkDone(task, c.now), Time: c.now}
				c.executeCommand(shard, &ledgerpb.Command{Kind: &ledgerpb.Command_Report{Report: &ledgerpb.Report{Cell: testCell, Kind: &ledgerpb.Report_Progress{Progress: progress}}}})
			}
		}
		c.runTicks(shard)
	}
}

// newSubmitCommand returns the submission of a task of 10 minutes with a deadline in an hour.
func (c *testCluster) newSubmitCommand(requestID string, powerWatts int64, priority umbrav1.Priority, specEdits ...func(*ledgerpb.Spec)) *ledgerpb.Command {
	spec := &ledgerpb.Spec{Power: powerWatts * watt, MinPower: powerWatts * watt, Duration: 600 * second, MaxDuration: 600 * second, Deadline: c.now + hour,
		Priority: priority, MaxAttempts: 1, Platforms: []string{"p0"}}
	for _, editSpec := range specEdits {
		editSpec(spec)
	}
	return &ledgerpb.Command{Kind: &ledgerpb.Command_Submit{Submit: &ledgerpb.SubmitCommand{Tenant: testTenant, RequestId: requestID, Spec: spec}}}
}

func (c *testCluster) submitTask(shard int, requestID string, powerWatts int64, priority umbrav1.Priority, specEdits ...func(*ledgerpb.Spec)) {
	c.t.Helper()
	c.executeCommand(shard, c.newSubmitCommand(requestID, powerWatts, priority, specEdits...))
}

// describeTask returns "saving", "running" or "waiting", and the epoch.
func (c *testCluster) describeTask(shard int, requestID string) string {
	task, state := c.states[shard].FindTask(testTenant, requestID), "waiting"
	if task.GetMove() != nil {
		state = "saving"
	} else if len(task.GetReservation())+len(task.GetLease().GetSegments()) > 0 {
		state = "running"
	}
	return fmt.Sprint(state, " ", task.GetEpoch())
}

func (c *testCluster) expectTask(shard int, requestID, expected string) {
	c.t.Helper()
	if actual := c.describeTask(shard, requestID); actual != expected {
		c.t.Fatalf("task %q is %q, expected %q", requestID, actual, expected)
	}
}

// completeSave reports the final checkpoint of a job that is saving its state.
func (c *testCluster) completeSave(shard int, requestID string) {
	c.t.Helper()
	task := c.states[shard].FindTask(testTenant, requestID)
	report := &ledgerpb.CheckpointReport{Instance: &ledgerpb.Instance{TaskId: task.Id, Epoch: task.Epoch}, MoveAttempt: task.Move.Attempt,
		Checkpoint: &ledgerpb.Checkpoint{Content: &ledgerpb.Content{Epoch: task.Epoch, Sequence: 1}, WorkDone: ledger.EstimateWorkDone(task, c.now)}}
	c.executeCommand(shard, &ledgerpb.Command{Kind: &ledgerpb.Command_Report{Report: &ledgerpb.Report{Cell: testCell, Kind: &ledgerpb.Report_Checkpoint{Checkpoint: report}}}})
}
