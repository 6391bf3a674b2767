package simulation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/harness/simulation/world"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	contentionLoadDuration = time.Minute
	// sufficientNotice is the time before a maintenance window in which every job can save its state. Less notice counts as a cut.
	sufficientNotice = 25 * time.Second
)

// contentionWorkload overloads two or three cells with tasks that use every feature of the planner.
// Faults are rare, so that contentionChecker can attribute what a job loses to a decision.
type contentionWorkload struct {
	*fleetWorkload
	checker *contentionChecker
	// stressesSaves selects WorkloadSaves.
	stressesSaves bool
}

func newContentionWorkload(c *cluster, stressesSaves bool) *contentionWorkload {
	c.network.Latency, c.syncLatency = min(c.network.Latency, 10*time.Millisecond), min(c.syncLatency, 3*time.Millisecond)
	fleet := newEmptyFleet(c, 1)
	fleet.operationLatency, fleet.programEventDivisor = min(fleet.operationLatency, 50*time.Millisecond), 10
	fleet.tenants = fleet.tenants[:world.DrawOne(c.World, 1, 1, 2, 3)]
	platformCount := world.DrawOne(c.World, 1, 2)
	for index := range world.DrawOne(c.World, 2, 3) {
		fleet.addCell(fleet.shards[0], fmt.Sprint("p", index%platformCount), index/platformCount)
	}
	fleet.addView(0, fleet.drawHomes(), nil)
	w := &contentionWorkload{fleetWorkload: fleet, checker: newContentionChecker(fleet.shards[0], len(fleet.tenants)), stressesSaves: stressesSaves}
	fleet.shards[0].contention = w.checker
	return w
}

func (w *contentionWorkload) startLoad() []fault {
	w.startCells()
	criticalPercent := world.DrawOne(w.World, 10, 30)
	taskCounts, faultCounts := []int{12, 25, 45}, []int{0, 0, 1, 3}
	if w.stressesSaves {
		taskCounts, faultCounts = []int{25, 35, 45}, []int{0, 0, 0, 1}
	}
	for range world.DrawOne(w.World, taskCounts...) {
		r := w.addRequest()
		w.scheduleDuringLoad(1, func() {
			r.spec = w.drawContendingSpec(criticalPercent)
			w.submitWithCalls(r)
			if w.DrawPercent(20) {
				// Most tasks have finished by then, so this call is usually a requeue.
				w.callLater("an amendment", w.DrawDuration(10*time.Second, 40*time.Second), func() { w.amendTask(r) })
			}
		})
	}
	if w.DrawPercent(50) {
		w.setQuota()
		w.scheduleDuringLoad(world.DrawOne(w.World, 0, 1, 3), w.setQuota)
	}
	w.scheduleDuringLoad(world.DrawOne(w.World, 0, 0, 1, 2), w.addMaintenanceWindow)
	w.scheduleDuringLoad(world.DrawOne(w.World, 0, 0, 1, 2), w.drainCell)
	if w.DrawPercent(15) {
		w.scheduleDuringLoad(1, w.backUpAndRestore)
	} else {
		w.scheduleDuringLoad(world.DrawOne(w.World, faultCounts...), w.injectFault)
	}
	w.StartProcess(func() {}).Repeat(500*time.Millisecond, w.checkDeadlines)
	return nil
}

// scheduleDuringLoad runs action at count random times, after the cells have registered.
func (w *contentionWorkload) scheduleDuringLoad(count int, action func()) {
	for range count {
		w.Schedule(w.DrawDuration(3*time.Second, contentionLoadDuration*3/4), action)
	}
}

