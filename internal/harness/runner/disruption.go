package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/fault"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/history"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

const (
	// leaderLookahead is how long before a fault the leader is looked up, so that the fault is on time.
	leaderLookahead = 50 * time.Millisecond
	// leaderTimeout is how long a fault waits for a leader. Without one, any running server takes its place.
	leaderTimeout = 3 * time.Second
)

// getProcessTarget returns the target of an event that acts on a process.
func getProcessTarget(event scenario.Event) (target string, needsProcess bool) {
	switch event := event.(type) {
	case *scenario.Fault:
		return event.Target, true
	case *scenario.Degrade:
		return event.Cell, event.FailAfterSeconds != nil
	}
	return "", false
}

// separateFaultTargets changes shape so that no fault hits a cell that the scenario does not name.
func separateFaultTargets(shape *devcluster.Shape, events []scenario.Event) {
	for _, event := range events {
		if target, needsProcess := getProcessTarget(event); target == scenario.TargetMoveSource || target == scenario.TargetMoveTarget {
			shape.CellsPerProcess = 1
		} else if needsProcess {
			shape.SeparateTargets = append(shape.SeparateTargets, target)
		}
	}
}

// playDisruptions starts each fault at its time, in the scenario's order. It returns once ctx has ended.
func (r *run) playDisruptions(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	// recoveries ends the degradation of each degraded cell.
	recoveries := map[string]context.CancelFunc{}
	for _, event := range r.disruptions {
		var leader string
		if event, isFault := event.(*scenario.Fault); isFault && isServerRole(event.Target) && r.sleepUntil(ctx, event.GetTime()-leaderLookahead) {
			leader = r.findLeader(ctx)
		}
		if !r.sleepUntil(ctx, event.GetTime()) {
			return
		}
		switch event := event.(type) {
		case *scenario.Fault:
			if event.AtStep != "" {
				group.Go(func() { r.injectAtStep(ctx, event) })
			} else {
				active := r.faults.begin(ctx, event, r.resolveTarget(event.Target, leader, fault.Move{}))
				group.Go(func() { r.faults.endOnTime(ctx, active) })
			}
		case *scenario.Degrade:
			degradedCtx, cancel := context.WithCancel(ctx)
			earlier := recoveries[event.Cell]
			recoveries[event.Cell] = func() {
				cancel()
				if earlier != nil {
					earlier()
				}
			}
			start := r.GetTime()
			r.injectHealth(ctx, event.Cell, true)
			group.Go(func() { r.playDegradation(ctx, degradedCtx, event, start) })
		case *scenario.Recover:
			r.injectHealth(ctx, event.Cell, false)
			if endDegradation := recoveries[event.Cell]; endDegradation != nil {
				endDegradation()
			}
		}
	}
}

func (r *run) injectHealth(ctx context.Context, cell string, isDegraded bool) {
	r.printNote("%s reports that it is %s", cell, map[bool]string{true: "failing", false: "healthy"}[isDegraded])
	if _, err := r.simulator.InjectHealth(ctx, &umbrav1.InjectHealthRequest{Cell: cell, Degraded: isDegraded}); err != nil && ctx.Err() == nil {
		r.AddError(fmt.Errorf("inject the health of %s: %w", cell, err))
	}
}

// playDegradation destroys the cell on time, and restarts it if degradedCtx ends before the run does.
func (r *run) playDegradation(ctx, degradedCtx context.Context, event *scenario.Degrade, start time.Duration) {
	var destruction *activeFault
	if event.FailAfterSeconds != nil && r.sleepUntil(degradedCtx, event.GetTime()+scenario.ToDuration(*event.FailAfterSeconds)) {
		destruction = r.faults.begin(ctx, &scenario.Fault{Action: scenario.ActionWipe}, r.resolveTarget(event.Cell, "", fault.Move{}))
	}
	<-degradedCtx.Done()
	r.WriteRecord(history.Record{Fault: &history.Fault{
		Action: history.ActionDegrade, Nodes: []string{event.Cell}, Interval: history.Interval{Start: start, End: r.GetTime()}}})
	if destruction != nil && ctx.Err() == nil {
		r.faults.end(ctx, destruction)
	}
}

