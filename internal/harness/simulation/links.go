package simulation

import (
	"time"

	"github.com/kobalt-orbital/umbra/internal/harness/simulation/world"
)

// platformLinks are the links that the cells of one platform share.
type platformLinks struct{ ground, crosslink world.Link }

// connectPlatforms gives each platform ideal links, and routes the network over them.
func (w *fleetWorkload) connectPlatforms() {
	byPlatform, byHost := map[string]*platformLinks{}, map[string]*platformLinks{}
	for _, c := range w.cells {
		if byPlatform[c.platform] == nil {
			byPlatform[c.platform] = &platformLinks{}
		}
		if c.links = byPlatform[c.platform]; !c.isGround() {
			byHost[c.name] = c.links
		}
	}
	w.network.FindHops = func(from, to string) []world.Hop {
		switch source, target := byHost[from], byHost[to]; {
		case source == target:
			return nil
		case target == nil:
			return []world.Hop{{Link: &source.ground}}
		case source == nil:
			return []world.Hop{{Link: &target.ground, IsInbound: true}}
		default:
			return []world.Hop{{Link: &source.crosslink}, {Link: &target.crosslink, IsInbound: true}}
		}
	}
}

func (c *cell) injectSlowGroundLink(duration time.Duration) func() {
	w := c.fleet
	c.links.ground.CappedUntil = w.Now() + duration
	return impairLink(&c.links.ground, world.DrawOne(w.World, 50*time.Millisecond, 700*time.Millisecond, 1500*time.Millisecond),
		world.DrawOne[int64](w.World, 0, 4_000, 16_000), world.DrawOne(w.World, 0, 1, 10))
}

func (c *cell) injectSlowCrosslink(duration time.Duration) func() {
	w := c.fleet
	c.links.crosslink.CappedUntil = w.Now() + duration
	return impairLink(&c.links.crosslink, 20*time.Millisecond, world.DrawOne[int64](w.World, 125_000, 1_250_000), world.DrawOne(w.World, 0, 1))
}

// impairLink returns the repair, which also empties the link's queues.
func impairLink(link *world.Link, roundTrip time.Duration, bytesPerSecond int64, lossPercent int) func() {
	link.RoundTrip, link.BytesPerSecond, link.LossPercent = roundTrip, bytesPerSecond, lossPercent
	return func() { *link = world.Link{DownUntil: link.DownUntil} }
}

func (c *cell) injectGroundGap(duration time.Duration) func() {
	return c.fleet.interruptLink(&c.links.ground, duration)
}

func (c *cell) injectCrosslinkGap(duration time.Duration) func() {
	return c.fleet.interruptLink(&c.links.crosslink, duration)
}

// interruptLink begins a gap, which ends by itself.
func (w *fleetWorkload) interruptLink(link *world.Link, duration time.Duration) func() {
	link.DownUntil = max(link.DownUntil, w.Now()+duration)
	return func() {}
}
