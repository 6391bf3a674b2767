package evaluator

import (
	"maps"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/scenario"
	"github.com/kobalt-orbital/umbra/internal/shard/schedule"
)

// start runs a new agent on the cell's disk.
func (c *cell) start() {
	c.isAlive = true
	c.bootID++
	c.core = core.NewCell(core.Config{Name: c.name, StoredObjects: slices.Sorted(maps.Keys(c.disk))}, c)
	if !c.getLinks().isOutOfContact {
		c.openSession()
	}
}

// openSession registers the cell's agent, and sends it a full schedule.
func (c *cell) openSession() {
	r, platform := c.run, scenario.FormatPlatformName(c.platformIndex)
	r.execute(&ledgerpb.Command{Kind: &ledgerpb.Command_Register{Register: &ledgerpb.Registration{
		Cell: c.name, Platform: platform, Retained: c.core.ListRetained(), ScheduleSequence: c.core.GetScheduleSequence(),
		Agent: &ledgerpb.Agent{DiskId: c.diskID, BootId: c.bootID, StorageBytes: cellStorageBytes, Devices: convertDevices(&r.fleet, c.index)},
	}}})
	update := schedule.MakeFullUpdate(r.state.Cell(c.name), r.state.Sequence())
	update.Flags = r.flags.MakeFlags(platform)
	c.deliverUpdate(update)
}

// kill ends the cell's agent, its jobs and its transfers.
func (c *cell) kill(erasesDisk bool) {
	c.isAlive, c.draw = false, core.Draw{}
	clear(c.instances)
	clear(c.stagings)
	clear(c.cachedInputs)
	c.run.network.abortFlows(func(f *flow) bool { return slices.Contains(f.cells, c) })
	if erasesDisk {
		c.diskID++
		clear(c.disk)
	}
}

func (c *cell) restart() {
	if !c.isAlive {
		c.start()
	}
}

// listStatefulJobs returns the started tasks with state on the cell.
func (c *cell) listStatefulJobs() (tasks []*ledgerpb.Task) {
	for task := range c.run.state.Cell(c.name).Tasks() {
		if ledger.IsStarted(task) && task.Cell == c.name && task.Spec.StateBytes > 0 {
			tasks = append(tasks, task)
		}
	}
	return tasks
}

// injectFault kills or wipes a cell or a platform. It ignores every other fault.
func (r *run) injectFault(fault *scenario.Fault) {
	first, end, err := r.fleet.ParseTarget(fault.Target)
	isWipe := fault.Action == scenario.ActionWipe
	if err != nil || fault.AtStep != "" || !isWipe && fault.Action != scenario.ActionKill {
		r.statistics.ignoredFaultCount++
		return
	}
	kind := scenario.FailureDestroy
	if end-first > 1 && (isWipe || fault.ForSeconds == nil) {
		kind = scenario.FailurePlatform
	} else if !isWipe && fault.ForSeconds != nil {
		kind = scenario.FailureReset
	}
	for _, c := range r.cells[first:end] {
		if !c.isAlive {
			continue
		}
		r.statistics.losses.addVictims(r.now, kind, c.listStatefulJobs())
		c.kill(isWipe)
		if fault.ForSeconds != nil {
			r.events.Push(r.now+toMilliseconds(*fault.ForSeconds), c.restart)
		} else if isWipe {
			r.events.Push(r.now, c.restart)
		}
	}
}

// degradeCell has the cell report that it is failing, and destroys it when the event says.
func (r *run) degradeCell(event *scenario.Degrade) {
	c := r.cellsByName[event.Cell]
	jobCount := len(c.listStatefulJobs())
	r.setDegraded(c, true)
	if event.FailAfterSeconds == nil {
		return
	}
	warningTime := toMilliseconds(*event.FailAfterSeconds)
	r.sampleLinkUse(c, r.now+warningTime, max(1, warningTime/sampleCount))
	r.events.Push(r.now+warningTime, func() {
		if !c.isDegraded || !c.isAlive {
			return
		}
		victims, losses := c.listStatefulJobs(), &r.statistics.losses
		losses.addVictims(r.now, scenario.FailureWarn, victims)
		losses.departedCount += max(0, jobCount-len(victims))
		c.kill(true)
	})
}

// sampleLinkUse adds what the degraded cell sends in each interval to the statistics, until end or until its last job has left.
func (r *run) sampleLinkUse(c *cell, end, interval int64) {
	if r.now >= end || !c.isDegraded || len(c.listStatefulJobs()) == 0 {
		return
	}
	r.network.moveBytes()
	earlierBytes := c.sendLink.byteCount
	r.events.Push(r.now+interval, func() {
		r.network.moveBytes()
		r.statistics.losses.warningLinkUse.add((c.sendLink.byteCount-earlierBytes)/(r.network.backplanes[c.platformIndex].capacity*float64(interval)), 1)
		r.sampleLinkUse(c, end, interval)
	})
}
