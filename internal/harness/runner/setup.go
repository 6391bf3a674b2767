package runner

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/harness/recording"
	"github.com/kobalt-orbital/umbra/internal/harness/report"
	"github.com/kobalt-orbital/umbra/internal/history"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

// observerHost is the source address of run.observer on loopback. An isolated server stays reachable from it.
const observerHost = "127.0.0.2"

func dialAsObserver(ctx context.Context, address string) (net.Conn, error) {
	var dialer net.Dialer
	if strings.HasPrefix(address, "127.") {
		dialer.LocalAddr = &net.TCPAddr{IP: net.ParseIP(observerHost)}
	}
	return dialer.DialContext(ctx, "tcp", address)
}

// connect opens the clients and learns the cluster's layout. disconnect is valid even on error.
func (r *run) connect(ctx context.Context) (disconnect func(), err error) {
	var closers []func() error
	disconnect = func() {
		for _, closeClient := range closers {
			_ = closeClient() // Every call has ended.
		}
	}
	config := r.cluster.Config
	if r.Operator, err = client.New(config, client.Options{}); err != nil {
		return disconnect, err
	}
	closers = append(closers, r.Operator.Close)
	if r.observer, err = client.New(config, client.Options{DialOptions: []grpc.DialOption{grpc.WithContextDialer(dialAsObserver)}}); err != nil {
		return disconnect, err
	}
	closers = append(closers, r.observer.Close)
	if r.simulator, err = recording.DialSimulator(config); err != nil {
		return disconnect, err
	}
	closers = append(closers, r.simulator.Connection.Close)
	if err := r.readLayout(ctx); err != nil {
		return disconnect, err
	}
	return disconnect, r.validateTargets()
}

func (r *run) readLayout(ctx context.Context) error {
	status, err := r.Operator.Cluster.GetCluster(ctx, &umbrav1.GetClusterRequest{})
	if err != nil {
		return fmt.Errorf("read the cluster's status: %w", err)
	}
	for _, endpoint := range r.cluster.Config.Endpoints {
		name, _ := client.ParseEndpoint(endpoint) // client.New has validated it.
		if index := slices.IndexFunc(status.Servers, func(server *umbrav1.ServerStatus) bool { return server.Address == name }); index >= 0 {
			name = status.Servers[index].Name
		}
		r.servers = append(r.servers, name)
	}
	for _, shard := range status.Shards {
		r.shards = append(r.shards, shard.DesiredReplicas)
	}
	return nil
}

// startRecording fixes the start time, creates the history with the state before
// the run, and starts the goroutines that record the ledger and the simulator.
func (r *run) startRecording(ctx context.Context, group *sync.WaitGroup) error {
	fleet := &r.outline.Fleet
	policy := &umbrav1.Policy{ApprovalThresholdWatts: &fleet.ApprovalThresholdWatts}
	if fleet.CellResetMTBFSeconds > 0 {
		policy.CellResetMtbf = durationpb.New(scenario.ToDuration(fleet.CellResetMTBFSeconds))
	}
	if fleet.PlatformLossMTBFSeconds > 0 {
		policy.PlatformLossMtbf = durationpb.New(scenario.ToDuration(fleet.PlatformLossMTBFSeconds))
	}
	if _, err := r.Operator.Policy.UpdatePolicy(ctx, &umbrav1.UpdatePolicyRequest{Policy: policy}); err != nil {
		return fmt.Errorf("set the policy: %w", err)
	}
	watch, err := openWatch(ctx, r)
	if err != nil {
		return err
	}
	initialState, err := r.readInitialState(ctx)
	if err != nil {
		return err
	}
	limits, err := computeScenarioLimits(r.outline)
	if err != nil {
		return err
	}
	if r.StartTime, err = r.scheduleLimits(ctx, r.outline.Limits); err != nil {
		return err
	}
	r.Writer, err = history.Create(filepath.Join(r.OutputDirectory, report.HistoryFileName), history.Header{
		StartTime: r.StartTime, Shards: r.shards, IsShared: r.ConfigPath != "", IsLocal: recording.IsLocalCluster(r.cluster.Config),
		Safety:            history.Load{Power: scenario.ToMilliwatts(fleet.SafetyPowerWatts), Heat: scenario.ToMilliwatts(fleet.SafetyHeatWatts)},
		ApprovalThreshold: scenario.ToMilliwatts(fleet.ApprovalThresholdWatts), BackplaneBitsPerSecond: fleet.BackplaneBitsPerSecond,
	})
	if err != nil {
		return err
	}
	for _, commit := range initialState {
		r.WriteRecord(history.Record{Commit: r.ConvertCommit(commit, r.GetTime())})
	}
	for _, cellLimits := range limits {
		r.WriteRecord(history.Record{Limits: cellLimits})
	}
	watch.startWatchers(ctx, group)
	return r.StartObserving(ctx, r.simulator, group)
}

