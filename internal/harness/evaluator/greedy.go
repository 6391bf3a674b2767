package evaluator

import (
	"cmp"
	"context"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/harness/quality"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/scenario"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// greedyRoundCount is how many times the baseline divides the budget in a run.
const greedyRoundCount = 1500

// greedy is the idealized baseline. In each round it takes all power back and
// hands it out again by priority and then least slack, each task to the first
// cell that fits it, throttled if only that fits. It knows the true limits and each job's true use,
// suspends, moves and transfers for free, and drops a task once it cannot finish.
type greedy struct {
	fleet          *scenario.Fleet
	model          *scenario.LimitModel
	now, roundTime int64
	active         []*greedyTask
	byKey          map[scenario.TaskKey]*greedyTask
	free           freeTree
	// tasks lists every task in order of submission.
	tasks []*greedyTask
}

type greedyTask struct {
	// spec has the job's true use as its declaration.
	spec         *ledgerpb.Spec
	outcome      quality.Task
	dependencies []*greedyTask
	// cellRanges holds the first and the end index of each range of allowed cells.
	cellRanges    [][2]int
	remainingWork int64
	latestStart   int64
	isHeld        bool
	isCancelled   bool
}

// runGreedy returns the watt-seconds that the baseline finishes in time.
func runGreedy(ctx context.Context, path string, outline *scenario.Outline) (float64, error) {
	model, err := outline.NewLimitModel()
	if err != nil {
		return 0, err
	}
	g := &greedy{
		fleet: &outline.Fleet, model: model, now: startTime, roundTime: max(1, outline.EndTime.Milliseconds()/greedyRoundCount),
		byKey: map[scenario.TaskKey]*greedyTask{}, free: newFreeTree(outline.Fleet.CountCells()),
	}
	err = visitEvents(ctx, path, g.playEvent)
	var counter quality.Counter
	for _, task := range g.tasks {
		if !task.isCancelled || task.outcome.IsFinishedInTime {
			counter.AddTask(task.outcome)
		}
	}
	counter.Summarize()
	return counter.FinishedWattSeconds, err
}

func (g *greedy) playEvent(event scenario.Event) error {
	// An event takes effect at the start of its round, which favors the baseline.
	for g.now+g.roundTime <= toLedgerTime(event.GetTime()) {
		g.runRound()
	}
	switch event := event.(type) {
	case *scenario.Submit:
		if g.byKey[event.TaskKey] == nil {
			g.addTask(event)
		}
	case *scenario.Cancel:
		if task := g.byKey[event.TaskKey]; task != nil {
			task.isCancelled = true
		}
	case *scenario.Approve:
		if task := g.byKey[event.TaskKey]; task != nil && task.isHeld {
			task.isHeld, task.isCancelled = false, task.isCancelled || !event.Approved
		}
	}
	return nil
}

func (g *greedy) addTask(submit *scenario.Submit) {
	spec := convertSpec(submit)
	task := &greedyTask{spec: spec, outcome: describeWork(submit.TaskKey, spec), isHeld: g.fleet.NeedsApproval(submit.PowerWatts)}
	power, duration := getTrueUse(spec)
	spec.Power, spec.MinPower, spec.Heat, spec.Duration = power, min(power, spec.MinPower), timeline.MulDiv(spec.Heat, power, spec.Power), duration
	task.remainingWork = power * duration
	for _, requestID := range task.outcome.Dependencies {
		if dependency := g.byKey[scenario.TaskKey{Tenant: submit.Tenant, RequestID: requestID}]; dependency != nil {
			task.dependencies = append(task.dependencies, dependency)
		}
	}
	for _, platform := range spec.Platforms {
		firstCell, endCell, _ := g.fleet.ParseTarget(platform) // The reader has validated it.
		task.cellRanges = append(task.cellRanges, [2]int{firstCell, endCell})
	}
	if len(task.cellRanges) == 0 {
		task.cellRanges = [][2]int{{0, g.fleet.CountCells()}}
	}
	g.byKey[submit.TaskKey] = task
	g.active, g.tasks = append(g.active, task), append(g.tasks, task)
}

func (g *greedy) runRound() {
	g.active = slices.DeleteFunc(g.active, func(task *greedyTask) bool {
		task.dependencies = slices.DeleteFunc(task.dependencies, func(dependency *greedyTask) bool { return dependency.outcome.IsFinishedInTime })
		task.latestStart = task.spec.Deadline - task.remainingWork/task.spec.Power
		return task.isCancelled || task.remainingWork <= 0 || task.latestStart < g.now
	})
	slices.SortFunc(g.active, func(a, b *greedyTask) int {
		return cmp.Or(cmp.Compare(b.spec.Priority, a.spec.Priority), cmp.Compare(a.latestStart, b.latestStart))
	})
	for index := range g.fleet.CountCells() {
		g.free.set(index, subtractSafetyShare(g.fleet, g.model.GetLimits(index, toElapsed(g.now+g.roundTime/2))))
	}
	for _, task := range g.active {
		if task.isHeld || len(task.dependencies) > 0 {
			continue
		}
		task.remainingWork -= g.grantPower(task) * g.roundTime
		task.outcome.IsFinishedInTime = task.remainingWork <= 0
	}
	g.now += g.roundTime
}

// grantPower takes the task's load for this round from a cell, and returns its power.
func (g *greedy) grantPower(task *greedyTask) int64 {
	spec := task.spec
	demand := timeline.Demand{Load: timeline.Load{Power: spec.Power, Heat: spec.Heat}}
	// A task that finishes within the round takes only what it needs.
	full := demand.ScaleLoad(min(spec.Power, timeline.DivideUp(task.remainingWork, g.roundTime)))
	for _, least := range []timeline.Load{full, demand.ScaleLoad(min(full.Power, spec.MinPower))} {
		for _, cells := range task.cellRanges {
			if index, found := g.free.findFirst(least, cells[0], cells[1]); found {
				granted := reduceLoad(full, g.free.get(index))
				g.free.set(index, g.free.get(index).Minus(granted))
				return granted.Power
			}
		}
	}
	return 0
}

// reduceLoad returns the most of load that fits in free.
func reduceLoad(load, free timeline.Load) timeline.Load {
	power := min(load.Power, free.Power)
	if load.Heat > free.Heat {
		power = min(power, timeline.MulDiv(load.Power, free.Heat, load.Heat))
	}
	return timeline.Load{Power: power, Heat: timeline.MulDiv(load.Heat, power, load.Power)}
}

// freeTree is a segment tree of the cells' free loads. Each inner node holds the
// highest power and the highest heat below it; the root has index 1.
type freeTree []timeline.Load

func newFreeTree(cellCount int) freeTree {
	leafCount := 1
	for leafCount < cellCount {
		leafCount *= 2
	}
	return make(freeTree, 2*leafCount)
}

func (t freeTree) get(index int) timeline.Load { return t[len(t)/2+index] }

func (t freeTree) set(index int, free timeline.Load) {
	node := len(t)/2 + index
	for t[node] = free; node > 1; node /= 2 {
		t[node/2] = timeline.Load{Power: max(t[node].Power, t[node^1].Power), Heat: max(t[node].Heat, t[node^1].Heat)}
	}
}

// findFirst returns the lowest index in [first, end) whose free load fits load.
func (t freeTree) findFirst(load timeline.Load, first, end int) (int, bool) {
	var descend func(node, low, high int) (int, bool)
	descend = func(node, low, high int) (int, bool) {
		if high <= first || end <= low || !load.FitsIn(t[node]) {
			return 0, false
		}
		if high-low == 1 {
			return low, true
		}
		if index, found := descend(2*node, low, (low+high)/2); found {
			return index, true
		}
		return descend(2*node+1, (low+high)/2, high)
	}
	return descend(1, 0, len(t)/2)
}
