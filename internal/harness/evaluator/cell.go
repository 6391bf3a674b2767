package evaluator

import (
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/hardware"
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/scenario"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// senseInterval is the milliseconds between two readings of a ramp on a cell that is near its limit.
const senseInterval = 100

// cell is the production core.Cell, with modelled hardware around it. It implements core.Effects.
// Its monotonic time is the ledger time.
type cell struct {
	run                  *run
	index, platformIndex int
	name                 string
	core                 *core.Cell
	publicationCount     uint64
	isDegraded           bool

	draw core.Draw
	// limit is the true limit until limitChangeAt, or at its start during a ramp, which ends at nextLimit.
	limit, nextLimit timeline.Load
	limitChangeAt    int64
	wakeAt           int64
	// deliveryAt is when the last message that was sent to the cell arrives.
	deliveryAt int64

	isAlive        bool
	diskID, bootID uint64
	// sessionID changes when the cell loses or regains contact.
	sessionID uint64
	// disk holds the stored versions by object id, and instances the last that each job has restored or captured.
	disk      map[uint64][]*version
	instances map[uint64]*version
	// cachedInputs holds the ids of the objects that the cell has fetched as inputs. The cache has no limit.
	cachedInputs map[uint64]bool
	stagings     map[*core.Operation]*staging

	sendLink, receiveLink link
	// flows holds the transfers of the cell's own operations. flowCount includes those of its peers that pass it.
	flows     map[*core.Operation]*flow
	flowCount int
	// incomingRate is in bytes per millisecond.
	incomingRate float64
}

// deliver runs receive on the cell after a message delay, and after every earlier message, unless its session ends first.
func (c *cell) deliver(receive func()) {
	if c.getLinks().isOutOfContact {
		return
	}
	sessionID := c.sessionID
	c.deliveryAt = max(c.deliveryAt, c.run.delays.drawDeliveryTime(c.run.now)+c.getLinks().groundDelay)
	c.schedule(c.deliveryAt, func() {
		if c.sessionID == sessionID {
			receive()
		}
	})
}

// schedule passes an input to the core at time, unless its agent has died by then.
func (c *cell) schedule(time int64, input func()) {
	c.scheduleAction(time, func() {
		input()
		c.advance()
	})
}

// scheduleAction is schedule for an action that passes nothing to the core.
func (c *cell) scheduleAction(time int64, action func()) {
	bootID := c.bootID
	c.run.events.Push(time, func() {
		if c.isAlive && c.bootID == bootID {
			action()
		}
	})
}

func (c *cell) deliverUpdate(update *agentpb.ScheduleUpdate) {
	c.deliver(func() {
		c.core.ApplyUpdate(update)
		if update.Flags != nil {
			c.run.network.scheduleUpdate(c.run.now)
		}
	})
}

// advance lets the core act on its inputs and the true limit, and schedules the next call.
func (c *cell) advance() {
	r := c.run
	c.senseLimit()
	c.core.SetReading(core.Reading{
		Power: c.limit.Power, Heat: c.limit.Heat, OverheadHeat: hardware.OverheadReceiveMilliwatts,
		LinkRate: int64(r.fleet.BackplaneBitsPerSecond / 8), TransferHeat: scenario.ToMilliwatts(r.fleet.TransferHeatWatts),
	})
	c.core.SetRecentBytes(int64(c.incomingRate * core.HeatDecayTime))
	c.core.Advance(r.now)
	wakeAt := min(max(c.core.NextWakeTime(), r.now+1), c.limitChangeAt)
	if c.limit != c.nextLimit && (c.core.IsShedding() || !c.getLoad().FitsIn(c.nextLimit)) {
		wakeAt = min(wakeAt, r.now+senseInterval)
	}
	if wakeAt < c.wakeAt || c.wakeAt <= r.now {
		c.wakeAt = wakeAt
		r.events.Push(wakeAt, func() {
			if c.wakeAt == wakeAt && c.isAlive {
				c.advance()
			}
		})
	}
}

func (c *cell) senseLimit() {
	r := c.run
	if r.now >= c.limitChangeAt {
		c.limitChangeAt = toLedgerTime(r.model.GetNextChangeTime(c.index, r.getElapsed(), time.Second))
		c.nextLimit = r.getTrueLimit(c, min(c.limitChangeAt-1, r.endTime))
	} else if c.limit == c.nextLimit {
		return
	}
	c.limit = r.getTrueLimit(c, r.now)
}

func (c *cell) getLoad() timeline.Load { return timeline.Load{Power: c.draw.Power, Heat: c.draw.Heat} }

// SendReport implements core.Effects.
func (c *cell) SendReport(number uint64, report *ledgerpb.Report) {
	r, bootID, sessionID := c.run, c.bootID, c.sessionID
	r.events.Push(r.delays.drawReportTime(r.now, len(report.GetExit().GetReceipts()) > 0)+c.getLinks().groundDelay, func() {
		if c.sessionID != sessionID {
			return
		}
		refusal := r.execute(&ledgerpb.Command{Kind: &ledgerpb.Command_Report{Report: report}}).Refusal
		switch {
		case c.bootID != bootID || report.GetExit() == nil && report.GetCheckpoint() == nil && report.GetJobEnd() == nil:
		case refusal == ledgerpb.Refusal_REFUSAL_NONE:
			c.deliver(func() { c.core.ApplyResult(r.now, number) })
		default:
			c.deliver(func() { c.core.ApplyRefusal(r.now, number, refusal) })
		}
	})
}

// SetDraw implements core.Effects.
func (c *cell) SetDraw(draw core.Draw) {
	c.draw = draw
	c.setRates(draw)
}

// The remaining effects concern drivers and saved exits, which the evaluator does not model.

func (*cell) SetPowerShare(uint64, float64)      {}
func (*cell) SendStopSignal(uint64)              {}
func (*cell) RecordEvent(*umbrav1.JobEvent)      {}
func (*cell) AcknowledgeRequests(uint64, uint64) {}
func (*cell) SaveExit(*ledgerpb.ExitReport)      {}
func (*cell) ForgetExit(uint64)                  {}
