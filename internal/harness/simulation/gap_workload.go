package simulation

import (
	"slices"
	"time"

	"github.com/kobalt-orbital/umbra/internal/harness/simulation/world"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const gapLoadDuration = 50 * time.Second

// gapWorkload takes platforms through several planned gaps, in which their jobs save often and their cells fail.
// Operators drain those cells meanwhile, and a fault may outlast the next contact.
type gapWorkload struct {
	*fleetWorkload
	// faults are those that this run injects.
	faults []gapFault
}

// gapFault is a kind of failure of one cell. Its inject function returns the repair.
type gapFault struct {
	name   string
	inject func(victim *cell, duration time.Duration) (repair func())
}

func newGapWorkload(c *cluster) *gapWorkload {
	w := &gapWorkload{fleetWorkload: newFleetWorkload(c, 1)}
	w.operationLatency = min(w.operationLatency, 100*time.Millisecond)
	w.localPointPercent, w.checkpointPercent = 25, 1
	w.faults = slices.DeleteFunc([]gapFault{
		{"reset", (*cell).injectCrash}, {"degradation", (*cell).injectDegradation}, {"drain", (*cell).injectDrain},
		{"wipe", (*cell).injectWipe}, {"maintenance", (*cell).injectMaintenance}, {"rollback", (*cell).injectRollback},
	}, func(gapFault) bool { return c.DrawPercent(40) })
	return w
}

// startLoad returns no faults in most runs, so that nothing but those of a gap explains a loss.
func (w *gapWorkload) startLoad() []fault {
	w.startCells()
	for _, c := range w.cells {
		if c == w.cells[0] || c.name == c.platform+"-c0" && w.DrawPercent(50) {
			w.Schedule(w.DrawDuration(2*time.Second, 5*time.Second), func() { w.planNextGap(c) })
		}
	}
	w.StartProcess(func() {}).Repeat(500*time.Millisecond, w.checkDeadlines)
	if w.DrawPercent(70) {
		return nil
	}
	return []fault{{name: "leadership transfer", inject: w.transferLeadership}}
}

// planNextGap begins a contact of the platform of first, and plans the gap that follows it.
func (w *gapWorkload) planNextGap(first *cell) {
	contact := w.DrawDuration(2*time.Second, 10*time.Second)
	end := contact + w.DrawDuration(8*time.Second, 20*time.Second)
	if w.Now()+contact > gapLoadDuration {
		return
	}
	first.announceGap(contact, end)
	for range world.DrawOne(w.World, 2, 5, 8) {
		w.Schedule(w.DrawDuration(0, contact), func() { w.submitForPlatform(first.platform, end) })
	}
	neighbors := slices.DeleteFunc(slices.Clone(w.cells), func(c *cell) bool { return c.platform != first.platform })
	for range min(len(w.faults), 1) * w.Random.IntN(5) {
		delay := w.DrawDuration(contact, end)
		// A rollback that ends in the next gap returns to an image from before the adoptions of the contact between them.
		duration := w.DrawDuration(0, end-delay+world.DrawOne(w.World, 0, 0, 12*time.Second, 25*time.Second))
		w.scheduleFault(world.DrawOne(w.World, w.faults...), world.DrawOne(w.World, neighbors...), delay, duration)
	}
	w.callLater("the next contact", end, func() { w.planNextGap(first) })
}

func (w *gapWorkload) scheduleFault(f gapFault, victim *cell, delay, duration time.Duration) {
	w.callLater("a fault", delay, func() {
		w.counters["fault in a gap: "+f.name]++
		w.Logf("FAULT %s of %s for %v", f.name, victim.name, duration)
		repair := f.inject(victim, duration)
		w.callLater("a repair", duration, func() {
			w.Logf("REPAIR %s of %s", f.name, victim.name)
			repair()
		})
	})
}

// submitForPlatform submits a task that starts within maxDelay. Some have the time to run again after the gap.
func (w *gapWorkload) submitForPlatform(platform string, maxDelay time.Duration) {
	r, delay := w.addRequest(), w.DrawDuration(0, world.DrawOne(w.World, 0, maxDelay))
	r.spec = w.drawSpec()
	if r.spec.Exec == nil && w.DrawPercent(50) {
		w.addProgram(r.spec)
	}
	if w.DrawPercent(50) {
		r.spec.Platforms = []string{platform}
	}
	r.spec.EarliestStart = w.getTrueTime().Add(delay).UnixMilli()
	r.spec.Deadline += (delay + world.DrawOne(w.World, 0, 45*time.Second)).Milliseconds()
	w.submitWithCalls(r)
}

// injectMaintenance schedules a window of duration with little notice.
func (c *cell) injectMaintenance(duration time.Duration) func() {
	w := c.fleet
	start := w.getTrueTime().Add(w.DrawDuration(0, 5*time.Second))
	window := &ledgerpb.MaintenanceWindow{Start: start.UnixMilli(), End: start.Add(duration + time.Second).UnixMilli()}
	w.execute(clientHost, c.shard, &ledgerpb.Command{
		Audit: &ledgerpb.AuditRecord{CallId: w.Random.Uint64()},
		Kind:  &ledgerpb.Command_Maintenance{Maintenance: &ledgerpb.MaintenanceCommand{Cell: c.name, Window: window}},
	}, func(*ledgerpb.Result) {})
	return func() {}
}
