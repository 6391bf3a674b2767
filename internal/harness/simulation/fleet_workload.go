package simulation

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/harness/simulation/world"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store"
)

const (
	fleetFaultDuration = 20 * time.Second
	// decisionTimeout is how long after the return of a quorum overdue work must be decided.
	decisionTimeout = 5 * time.Second
)

// fleetWorkload is the whole of Umbra: shards on the servers, an agent on each cell,
// telemetry, and tenants who submit, repeat, cancel and approve tasks.
type fleetWorkload struct {
	*cluster
	shards []*ledgerChecker
	cells  []*cell
	// lastFaultyCell names the cell of the last fault of listCellFaults that has one.
	lastFaultyCell string
	// operationLatency bounds the time of an agent's disk operation or transfer.
	operationLatency time.Duration

	// linkRate is in bytes a second.
	linkRate         int64
	demandsMemory    bool
	hasManyPipelines bool
	tenants          []string
	// programEventDivisor divides the rates at which programs fail and request checkpoints.
	programEventDivisor int
	// localPointPercent and checkpointPercent are the rates of those requests, for each programInterval.
	localPointPercent, checkpointPercent int

	// requests lists them all from the start, and views every revision of the directory so far.
	requests    []*request
	views       []*directory.View
	openCalls   []*openCall
	leaderHints []*server // by shard
	watchers    []*watcher
}

// newEmptyFleet returns a fleet without cells, and without a directory.
func newEmptyFleet(c *cluster, shardCount int) *fleetWorkload {
	w := &fleetWorkload{cluster: c, linkRate: 100_000_000, operationLatency: world.DrawOne(c.World, 5*time.Millisecond, 100*time.Millisecond, 600*time.Millisecond)}
	w.tenants, w.programEventDivisor = []string{"a", "b", "c"}, 1
	w.localPointPercent, w.checkpointPercent = 3, 5
	c.tickInterval, c.otherHosts = 25*time.Millisecond, []string{clientHost}
	for len(c.groups) < shardCount {
		c.addGroup()
	}
	owners := map[string]uint32{}
	for _, group := range c.groups {
		shard := newLedgerChecker(group, owners)
		shard.findDisk = func(cellName string) *cellDisk { return w.findCell(cellName).disk }
		group.onEntry = shard.applyEntry
		w.shards, w.leaderHints = append(w.shards, shard), append(w.leaderHints, nil)
	}
	return w
}

func newFleetWorkload(c *cluster, shardCount int) *fleetWorkload {
	w := newEmptyFleet(c, shardCount)
	for _, shard := range w.shards {
		platformCount, cellsPerPlatform := 2+c.Random.IntN(2)/max(1, shardCount-1), 2+c.Random.IntN(2)/shardCount
		for index := range platformCount * cellsPerPlatform {
			w.addCell(shard, fmt.Sprint("p", 10*int(shard.id)+index/cellsPerPlatform), index%cellsPerPlatform)
		}
	}
	w.addView(0, w.drawHomes(), nil)
	return w
}

func (w *fleetWorkload) addCell(shard *ledgerChecker, platform string, index int) {
	added := &cell{fleet: w, shard: shard, name: fmt.Sprint(platform, "-c", index), platform: platform, limitPercent: 100}
	added.replaceDisk()
	w.cells, w.otherHosts = append(w.cells, added), append(w.otherHosts, added.name)
}

// findCell returns the named cell, or nil.
func (w *fleetWorkload) findCell(name string) *cell {
	if index := slices.IndexFunc(w.cells, func(c *cell) bool { return c.name == name }); index >= 0 {
		return w.cells[index]
	}
	return nil
}

func (w *fleetWorkload) startCells() {
	w.connectPlatforms()
	hardware := w.StartProcess(func() {})
	for _, cell := range w.cells {
		cell.start()
		cell.publish()
		hardware.Repeat(publicationInterval, func() { cell.publish() })
		hardware.Repeat(time.Second, cell.checkTrueLimit)
	}
}

