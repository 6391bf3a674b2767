package evaluator

import (
	"cmp"
	"math"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
)

// link is a rate that transfers share: a backplane, or a cell's limiter for sending or receiving.
type link struct {
	// capacity and free are in bytes per millisecond.
	capacity, free float64
	// byteCount is what the link has carried.
	byteCount float64
	linkFill
}

// flow is a transfer along a chain of cells, whose hops progress together.
type flow struct {
	// cells begins with the sender.
	cells    []*cell
	priority checkpoint.Priority
	purpose  core.Purpose
	uses     []linkUse
	// remainingBytes and rate are those of the largest hop.
	remainingBytes, rate float64
	isLimited            bool
	// end is called once, with whether every byte has arrived.
	end func(isComplete bool)
}

// linkUse says that a link carries weight bytes for each byte of a flow.
type linkUse struct {
	*link
	weight float64
}

// network is a fluid model of the transfers. A lower priority value takes its rate first, and flows of one priority share
// the links max-min fairly. Only the cells know priorities, so a periodic copy or a fetch keeps its fair share of a backplane.
type network struct {
	run        *run
	backplanes []link
	// flows is in order of priority.
	flows     []*flow
	updatedAt int64
	// dueAt is the time of the next update.
	dueAt int64
}

// startFlow sends hopBytes[i] from cells[i] to cells[i+1].
func (n *network) startFlow(f *flow, hopBytes []int64) {
	f.remainingBytes = float64(max(1, slices.Max(hopBytes)))
	for _, member := range f.cells {
		member.flowCount++
	}
	for index, byteCount := range hopBytes {
		sender, receiver := f.cells[index], f.cells[index+1]
		weight := float64(max(1, byteCount)) / f.remainingBytes
		f.uses = append(f.uses, linkUse{&sender.sendLink, weight}, linkUse{&receiver.receiveLink, weight}, linkUse{&n.backplanes[sender.platformIndex], weight})
		if receiver.platformIndex != sender.platformIndex {
			f.uses = append(f.uses, linkUse{&n.backplanes[receiver.platformIndex], weight})
			if n.run.fleet.Crosslink != nil {
				f.uses = append(f.uses, linkUse{&sender.getLinks().outgoing, weight}, linkUse{&receiver.getLinks().incoming, weight})
			}
		}
	}
	if n.run.fleet.Crosslink != nil && n.isStalled(f) {
		n.abortStalledFlows()
	}
	index, _ := slices.BinarySearchFunc(n.flows, f, func(a, b *flow) int { return cmp.Or(cmp.Compare(a.priority, b.priority), -1) })
	n.flows = slices.Insert(n.flows, index, f)
	n.scheduleUpdate(n.run.now)
}

// abortFlows ends the flows that isAborted selects.
func (n *network) abortFlows(isAborted func(*flow) bool) {
	n.moveBytes()
	n.removeFlows(isAborted, false)
	n.scheduleUpdate(n.run.now)
}

func (n *network) removeFlows(isRemoved func(*flow) bool, isComplete bool) {
	n.flows = slices.DeleteFunc(n.flows, func(f *flow) bool {
		if !isRemoved(f) {
			return false
		}
		n.run.events.Push(n.run.now, func() {
			for _, member := range f.cells {
				member.flowCount--
			}
			f.end(isComplete)
		})
		for _, c := range f.cells[1:] {
			c.incomingRate = max(0, c.incomingRate-f.getIncomingRate(c))
		}
		return true
	})
}

func (f *flow) getIncomingRate(c *cell) float64 {
	return f.rate * f.uses[slices.IndexFunc(f.uses, func(use linkUse) bool { return use.link == &c.receiveLink })].weight
}

// From minBatchedFlowCount flows on, updates are on a grid of maxUpdateCount steps over the run, which is 0.2 s for a day.
// Each takes a pass over all flows, so their cost would otherwise grow with the square of the fleet.
const minBatchedFlowCount, maxUpdateCount = 200, 400_000

func (n *network) scheduleUpdate(time int64) {
	if step := (n.run.endTime - startTime) / maxUpdateCount; step > 1 && len(n.flows) >= minBatchedFlowCount {
		time = (time + step - 1) / step * step
	}
	if time >= n.dueAt {
		return
	}
	n.dueAt = time
	n.run.events.Push(time, func() {
		if n.dueAt == time {
			n.updateFlows()
		}
	})
}

// moveBytes advances the flows to the present.
func (n *network) moveBytes() {
	elapsed := float64(n.run.now - n.updatedAt)
	n.updatedAt = n.run.now
	for _, f := range n.flows {
		byteCount := min(f.remainingBytes, f.rate*elapsed)
		f.remainingBytes -= byteCount
		for _, use := range f.uses {
			use.byteCount += use.weight * byteCount
		}
	}
}

// updateFlows ends the flows that are complete, and divides the links among the others.
func (n *network) updateFlows() {
	n.dueAt = math.MaxInt64
	n.moveBytes()
	n.removeFlows(func(f *flow) bool { return f.remainingBytes < 0.5 }, true)
	for _, f := range n.flows {
		f.rate, f.isLimited = 0, f.isHeldBack()
		for _, use := range f.uses {
			use.free = use.capacity
		}
		for _, c := range f.cells[1:] {
			c.incomingRate = 0
		}
	}
	n.reserveBackgroundShares()
	for start, end := 0, 0; start < len(n.flows); start = end {
		for end < len(n.flows) && n.flows[end].priority == n.flows[start].priority {
			end++
		}
		raiseRates(n.flows[start:end])
	}
	firstEnd := math.Inf(1)
	for _, f := range n.flows {
		firstEnd = min(firstEnd, f.remainingBytes/f.rate)
		for _, c := range f.cells[1:] {
			c.incomingRate += f.getIncomingRate(c)
		}
	}
	if firstEnd < math.MaxInt32 {
		n.scheduleUpdate(n.run.now + int64(math.Ceil(firstEnd)))
	}
}

func (f *flow) isHeldBack() bool {
	return f.purpose == core.PurposePeriodic && slices.ContainsFunc(f.cells, func(c *cell) bool { return c.core.IsPlatformEvacuating() })
}

// reserveBackgroundShares gives each periodic copy and fetch the rate that it would have without priorities.
func (n *network) reserveBackgroundShares() {
	if len(n.flows) == 0 || n.flows[0].purpose == core.PurposePeriodic {
		return
	}
	raiseRates(n.flows)
	for _, f := range n.flows {
		f.isLimited = f.isHeldBack()
		if f.purpose < core.PurposeFetch {
			for _, use := range f.uses {
				use.free += f.rate * use.weight
			}
			f.rate = 0
		}
	}
}

// setRates gives the cell's limiters the rates of draw.
func (c *cell) setRates(draw core.Draw) {
	sendRate, receiveRate := float64(draw.SendRate)/1000, float64(draw.ReceiveRate)/1000
	if c.flowCount > 0 && (sendRate != c.sendLink.capacity || receiveRate != c.receiveLink.capacity) {
		c.run.network.scheduleUpdate(c.run.now)
	}
	c.sendLink.capacity, c.receiveLink.capacity = sendRate, receiveRate
}

// computeBackplaneUse returns the share of all backplanes' capacity that the transfers have used so far.
func (n *network) computeBackplaneUse() float64 {
	n.moveBytes()
	var use mean
	for _, backplane := range n.backplanes {
		use.add(backplane.byteCount/(backplane.capacity*float64(max(1, n.run.now-startTime))), 1)
	}
	return use.getValue()
}
