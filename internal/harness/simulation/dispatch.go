package simulation

import (
	"slices"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// injectAnnouncedGap plans a gap of the ground link for the last three quarters of duration, so that jobs are dispatched for it.
func (c *cell) injectAnnouncedGap(duration time.Duration) func() {
	c.announceGap(duration/4, duration)
	if duration > time.Second && !c.fleet.mayTimeBeWrong() {
		c.submitForGap(duration/4, duration)
	}
	return func() {}
}

// announceGap plans and injects a gap from the delay notice to the delay duration. It replaces the platform's plan, so an earlier gap may become a surprise.
func (c *cell) announceGap(notice, duration time.Duration) {
	w := c.fleet
	plan := &ledgerpb.LinkPlan{Platform: c.platform, GroundLink: []*ledgerpb.LinkStep{
		{Start: w.getTrueTime().Add(notice).UnixMilli()}, {Start: w.getTrueTime().Add(duration).UnixMilli(), BitsPerSecond: 1e9},
	}}
	setting := ledger.NewLinkPlanSetting(plan)
	for _, transaction := range c.shard.transactions {
		if slices.ContainsFunc(transaction.Settings, func(earlier *ledgerpb.Setting) bool { return earlier.Key == setting.Key }) {
			setting.Revision = transaction.Sequence
		}
	}
	command := &ledgerpb.SettingsCommand{Settings: []*ledgerpb.Setting{setting}}
	w.execute(clientHost, c.shard, &ledgerpb.Command{Kind: &ledgerpb.Command_PutSettings{PutSettings: command}}, func(*ledgerpb.Result) {})
	w.Schedule(notice, func() { c.injectGroundGap(duration - notice) })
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
	// The first response of a session sets the offset. If a pause has delayed it, the agent's time falls behind the time at which it began the start.
	now := max(a.getTime()+a.clockOffset, a.fleet.getTrueTime().UnixMilli()) + tolerance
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
