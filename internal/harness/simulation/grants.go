package simulation

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/harness/simulation/world"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// injectFailureInGap announces a gap that outlasts a handoff, during which cells of the platform degrade, or are reset, perhaps onto an earlier image of their disks.
func (c *cell) injectFailureInGap(time.Duration) func() {
	w := c.fleet
	duration := w.DrawDuration(8*time.Second, 16*time.Second)
	c.injectAnnouncedGap(duration)
	neighbors := slices.DeleteFunc(slices.Clone(w.cells), func(other *cell) bool { return other.platform != c.platform })
	for range 1 + w.Random.IntN(4) {
		victim, delay := world.DrawOne(w.World, c, world.DrawOne(w.World, neighbors...)), w.DrawDuration(duration/4, duration)
		inject := world.DrawOne(w.World, victim.injectDegradation, victim.injectDegradation, victim.injectCrash, victim.injectRollback)
		w.Schedule(delay, func() {
			length := w.DrawDuration(0, duration-delay+time.Second)
			w.Logf("failure of %s in a gap, for %v", victim.name, length)
			w.Schedule(length, inject(length))
		})
	}
	return func() {}
}

// injectRollback takes an image of the cell's disk. Its repair resets the cell onto that image.
func (c *cell) injectRollback(time.Duration) func() {
	disk := c.disk
	objects, exits, schedule, clockOffset := maps.Clone(disk.objects), maps.Clone(disk.exits), disk.schedule, disk.scheduleClockOffset
	for id, versions := range objects {
		objects[id] = slices.Clone(versions)
	}
	return func() {
		c.crash()
		for _, id := range slices.Sorted(maps.Keys(disk.objects)) {
			for _, version := range disk.objects[id] {
				if !slices.Contains(objects[id], version) {
					disk.erasedVersions = append(disk.erasedVersions, getVersionKey(id, version.content))
				}
			}
		}
		disk.objects, disk.exits, disk.schedule, disk.scheduleClockOffset = objects, exits, schedule, clockOffset
		disk.rolledBackAt = c.fleet.Now()
		for id, versions := range objects {
			for _, version := range versions {
				c.shard.recordCopy(id, version.content, c.name)
			}
		}
		c.fleet.counters["cell disks rolled back"]++
		c.start()
	}
}

// offerHandoff delivers an offer, whose answer may be lost.
func (a *agent) offerHandoff(operation *core.Operation) core.Result {
	partner, result := a.findReachableAgent(ledger.GetPartner(operation.Task)), core.Result{Status: core.StatusFailed}
	if partner == nil {
		return result
	}
	offer := proto.CloneOf(operation.Offer)
	partner.Run(func() {
		if partner.core.AcceptHandoff(a.cell.name, offer) == nil && !a.fleet.DrawPercent(10) {
			result.Status = core.StatusOK
		}
	})
	return result
}

// recordRelease notes a claim, which may be nil, that has reached the cell's disk.
func (c *cell) recordRelease(claim *ledgerpb.Claim) {
	if claim == nil || claim.Epoch != 0 {
		return
	}
	if c.releases == nil {
		c.releases = map[versionKey]bool{}
	}
	c.releases[versionKey{id: claim.Dispatched.TaskId, epoch: claim.Dispatched.Epoch}] = true
}

// checkHandoffStart checks that a partner starts a job only after its source has durably released it.
func (a *agent) checkHandoffStart(event *umbrav1.JobEvent) {
	if event.Kind != umbrav1.JobEventKind_JOB_EVENT_KIND_STARTED {
		return
	}
	for _, task := range a.cell.shard.revisions[a.cell.shard.taskIDs[event.RequestId]] {
		if task.Dispatch.GetPartner() != a.cell.name || task.Dispatch.ResetEpoch+1 != event.Epoch {
			continue
		}
		a.fleet.counters["jobs started by a partner"]++
		if !a.fleet.findCell(task.Cell).releases[versionKey{id: task.Id, epoch: task.Dispatch.Epoch}] {
			a.fleet.Failf("P3: %s has started %v, which its cell has not durably released", a.cell.name, taskSummary{task})
		}
		return
	}
}

// isHandoff reports whether task has the instance that old grants to its partner.
func isHandoff(old, task *ledgerpb.Task) bool {
	return task.Cell != "" && task.Cell == old.GetDispatch().GetPartner() && task.Epoch == old.Dispatch.ResetEpoch+1
}

// checkGrants checks that a granted epoch is only ever issued to its cell, and directly after the dispatch that has granted it.
func (l *ledgerChecker) checkGrants(old, task *ledgerpb.Task) {
	if task.Epoch == old.GetEpoch() {
		return
	}
	isStarted := task.Status == ledgerpb.Status_STATUS_STARTED
	switch {
	case isStarted && isHandoff(old, task):
		l.cluster.counters["handoffs adopted"]++
	case isStarted && task.Cell == old.GetCell() && task.Epoch == old.GetDispatch().GetResetEpoch():
		l.cluster.counters["resumptions adopted"]++
	case slices.ContainsFunc(l.revisions[task.Id], func(earlier *ledgerpb.Task) bool {
		return earlier.Dispatch.GetResetEpoch() != 0 && earlier.Dispatch.ResetEpoch+1 >= task.Epoch
	}):
		l.cluster.Failf("P3: %v does not exceed the epochs that were granted", taskSummary{task})
	}
}