func (w *fleetWorkload) startLoad() []fault {
	w.startCells()
	for _, shard := range w.shards {
		policy := &ledgerpb.Policy{ApprovalThreshold: approvalThreshold, CellTimeout: world.DrawOne[int64](w.World, 0, 3_000), PlatformTimeout: world.DrawOne[int64](w.World, 0, 5_000)}
		w.execute(clientHost, shard, &ledgerpb.Command{Kind: &ledgerpb.Command_SetPolicy{SetPolicy: policy}}, func(*ledgerpb.Result) {})
	}
	for range world.DrawOne(w.World, 6, 15, 40) {
		r := w.addRequest()
		w.Schedule(w.DrawDuration(0, fleetFaultDuration*3/4), func() { w.submitRequest(r) })
	}
	for range world.DrawOne(w.World, 0, 1, 2) {
		w.addPipeline(3 * time.Second)
	}
	for index := 0; w.hasManyPipelines && index < 40; index++ {
		w.addPipeline(20 * time.Millisecond)
	}
	clients := w.StartProcess(func() {})
	clients.Repeat(500*time.Millisecond, w.checkDeadlines)
	w.startWatchers(clients)
	if len(w.shards) > 1 && w.DrawPercent(70) {
		clients.Repeat(world.DrawOne(w.World, 500*time.Millisecond, 3*time.Second), w.moveSlots)
	}
	return append(w.listCellFaults(), fault{name: "leadership transfer", inject: w.transferLeadership}, fault{name: "overload", inject: w.overloadLeader})
}

// stopLoad need not stop the calls, since each was scheduled with its task.
func (w *fleetWorkload) stopLoad() {
	for _, watcher := range w.watchers {
		watcher.finalSequence = watcher.shard.sequence
	}
}

// checkDeadlines checks that no task waits past its deadline while the ledger is available.
func (w *fleetWorkload) checkDeadlines() {
	if w.activeFaultCount > 0 || w.mayTimeBeWrong() || w.findUnhealthyReplica() != "" {
		w.disturbedAt = w.Now()
	}
	if w.Now()-w.disturbedAt < decisionTimeout {
		return
	}
	for _, shard := range w.shards {
		for _, task := range listByKey(shard.liveTasks) {
			if task.Status != ledgerpb.Status_STATUS_PENDING {
				continue
			}
			w.counters["deadline checks"]++
			if overdue := w.getTrueTime().Sub(time.UnixMilli(task.Spec.Deadline)); overdue > 0 {
				w.Failf("P4: %v is still waiting %v after its deadline", taskSummary{task}, overdue)
			}
		}
	}
}

func (w *fleetWorkload) findUnfinishedWork() string {
	for _, call := range w.openCalls {
		// Telemetry never stops, so a recent publication may be open.
		if command, _ := call.subject.(*ledgerpb.Command); command.GetPublish() == nil || w.Now()-call.startedAt > callTimeout {
			return fmt.Sprintf("%v has no answer", call.subject)
		}
	}
	for _, watcher := range w.watchers {
		if watcher.cursor < watcher.finalSequence {
			return fmt.Sprintf("the watcher of shard %d is at transaction %d, expected %d", watcher.shard.id, watcher.cursor, watcher.finalSequence)
		}
	}
	for _, shard := range w.shards {
		if lead := time.UnixMilli(shard.time).Sub(w.getTrueTime()); lead > maxClockError {
			return fmt.Sprintf("the time of shard %d is %v ahead", shard.id, lead)
		}
		if tasks := listByKey(shard.liveTasks); len(tasks) > 0 {
			return fmt.Sprintf("%v is unfinished", taskSummary{tasks[0]})
		}
		if problem := cmp.Or(w.findUnrepairedObject(shard), w.findLaggingReplica(shard)); problem != "" {
			return problem
		}
	}
	for _, cell := range w.cells {
		if record := cell.shard.cells[cell.name]; record.GetLiveness() != ledgerpb.Liveness_LIVENESS_CONNECTED {
			return fmt.Sprintf("%s has liveness %v", cell.name, record.GetLiveness())
		}
		if record := cell.shard.cells[cell.name]; record.Quarantine != nil || record.DuplicateAgent != nil {
			return fmt.Sprintf("%s still has the quarantine {%v} or the duplicate agent {%v}", cell.name, record.Quarantine, record.DuplicateAgent)
		}
		if len(cell.agent.jobs) > 0 || cell.agent.draw.Power > 0 {
			return fmt.Sprintf("%s has %d jobs and draws %+v after every task has finished", cell.name, len(cell.agent.jobs), cell.agent.draw)
		}
		for _, id := range slices.Sorted(maps.Keys(cell.disk.objects)) {
			if object := cell.shard.objects[id]; object.GetDeleted() || ledger.FindReplica(object, cell.name) == nil {
				return fmt.Sprintf("%s still stores the released object %d", cell.name, id)
			}
		}
	}
	return ""
}