func (w *contentionWorkload) drawContendingSpec(criticalPercent int) *ledgerpb.Spec {
	power := world.DrawOne[int64](w.World, 100_000, 200_000, 450_000, 800_000)
	duration := w.DrawDuration(time.Second, world.DrawOne(w.World, 5*time.Second, 25*time.Second))
	start := w.getTrueTime()
	spec := &ledgerpb.Spec{
		Power:              power,
		MinPower:           power / world.DrawOne[int64](w.World, 1, 2),
		Heat:               power * 9 / 10,
		Duration:           duration.Milliseconds(),
		MaxDuration:        duration.Milliseconds(),
		Priority:           world.DrawOne(w.World, umbrav1.Priority_PRIORITY_BATCH, umbrav1.Priority_PRIORITY_STANDARD),
		MemoryBytes:        memoryBytes / 100 * world.DrawOne[int64](w.World, 0, 10, 30, 60, 90),
		StateBytes:         world.DrawOne[int64](w.World, 0, 1_000_000, 1_000_000, 50_000_000),
		DirtyMillionths:    100_000,
		CheckpointInterval: world.DrawOne[int64](w.World, 0, 0, 5_000),
		MaxAttempts:        1,
		ForbidSuspension:   w.DrawPercent(35),
	}
	if w.DrawPercent(criticalPercent) {
		spec.Priority = umbrav1.Priority_PRIORITY_CRITICAL
	}
	if w.DrawPercent(15) {
		start = start.Add(w.DrawDuration(time.Second, 20*time.Second))
		spec.EarliestStart = start.UnixMilli()
	}
	maxSlacks := []time.Duration{8 * time.Second, 30 * time.Second, 70 * time.Second}
	if w.stressesSaves {
		maxSlacks = []time.Duration{30 * time.Second, 70 * time.Second, 70 * time.Second}
	}
	spec.Deadline = start.Add(duration + w.DrawDuration(time.Second, world.DrawOne(w.World, maxSlacks...))).UnixMilli()
	if w.DrawPercent(20) {
		spec.Platforms = []string{world.DrawOne(w.World, w.cells...).platform}
	}
	if w.stressesSaves || w.DrawPercent(80) {
		w.addProgram(spec)
	}
	if w.stressesSaves && w.DrawPercent(60) {
		spec.CheckpointMode, spec.StopSignal, spec.StopGracePeriod = umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT, "SIGTERM", 2_000
	}
	return spec
}

// executeAsOperator sends command as one call, which takes effect at most once.
func (w *contentionWorkload) executeAsOperator(counter string, command *ledgerpb.Command) {
	w.counters[counter]++
	w.Logf("OPERATOR %v", command)
	command.Audit = &ledgerpb.AuditRecord{CallId: w.Random.Uint64()}
	w.execute(clientHost, w.shards[0], command, func(*ledgerpb.Result) {})
}

// setQuota replaces the default quota, or that of one tenant.
func (w *contentionWorkload) setQuota() {
	quota := &ledgerpb.Quota{
		RunningPower: world.DrawOne[int64](w.World, 0, 800_000, 1_000_000, 1_600_000),
		ReservedWork: ratedPower * world.DrawOne[int64](w.World, 0, 0, 0, 15_000, 40_000),
	}
	command := &ledgerpb.Command{Kind: &ledgerpb.Command_SetPolicy{SetPolicy: &ledgerpb.Policy{DefaultQuota: quota}}}
	if w.DrawPercent(50) {
		quota.Tenant, command.Kind = world.DrawOne(w.World, w.tenants...), &ledgerpb.Command_SetQuota{SetQuota: quota}
	}
	w.executeAsOperator("quotas set", command)
}

func (w *contentionWorkload) addMaintenanceWindow() {
	notice, duration := world.DrawOne(w.World, 3*time.Second, sufficientNotice, sufficientNotice), w.DrawDuration(time.Second, 10*time.Second)
	start := w.getTrueTime().Add(notice)
	maintenance := &ledgerpb.MaintenanceCommand{
		Cell: world.DrawOne(w.World, w.cells...).name, Window: &ledgerpb.MaintenanceWindow{Start: start.UnixMilli(), End: start.Add(duration).UnixMilli()},
	}
	if notice < sufficientNotice {
		w.checker.recordDisturbance(maintenance.Cell, notice+duration)
	}
	w.executeAsOperator("maintenance windows", &ledgerpb.Command{Kind: &ledgerpb.Command_Maintenance{Maintenance: maintenance}})
}

func (w *contentionWorkload) drainCell() {
	w.counters["drains"]++
	duration := w.DrawDuration(time.Second, 20*time.Second)
	w.callLater("the end of a drain", duration, world.DrawOne(w.World, w.cells...).injectDrain(duration))
}

func (w *contentionWorkload) injectFault() {
	names := []string{"limit cut", "limit forecast", "degraded cell", "cell crash", "cell pause"}
	faults := slices.DeleteFunc(w.listCellFaults(), func(f fault) bool { return !slices.Contains(names, f.name) })
	selected := world.DrawOne(w.World, append(faults, fault{name: "leadership transfer", inject: w.transferLeadership})...)
	duration := w.DrawDuration(0, 10*time.Second)
	w.lastFaultyCell = ""
	if repair := selected.inject(duration); repair != nil {
		w.counters["fault: "+selected.name]++
		w.Logf("FAULT %s for %v", selected.name, duration)
		switch {
		case strings.HasPrefix(selected.name, "limit "):
			w.checker.recordDisturbance(w.lastFaultyCell, duration)
		case selected.name == "leadership transfer": // It takes effect at once, whatever duration is.
			w.checker.recordDisturbance("", duration)
			w.checker.recordFault(0)
		default:
			w.checker.recordCellFault(w.lastFaultyCell, duration)
		}
		w.callLater("a repair", duration, repair)
	}
}
