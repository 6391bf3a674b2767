// Package evaluator runs the production planner, ledger and agent core over a scenario in
// virtual time, and reports goodput beside its upper bound and a greedy baseline.
//
// Each cell runs the production agent core, with a model of its hardware. Messages have
// random delays. Transfers share the backplanes, the crosslinks and the receivers' heat as fluids. A ground link
// has a delay and gaps, but neither a rate nor losses. Cells may be killed or wiped. The model has no other faults, no disk time and no thermal inertia.
package evaluator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/harness/eventqueue"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner"
	"github.com/kobalt-orbital/umbra/internal/scenario"
	"github.com/kobalt-orbital/umbra/internal/shard/schedule"
)

// Times, in milliseconds.
const (
	// startTime is the ledger time of the scenario's time 0.
	startTime         = 1_800_000_000_000
	heartbeatInterval = 2_000
)

// sampleCount is how many times a run measures the use of the budget.
const sampleCount = 600

// maxTicksPerInstant, plus a tick for every ten live tasks, ends a run whose planner is in a livelock.
const maxTicksPerInstant = 1_000

// Options configures Evaluate.
type Options struct {
	// Delay is the median time that a message takes between the leader and an agent.
	Delay time.Duration
	// SkipsGreedy leaves out the baseline, which sorts the whole backlog in each of its rounds.
	SkipsGreedy bool
	// CopyRatios gives each job one of these, in equal parts. Without any, states are incompressible.
	CopyRatios []CopyRatio
}