// findUnrepairedObject describes an object that has an intact copy, but too few of them.
func (w *fleetWorkload) findUnrepairedObject(shard *ledgerChecker) string {
	for _, object := range listByKey(shard.objects) {
		intactCount := 0
		for _, replica := range object.Replicas {
			if w.findCell(replica.Cell).disk.findIntactVersion(object.Id, object.Content) != nil {
				intactCount++
			}
		}
		if !object.Deleted && intactCount > 0 && intactCount < shard.countRequiredCopies() {
			return fmt.Sprintf("an object has %d intact copies: %v", intactCount, object)
		}
	}
	return ""
}

const (
	// floodCommandCount exceeds one tenant's share of a shard's queue.
	floodCommandCount = 20_000
	// Most commands of a flood name an unknown task, which is cheap to simulate.
	floodSubmissionCount = 3
)

// overloadLeader makes each step of a shard's loop take time, and floods its queue.
// The other tenants' calls, the reports and the limits then compete with the flood.
func (w *fleetWorkload) overloadLeader(duration time.Duration) func() {
	shard := world.DrawOne(w.World, w.shards...)
	leader := w.findLeader(shard.id)
	if leader == nil {
		return nil
	}
	m := getMachine(leader.server, shard)
	m.stepDuration, m.slowUntil = world.DrawOne(w.World, 20*time.Millisecond, 150*time.Millisecond), w.Now()+duration
	commands := w.newFlood(world.DrawOne(w.World, "a", "flooding"))
	leader.server.process.Run(func() {
		m.hasInput = true
		lookup := &store.Lookup{Sequence: m.store.WrittenSequence(), Tasks: make([]*ledgerpb.Task, len(commands))}
		m.core.Submit(commands, lookup, func(results []*ledgerpb.Result, _ error) { w.checkFloodResults(shard, commands, results) })
	})
	return func() {}
}

func (w *fleetWorkload) newFlood(tenant string) []*ledgerpb.Command {
	filler := &ledgerpb.Command{Kind: &ledgerpb.Command_Cancel{Cancel: &ledgerpb.TaskKey{Tenant: tenant, RequestId: "unknown"}}}
	commands := slices.Repeat([]*ledgerpb.Command{filler}, floodCommandCount)
	for range floodSubmissionCount {
		w.counters["flood submissions"]++
		r := &request{key: &ledgerpb.TaskKey{Tenant: tenant, RequestId: fmt.Sprint("flood", w.counters["flood submissions"])}, spec: w.drawSpec()}
		commands[w.Random.IntN(len(commands))] = &ledgerpb.Command{Kind: &ledgerpb.Command_Submit{Submit: r.newSubmission(w.getLatestView())}}
	}
	return commands
}

// checkFloodResults checks that a submission, which was sent only once, has a committed task exactly if it was not refused.
func (w *fleetWorkload) checkFloodResults(shard *ledgerChecker, commands []*ledgerpb.Command, results []*ledgerpb.Result) {
	for index, result := range results {
		switch submission := commands[index].GetSubmit(); {
		case submission == nil:
		case result.Refusal == ledgerpb.Refusal_REFUSAL_NONE:
			shard.checkCommitted("an answer", result.Task)
		case shard.findTask(submission.RequestId) != nil:
			w.Failf("P1: %s has a task, although it was answered with {%v}", submission.RequestId, result)
		case result.Refusal == ledgerpb.Refusal_REFUSAL_EXHAUSTED:
			w.counters["flood submissions refused"]++
		}
	}
}