// readInitialState returns, as commits of sequence 0, the cells and the tasks that exist before the run.
func (r *run) readInitialState(ctx context.Context) ([]*umbrav1.Commit, error) {
	var commits []*umbrav1.Commit
	now := timestamppb.Now()
	fleet := &r.outline.Fleet
	for cell, err := range r.Operator.ListCells(ctx, "") {
		if err != nil {
			return nil, fmt.Errorf("list cells: %w", err)
		}
		if _, err := fleet.ParseCellName(cell.Name); err != nil && !fleet.IsGroundCell(cell.Name) {
			return nil, fmt.Errorf("the cluster differs from the scenario's fleet: %w", err)
		}
		commits = append(commits, &umbrav1.Commit{Shard: cell.Shard, Time: now, Cells: []*umbrav1.Cell{cell}})
	}
	if expectedCount := fleet.CountCells() + fleet.GroundCells; len(commits) != expectedCount {
		return nil, fmt.Errorf("the cluster has %d cells, but the scenario's fleet has %d", len(commits), expectedCount)
	}
	for task, err := range r.Operator.ListTasks(ctx, nil) {
		if err != nil {
			return nil, fmt.Errorf("list tasks: %w", err)
		}
		commits = append(commits, &umbrav1.Commit{Time: now, Tasks: []*umbrav1.Task{task}})
	}
	return commits, nil
}

// computeScenarioLimits returns a curve for each group of cells with equal limits.
// A ramp becomes short steps, each at the ramp's highest value during it.
func computeScenarioLimits(outline *scenario.Outline) ([]*history.Limits, error) {
	const rampStepLength = 100 * time.Millisecond
	model, err := outline.NewLimitModel()
	if err != nil {
		return nil, err
	}
	var groups []*history.Limits
	for cellIndex := range outline.Fleet.CountCells() {
		if cellIndex == 0 || !model.HaveEqualLimits(cellIndex, cellIndex-1) {
			var curve history.Curve
			for start := -history.GracePeriod; start <= outline.EndTime; {
				end := model.GetNextChangeTime(cellIndex, start, rampStepLength)
				limits := model.GetMaxLimits(cellIndex, start, min(end-1, outline.EndTime))
				curve, start = curve.Append(start, history.Load{Power: limits.PowerMilliwatts, Heat: limits.HeatMilliwatts}), end
			}
			groups = append(groups, &history.Limits{Curve: curve})
		}
		last := groups[len(groups)-1]
		last.Cells = append(last.Cells, outline.Fleet.FormatCellName(cellIndex))
	}
	return groups, nil
}

// validateTargets refuses, before anything is sent, a scenario whose faults need processes that the cluster does not list.
func (r *run) validateTargets() error {
	missing := map[string]bool{}
	for _, event := range r.disruptions {
		target, needsProcess := getProcessTarget(event)
		if needsProcess && len(r.cluster.Processes) == 0 {
			missing[target] = true
		}
	}
	if len(missing) > 0 {
		return errors.New("the configuration lists no processes, so the scenario cannot inject faults into " +
			strings.Join(slices.Sorted(maps.Keys(missing)), ", "))
	}
	return nil
}

// settleTime lets the forecasts commit and the observers connect before the first event.
const settleTime = 500 * time.Millisecond

// scheduleLimits chooses the run's start time and hands the simulator every
// limit event, which it keeps from the scheduler until the event's notice. If
// that takes so long that the start is near, it begins again with a later one.
func (r *run) scheduleLimits(ctx context.Context, limits []*scenario.Limit) (time.Time, error) {
	for delay := 2*settleTime + time.Duration(len(limits)+len(r.outline.Links))*3*time.Millisecond; ; delay *= 2 {
		// Ledger times are whole milliseconds. Add keeps the monotonic reading, which Truncate would drop.
		startTime := time.Now().Add(delay)
		startTime = startTime.Add(-time.Duration(startTime.Nanosecond()) % time.Millisecond)
		if _, err := r.simulator.ResetModels(ctx, &umbrav1.ResetModelsRequest{StartTime: timestamppb.New(startTime)}); err != nil {
			return time.Time{}, fmt.Errorf("reset the simulator: %w", err)
		}
		if err := r.scheduleLinks(ctx, startTime); err != nil {
			return time.Time{}, err
		}
		for _, limit := range limits {
			if _, err := r.simulator.InjectLimit(ctx, &umbrav1.InjectLimitRequest{
				Targets: limit.Targets, PowerFactor: limit.PowerFactor, HeatFactor: limit.HeatFactor,
				ForecastPowerFactor: limit.ForecastPowerFactor, ForecastHeatFactor: limit.ForecastHeatFactor,
				StartTime: timestamppb.New(startTime.Add(limit.GetTime())),
				Ramp:      convertSeconds(limit.RampSeconds), Notice: convertSeconds(limit.NoticeSeconds),
			}); err != nil {
				return time.Time{}, fmt.Errorf("inject the limit at %g s: %w", limit.At, err)
			}
		}
		if time.Until(startTime) >= settleTime {
			return startTime, nil
		}
	}
}

func convertSeconds(seconds float64) *durationpb.Duration {
	return durationpb.New(scenario.ToDuration(seconds))
}