// Evaluate runs the scenario at path.
func Evaluate(ctx context.Context, path string, options Options) (*Report, error) {
	outline, err := scenario.ReadOutline(path)
	if err != nil {
		return nil, err
	}
	run, err := newRun(outline, options.Delay)
	if err != nil {
		return nil, err
	}
	run.copyRatios = options.CopyRatios
	var (
		group             errgroup.Group
		bound             scenario.Bound
		greedyWattSeconds float64
	)
	group.Go(func() error { return visitEvents(ctx, path, run.playEvent) })
	group.Go(func() (err error) {
		bound, err = scenario.ComputeBound(path)
		if err == nil && !options.SkipsGreedy {
			greedyWattSeconds, err = runGreedy(ctx, path, outline)
		}
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return run.statistics.newReport(bound, greedyWattSeconds), nil
}

// visitEvents calls visit for each event of the scenario at path, until one returns an error or ctx ends.
func visitEvents(ctx context.Context, path string, visit func(scenario.Event) error) error {
	for event, err := range scenario.ReadEvents(path) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if err := visit(event); err != nil {
			return err
		}
	}
	return nil
}

// run is one discrete-event simulation of a shard's leader and its cells.
type run struct {
	fleet        scenario.Fleet
	model        *scenario.LimitModel
	state        *ledger.State
	planner      *planner.Planner
	now, endTime int64
	delays       delayModel

	// tickCount counts the ticks at the time lastTickAt.
	lastTickAt int64
	tickCount  int

	events *eventqueue.Queue[int64]
	flags  *schedule.FlagTracker

	cells       []*cell
	cellsByName map[string]*cell
	network     network
	links       []platformLinks
	copyRatios  []CopyRatio
	seenKeys    map[scenario.TaskKey]bool
	client      client
	statistics  *statistics
}

func newRun(outline *scenario.Outline, delay time.Duration) (*run, error) {
	model, err := outline.NewLimitModel()
	if err != nil {
		return nil, err
	}
	linkModel, err := outline.NewLinkModel()
	if err != nil {
		return nil, err
	}
	state := ledger.NewState()
	r := &run{
		fleet: outline.Fleet, model: model, state: state, planner: planner.New(state), now: startTime, delays: newDelayModel(delay),
		endTime: toLedgerTime(outline.EndTime), events: eventqueue.New[int64](), flags: schedule.NewFlagTracker(),
		cellsByName: map[string]*cell{}, links: make([]platformLinks, outline.Fleet.Platforms),
		seenKeys: map[scenario.TaskKey]bool{}, statistics: newStatistics(), client: newClient(),
	}
	r.network = network{run: r, dueAt: planner.Never, backplanes: slices.Repeat([]link{{capacity: r.fleet.BackplaneBitsPerSecond / 8000}}, r.fleet.Platforms)}
	r.planner.BecomeLeader(r.now)
	r.execute(&ledgerpb.Command{Kind: &ledgerpb.Command_SetPolicy{SetPolicy: &ledgerpb.Policy{
		ApprovalThreshold: scenario.ToMilliwatts(r.fleet.ApprovalThresholdWatts),
		// No scenario deletes an artifact, so a day of scenes would exceed the default quota.
		DefaultQuota:  &ledgerpb.Quota{StorageBytes: cellStorageBytes},
		CellResetMtbf: toMilliseconds(r.fleet.CellResetMTBFSeconds), PlatformLossMtbf: toMilliseconds(r.fleet.PlatformLossMTBFSeconds),
	}}})
	for index := range r.fleet.CountCells() {
		r.addCell(index)
	}
	for platformIndex := range r.links {
		r.startLinks(linkModel, platformIndex)
	}
	r.repeat(heartbeatInterval, func() {
		for _, cell := range r.cells {
			if cell.isAlive && !cell.getLinks().isOutOfContact {
				r.planner.RecordHeartbeat(r.now, cell.name)
			}
		}
	})
	r.repeat(max(1, outline.EndTime.Milliseconds()/sampleCount), r.sampleBudget)
	return r, nil
}

func (r *run) getElapsed() time.Duration { return toElapsed(r.now) }

func toElapsed(ledgerTime int64) time.Duration {
	return time.Duration(ledgerTime-startTime) * time.Millisecond
}

// toLedgerTime returns the first millisecond at or after elapsed.
func toLedgerTime(elapsed time.Duration) int64 {
	if elapsed == scenario.Never {
		return planner.Never
	}
	return startTime + (elapsed + time.Millisecond - 1).Milliseconds()
}

func (r *run) repeat(interval int64, fire func()) {
	r.events.Push(r.now+interval, func() {
		fire()
		r.repeat(interval, fire)
	})
}

// advanceTo runs the events and the planner's ticks up to end.
func (r *run) advanceTo(end int64) error {
	for {
		wakeTime := max(r.now, r.planner.NextWakeTime())
		if event, isDue := r.events.PopDue(min(wakeTime, end)); isDue {
			r.now = max(r.now, event.At)
			event.Action()
			continue
		}
		r.now = min(wakeTime, end)
		if wakeTime > end {
			return errors.Join(r.planner.TakeErrors()...)
		}
		if r.now != r.lastTickAt {
			r.lastTickAt, r.tickCount = r.now, 0
		}
		r.tickCount++
		if r.tickCount > maxTicksPerInstant+r.state.TaskCount()/10 {
			return fmt.Errorf("planner still has work after %d ticks at one instant", r.tickCount)
		}
		r.callPlanner(func() { r.planner.Tick(r.now) })
	}
}

func (r *run) execute(command *ledgerpb.Command) (result *ledgerpb.Result) {
	r.callPlanner(func() { result = r.planner.Execute(r.now, command) })
	return result
}

// callPlanner times call, and delivers the changes that it commits.
func (r *run) callPlanner(call func()) {
	began := time.Now()
	call()
	busyTime := time.Since(began)
	r.statistics.plannerTime += busyTime
	r.statistics.windowTimes[r.getElapsed().Truncate(loadWindow)] += busyTime
	for _, change := range r.planner.TakeChanges() {
		r.statistics.transactionCount++
		for index, task := range change.Transaction.Tasks {
			r.statistics.observeTask(r.now, change.Tasks[index].Old, task)
			r.client.observeTask(task)
		}
		r.deliverChange(change)
	}
}

// deliverChange sends an update to each cell whose schedule the change affects.
func (r *run) deliverChange(change *ledger.Change) {
	var updates []*agentpb.ScheduleUpdate
	getUpdate := func(cellName string) *agentpb.ScheduleUpdate {
		if index := slices.IndexFunc(updates, func(update *agentpb.ScheduleUpdate) bool { return update.Cell == cellName }); index >= 0 {
			return updates[index]
		}
		update := &agentpb.ScheduleUpdate{Cell: cellName, Sequence: change.Transaction.Sequence}
		updates = append(updates, update)
		r.cellsByName[cellName].deliverUpdate(update)
		return update
	}
	schedule.AddChange(change, getUpdate)
	r.flags.Observe(change, func(platform string) {
		first, end, _ := r.fleet.ParseTarget(platform) // Every platform is one of the fleet's.
		for _, cell := range r.cells[first:end] {
			getUpdate(cell.name).Flags = r.flags.MakeFlags(platform)
		}
	})
}

// sampleBudget adds the present use of each cell's budget to the statistics.
func (r *run) sampleBudget() {
	isWorkWaiting, phaseIndex := r.statistics.waitingCount > 0, (r.now-1-startTime)*phaseCount/(r.endTime-startTime)
	r.statistics.backlog.add(float64(r.statistics.waitingCount), 1)
	for _, cell := range r.cells {
		r.statistics.budget.addSample(phaseIndex, r.getTrueLimit(cell, r.now), r.state.Cell(cell.name).Timeline.At(r.now), cell.getLoad(), isWorkWaiting)
		if len(cell.instances) > 0 && r.now-startTime >= r.endTime-r.now {
			for _, task := range cell.listStatefulJobs() {
				r.statistics.losses.observeExposure(r.now, task)
			}
		}
	}
}

func (r *run) playEvent(event scenario.Event) error {
	if err := r.advanceTo(toLedgerTime(event.GetTime())); err != nil {
		return fmt.Errorf("planner failed at %v: %w", r.getElapsed(), err)
	}
	switch event := event.(type) {
	case *scenario.Submit:
		if !r.seenKeys[event.TaskKey] {
			r.seenKeys[event.TaskKey] = true
			r.submitTask(event)
		}
	case *scenario.Ingest:
		r.ingestArtifact(event)
	case *scenario.Cancel:
		r.execute(&ledgerpb.Command{Kind: &ledgerpb.Command_Cancel{Cancel: convertKey(event.TaskKey)}})
	case *scenario.Approve:
		r.execute(&ledgerpb.Command{Kind: &ledgerpb.Command_Approve{Approve: &ledgerpb.ApproveCommand{
			Key: convertKey(event.TaskKey), Approved: event.Approved,
		}}})
	case *scenario.Quota:
		r.execute(&ledgerpb.Command{Kind: &ledgerpb.Command_SetQuota{SetQuota: convertQuota(event)}})
	case *scenario.Degrade:
		r.degradeCell(event)
	case *scenario.Recover:
		r.cellsByName[event.Cell].restart()
		r.setDegraded(r.cellsByName[event.Cell], false)
	case *scenario.Fault:
		r.injectFault(event)
	case *scenario.End:
		r.statistics.LostWork = r.statistics.losses.summarize(r.network.computeBackplaneUse())
		for _, task := range r.state.Tasks() {
			r.statistics.observeOutcome(r.now, task)
		}
		r.countUnsentTasks()
	}
	return r.client.err
}
