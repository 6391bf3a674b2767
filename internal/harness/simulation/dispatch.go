package simulation

import (
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// injectAnnouncedGap plans a gap of the ground link for the last three quarters of duration, so that jobs are dispatched for it.
// The ledger refuses a platform's second plan, whose gap is therefore a surprise.
func (c *cell) injectAnnouncedGap(duration time.Duration) func() {
	w, notice := c.fleet, duration/4
	plan := &ledgerpb.LinkPlan{Platform: c.platform, GroundLink: []*ledgerpb.LinkStep{
		{Start: w.getTrueTime().Add(notice).UnixMilli()}, {Start: w.getTrueTime().Add(duration).UnixMilli(), BitsPerSecond: 1e9},
	}}
	command := &ledgerpb.SettingsCommand{Settings: []*ledgerpb.Setting{ledger.NewLinkPlanSetting(plan)}}
	w.execute(clientHost, c.shard, &ledgerpb.Command{Kind: &ledgerpb.Command_PutSettings{PutSettings: command}}, func(*ledgerpb.Result) {})
	w.Schedule(notice, func() { c.injectGroundGap(duration - notice) })
	if duration > time.Second && !w.mayTimeBeWrong() {
		c.submitForGap(notice, duration)
	}
	return func() {}
}

// submitForGap submits tasks for the cell's platform that may start only between the delays start and end.
func (c *cell) submitForGap(start, end time.Duration) {
	w := c.fleet
	for range 3 {
		r, delay := w.addRequest(), w.DrawDuration(start, end)
		r.spec = w.drawSpec()
		r.spec.Platforms, r.spec.EarliestStart = []string{c.platform}, w.getTrueTime().Add(delay).UnixMilli()
		r.spec.Deadline += delay.Milliseconds()
		w.submitWithCalls(r)
	}
}

// checkDispatchedStart checks that a dispatched job never starts before its request allows.
func (a *agent) checkDispatchedStart(event *umbrav1.JobEvent) {
	const tolerance = 200
	if event.Kind != umbrav1.JobEventKind_JOB_EVENT_KIND_STARTED {
		return
	}
	now := a.getTime() + a.clockOffset + tolerance
	for _, task := range a.core.GetHeldSchedule().Tasks {
		if task.Tenant != event.Tenant || task.RequestId != event.RequestId || task.Dispatch == nil || task.Move != nil {
			continue
		}
		if a.session == nil || !a.session.hasSchedule {
			a.fleet.counters["jobs started out of contact"]++
		}
		if now < task.Spec.EarliestStart && !a.fleet.mayTimeBeWrong() {
			a.fleet.Failf("%v started %d ms before its earliest start", taskSummary{task}, task.Spec.EarliestStart-now)
		}
	}
}
