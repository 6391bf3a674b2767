package evaluator

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

const (
	maxPlannedSteps = 2_001
	// crosslinkTimeout is the milliseconds after which a transfer over a crosslink that is down fails.
	crosslinkTimeout = 5_000
	// uncappedBitsPerSecond is the rate of a crosslink without a cap.
	uncappedBitsPerSecond = 1e15
)

// platformLinks is the present state of a platform's links. The ground link has a delay and gaps, and the crosslink a rate.
type platformLinks struct {
	isOutOfContact bool
	// groundDelay is the milliseconds of one direction.
	groundDelay        int64
	outgoing, incoming link
}

// startLinks publishes the link plans of the platform, and makes its links follow model.
func (r *run) startLinks(model *scenario.LinkModel, platformIndex int) {
	listSteps := func(kind string) (steps []*ledgerpb.LinkStep) {
		for _, step := range model.ListPlannedSteps(kind, platformIndex, maxPlannedSteps) {
			steps = append(steps, &ledgerpb.LinkStep{Start: toLedgerTime(step.Start), BitsPerSecond: int64(step.BitsPerSecond)})
		}
		return steps
	}
	plan := &ledgerpb.LinkPlan{Platform: scenario.FormatPlatformName(platformIndex), GroundLink: listSteps(scenario.LinkGround), Crosslink: listSteps(scenario.LinkCrosslink)}
	if setting := ledger.NewLinkPlanSetting(plan); setting.Value != nil {
		r.execute(&ledgerpb.Command{Kind: &ledgerpb.Command_PutSettings{PutSettings: &ledgerpb.SettingsCommand{Settings: []*ledgerpb.Setting{setting}}}})
	}
	r.followLink(model, scenario.LinkGround, platformIndex, r.setGroundLink)
	r.followLink(model, scenario.LinkCrosslink, platformIndex, r.setCrosslink)
}

// followLink calls set with the link's state, now and at each change.
func (r *run) followLink(model *scenario.LinkModel, kind string, platformIndex int, set func(int, scenario.LinkState)) {
	state, until := model.GetState(kind, platformIndex, r.getElapsed())
	set(platformIndex, state)
	if next := toLedgerTime(until); next != planner.Never {
		r.events.Push(next, func() { r.followLink(model, kind, platformIndex, set) })
	}
}

// setGroundLink ends the sessions of the platform's cells when a gap begins, and opens new ones when it ends.
func (r *run) setGroundLink(platformIndex int, state scenario.LinkState) {
	links, cellCount := &r.links[platformIndex], r.fleet.CellsPerPlatform
	links.groundDelay = toMilliseconds(state.RoundTripSeconds / 2)
	if links.isOutOfContact == state.IsDown {
		return
	}
	links.isOutOfContact = state.IsDown
	for _, c := range r.cells[platformIndex*cellCount:][:cellCount] {
		r.publish(c)
		if c.sessionID++; c.isAlive && state.IsDown {
			c.core.EndSession(r.now)
			c.advance()
		} else if c.isAlive {
			c.openSession()
		}
	}
}

func (r *run) setCrosslink(platformIndex int, state scenario.LinkState) {
	links, rate := &r.links[platformIndex], cmp.Or(state.BitsPerSecond, uncappedBitsPerSecond)/8000
	if state.IsDown {
		rate = 0
		r.network.abortStalledFlows()
	}
	links.outgoing.capacity, links.incoming.capacity = rate, rate
	r.network.scheduleUpdate(r.now)
}

// isStalled reports whether the flow crosses a crosslink that is down.
func (n *network) isStalled(f *flow) bool {
	return slices.ContainsFunc(f.cells, func(c *cell) bool { return c.platformIndex != f.cells[0].platformIndex }) &&
		slices.ContainsFunc(f.cells, func(c *cell) bool { return n.run.links[c.platformIndex].outgoing.capacity == 0 })
}

// abortStalledFlows aborts the flows that are stalled after crosslinkTimeout.
func (n *network) abortStalledFlows() {
	n.run.events.Push(n.run.now+crosslinkTimeout, func() { n.abortFlows(n.isStalled) })
}

func (c *cell) getLinks() *platformLinks { return &c.run.links[c.platformIndex] }
