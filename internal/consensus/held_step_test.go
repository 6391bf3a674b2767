package consensus

import (
	"slices"
	"testing"
	"time"
)

// newGroupWithHeldStep returns a group in which c has contradicted a step of a and b for longer than maxStepDelay.
func newGroupWithHeldStep(t *testing.T) *manualGroup {
	g := newManualGroup(t, "a", "b", "c")
	g.wallOffsets["a"], g.wallOffsets["b"] = time.Hour, time.Hour
	g.runFor(maxStepDelay+time.Second, allowEveryMessage)
	return g
}

// runWithLoss is runFor on a network that drops the messages that isAllowed refuses.
func (g *manualGroup) runWithLoss(duration time.Duration, isAllowed func(Message) bool) {
	for range duration / TickInterval {
		g.runFor(TickInterval, isAllowed)
		g.held = nil
	}
}

func cutLink(names ...string) func(Message) bool {
	return func(message Message) bool {
		return !slices.Contains(names, message.From) || !slices.Contains(names, message.To)
	}
}

func (g *manualGroup) expectStepHeld() {
	g.t.Helper()
	g.expectLeaderClockError(0)
	for name, offset := range g.wallOffsets {
		if step := g.nodes[name].clock.step; step != offset {
			g.t.Errorf("step of %s = %v, expected %v", name, step, offset)
		}
	}
}

func TestHeldStepLeavesALeaderAfterAnyCrash(t *testing.T) {
	for _, crashed := range []string{"a", "b", "c"} {
		for _, isRestarted := range []bool{false, true} {
			g := newGroupWithHeldStep(t)
			if isRestarted {
				g.startNode("c")
				g.runFor(time.Second, allowEveryMessage)
			}
			g.runWithLoss(2*peerTimeout, isolateNode(crashed))
			g.expectLeaderClockError(0)

			g.startNode(crashed)
			g.runFor(2*peerTimeout, allowEveryMessage)
			g.expectStepHeld()
		}
	}
}

func TestHeldStepSurvivesACutLinkAndARestart(t *testing.T) {
	g := newGroupWithHeldStep(t)
	g.runWithLoss(2*maxStepDelay, cutLink("a", "c"))
	g.expectStepHeld()

	g.startNode("b")
	g.runWithLoss(2*pingInterval, func(message Message) bool {
		return cutLink("a", "c")(message) && (message.To != "b" || message.Header.GetPong() == nil)
	})
	g.runWithLoss(2*maxStepDelay, cutLink("a", "c"))
	g.expectStepHeld()
}

func TestHeldStepSurvivesPauses(t *testing.T) {
	for _, running := range [][]string{{"a", "c"}, {"c"}} {
		g := newGroupWithHeldStep(t)
		names := g.names
		g.names = running
		g.runWithLoss(maxStepDelay+peerTimeout, func(message Message) bool { return slices.Contains(running, message.To) })
		g.names = names

		g.runWithLoss(time.Second, isolateNode("c"))
		g.runFor(2*peerTimeout, allowEveryMessage)
		g.expectStepHeld()
	}
}

func TestHeldStepIsFollowedAfterTheContradictingVoterStops(t *testing.T) {
	g := newGroupWithHeldStep(t)
	g.runWithLoss(maxStepDelay+time.Second, isolateNode("c"))
	g.expectLeaderClockError(time.Hour)
}

func TestHeldStepSurvivesRestartsInTurnWhileASteppedVoterIsDown(t *testing.T) {
	g := newManualGroup(t, "a", "b", "c", "d", "e")
	g.wallOffsets["a"], g.wallOffsets["b"], g.wallOffsets["c"] = time.Hour, time.Hour, time.Hour
	g.runFor(maxStepDelay+time.Second, allowEveryMessage)
	g.runWithLoss(2*peerTimeout, isolateNode("a"))

	for _, name := range []string{"b", "c"} {
		g.startNode(name)
		g.runWithLoss(maxStepDelay+time.Second, isolateNode("a"))
		g.expectLeaderClockError(0)
	}

	g.startNode("a")
	g.runFor(2*maxStepDelay, allowEveryMessage)
	g.expectStepHeld()
}