func isServerRole(target string) bool {
	return target == scenario.TargetLeader || target == scenario.TargetFollower
}

// findLeader returns the server that leads shard 0, or an empty string. It passes over one that a fault has taken down.
func (r *run) findLeader(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	for serverIndex := 0; ctx.Err() == nil; serverIndex = (serverIndex + 1) % len(r.servers) {
		if !r.faults.isDown(r.servers[serverIndex]) {
			status, err := umbrav1.NewClusterServiceClient(r.observer.Connection(serverIndex)).GetCluster(ctx,
				&umbrav1.GetClusterRequest{}, client.NewTokenOption(r.cluster.Config.SelectToken("")))
			if err == nil && status.Shards[0].Leader != "" && !r.faults.isDown(status.Shards[0].Leader) {
				return status.Shards[0].Leader
			}
		}
		r.sleepUntil(ctx, r.GetTime()+5*time.Millisecond)
	}
	return ""
}

// resolveTarget returns the processes of a target. A follower is one without a fault, if there is any.
func (r *run) resolveTarget(target, leader string, move fault.Move) []*devcluster.Process {
	names := []string{target}
	switch target {
	case scenario.TargetServers:
		names = r.servers
	case scenario.TargetMoveSource:
		names[0] = move.SourceCell
	case scenario.TargetMoveTarget:
		names[0] = move.TargetCell
	case scenario.TargetLeader, scenario.TargetFollower:
		followers := slices.DeleteFunc(slices.Clone(r.shards[0]), func(name string) bool { return name == leader })
		names[0] = leader
		if len(followers) > 0 && (leader == "" || target == scenario.TargetFollower) {
			names[0] = followers[max(0, slices.IndexFunc(followers, func(name string) bool { return !r.faults.isAffected(name) }))]
		} else if target == scenario.TargetFollower {
			names = nil
		}
	default:
		names = r.listCells(target)
	}
	var processes []*devcluster.Process
	for _, name := range names {
		if process := r.cluster.FindProcess(name); process != nil && !slices.Contains(processes, process) {
			processes = append(processes, process)
		}
	}
	return processes
}

// listCells returns the cells of a platform or cell name, or nil for any other name.
func (r *run) listCells(target string) (names []string) {
	firstCell, endCell, err := r.outline.Fleet.ParseTarget(target)
	for cellIndex := firstCell; err == nil && cellIndex < endCell; cellIndex++ {
		names = append(names, r.outline.Fleet.FormatCellName(cellIndex))
	}
	return names
}

// injectAtStep holds the first move that reaches the event's step, injects the fault, and lets the move go on.
func (r *run) injectAtStep(ctx context.Context, event *scenario.Fault) {
	var breakpoints []*fault.Breakpoint
	reached := make(chan fault.Move, len(r.cluster.Processes))
	for _, process := range r.cluster.Processes {
		if process.Role != devcluster.RoleAgent || r.faults.isAffected(process.Name) {
			continue
		}
		breakpoint, err := process.GetController().SetBreakpoint(ctx, fault.Point(event.AtStep))
		if err != nil {
			continue
		}
		breakpoints = append(breakpoints, breakpoint)
		go func() {
			if move, err := breakpoint.Wait(); err == nil {
				reached <- move
			}
		}()
	}
	var active *activeFault
	select {
	case move := <-reached:
		var leader string
		if isServerRole(event.Target) {
			leader = r.findLeader(ctx)
		}
		r.printNote("a move from %s to %s reached the step %s", move.SourceCell, move.TargetCell, event.AtStep)
		active = r.faults.begin(ctx, event, r.resolveTarget(event.Target, leader, move))
	case <-ctx.Done():
		r.AddError(errors.New("no move reached the step " + event.AtStep + ", so its fault was never injected"))
	}
	for _, breakpoint := range breakpoints {
		breakpoint.Release()
	}
	if active != nil {
		r.faults.endOnTime(ctx, active)
	}
}
