package agent

import (
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-orbital/umbra/hardware"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
)

const (
	unlimitedBytes = math.MaxInt64
	// minReceiveHeat is the heat of the reception that the overhead covers.
	minReceiveHeat = hardware.OverheadReceiveMilliwatts - 1
	// excessPollInterval is how often a cell asks whether it still has more bytes in its last second than its limit.
	excessPollInterval = 100 * time.Millisecond
)

// flowControl is the limit on the bytes that a cell's port on the backplane accepts in any second.
//
// Requests pace chunks, but a cell does not choose when a handshake, an offer or a
// delayed answer arrives. The limit covers those. It travels with the jobs' draw, and
// a job gets heat from reception only after the hardware has confirmed a lower limit.
type flowControl struct {
	// limit is written under both the cell's mutex and the sensor's.
	limit int64
	// possibleBytes bounds the bytes of any second that ends before the hardware applies limit.
	possibleBytes atomic.Int64
	// requestRate is the rate of the cell's receive limiter. The cell's mutex guards it.
	requestRate int64
}

// computeReceiveLimit returns the bytes a second whose heat fits in freeHeat.
func computeReceiveLimit(reading core.Reading, freeHeat int64) int64 {
	freeHeat = max(freeHeat, minReceiveHeat)
	switch {
	case reading == core.Reading{}:
		return 0
	case freeHeat >= reading.TransferHeat:
		return unlimitedBytes
	}
	return int64(float64(reading.LinkRate) * float64(freeHeat) / float64(reading.TransferHeat))
}

// receivesWithOverhead reports whether the cell's jobs leave it less heat for reception than its overhead has. It requires the mutex.
func (c *cell) receivesWithOverhead() bool {
	return c.hasLease && c.core.GetFreeHeat() < minReceiveHeat && c.reading.TransferHeat > minReceiveHeat
}

// updateRequestRate paces the cell's requests by its draw. It requires the mutex.
func (c *cell) updateRequestRate() {
	if rate := c.draw.ReceiveRate; rate != c.flowControl.requestRate {
		c.flowControl.requestRate = rate
		c.receiveLimiter.SetRate(float64(rate))
	}
}

// countHeatingBytes returns the bytes a second for which jobs must leave heat.
func (f *flowControl) countHeatingBytes(reading core.Reading) int64 {
	if byteCount := max(f.limit, f.possibleBytes.Load()); byteCount > computeReceiveLimit(reading, 0) {
		return byteCount
	}
	return 0
}

// countRecentBytes returns the bytes for whose heat a job must wait. Those that the port holds back do not count, or the job would wait
// for the end of a slow transfer. Not all hardware applies the limit, so that needs receivedBytes, of under two seconds, to be within it.
func (f *flowControl) countRecentBytes(reading core.Reading, receivedBytes, awaitedBytes int64) int64 {
	heatingBytes := f.countHeatingBytes(reading)
	if receivedBytes/2 > max(heatingBytes, computeReceiveLimit(reading, 0)) {
		return receivedBytes + awaitedBytes
	}
	return min(receivedBytes+awaitedBytes, heatingBytes)
}

// takeLimit returns the max_received_bytes of a draw that is about to be sent.
func (f *flowControl) takeLimit() *int64 {
	f.possibleBytes.Store(max(f.possibleBytes.Load(), f.limit))
	if f.limit == unlimitedBytes {
		return nil
	}
	return new(f.limit)
}

func (c *cell) setReceiveLimit(limit int64) {
	if limit != c.flowControl.limit {
		c.agent.sensor.queueReceiveLimit(c, limit)
	}
}

// confirmReceiveLimit records that the hardware applies limit, and had excessBytes, if not 0, in its last second.
func (c *cell) confirmReceiveLimit(limit *int64, excessBytes int64) {
	if limit == nil {
		return
	}
	if excessBytes > 0 {
		time.AfterFunc(excessPollInterval, func() { c.agent.sensor.repeatDraw(c) })
	}
	if possibleBytes := max(*limit, excessBytes); c.flowControl.possibleBytes.Swap(possibleBytes) > possibleBytes {
		c.applyInput(func(int64) {}) // A job may be waiting for that heat.
	}
}

const (
	meterSlotDuration = 100
	meterSlotCount    = core.HeatDecayTime/meterSlotDuration + 1
	// heatSlotCount slots cover the second over which the hardware averages the heat of reception.
	heatSlotCount = 1_000/meterSlotDuration + 1
	// framingPercent of the free heat is for TLS records and handshakes, which the meter may not see.
	framingPercent = 1
	// maxAwaitedPercent bounds the share of the free heat that unanswered requests hold. Without
	// it, stalled senders would block an evacuation, and two chains could wait for each other.
	maxAwaitedPercent = 75
)

// receiveMeter counts the bytes that a cell has received in the last core.HeatDecayTime.
type receiveMeter struct {
	mutex sync.Mutex
	// slots is a ring, whose newest entry is for the slot numbered lastSlot.
	slots    [meterSlotCount]int64
	lastSlot int64
	total    int64
}

// addBytes adds byteCount at now, and returns the count of the window that ends there.
func (m *receiveMeter) addBytes(now int64, byteCount int) int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	slot := max(m.lastSlot, now/meterSlotDuration)
	for ; m.lastSlot < slot && m.total > 0; m.lastSlot++ {
		expired := &m.slots[(m.lastSlot+1)%meterSlotCount]
		m.total, *expired = m.total-*expired, 0
	}
	m.lastSlot = slot
	m.slots[slot%meterSlotCount] += int64(byteCount)
	m.total += int64(byteCount)
	return m.total
}

// countLastSecond returns the bytes of the heatSlotCount slots that end at now.
func (m *receiveMeter) countLastSecond(now int64) (byteCount int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for slot := max(0, max(m.lastSlot, now/meterSlotDuration)-heatSlotCount+1); slot <= m.lastSlot; slot++ {
		byteCount += m.slots[slot%meterSlotCount]
	}
	return byteCount
}

// hasHeatToReceive reports whether the cell stays within its heat limit if awaitedBytes arrive at once. The receive
// rate alone does not ensure that: delayed answers arrive in a burst, and a lower draw takes time to reach the hardware.
func (c *cell) hasHeatToReceive(awaitedBytes int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	reading, jobHeat := c.reading, max(c.draw.Heat, c.reportedHeat.Load())
	if reading.TransferHeat <= max(0, reading.Heat-jobHeat) {
		return true
	}
	if c.receivesWithOverhead() {
		return true // The port's limit bounds the heat, and no job waits for it.
	}
	countFreeBytes := func(jobHeat, percent int64) int64 {
		return reading.LinkRate * ((reading.Heat - jobHeat) * percent / 100) / reading.TransferHeat
	}
	awaitedBytes = min(awaitedBytes, countFreeBytes(c.draw.Heat, maxAwaitedPercent))
	return awaitedBytes+c.meter.countLastSecond(c.agent.getTime()) <= countFreeBytes(jobHeat, 100-framingPercent)
}

// meteredConnection adds what it reads to a cell's meter.
type meteredConnection struct {
	net.Conn
	cell *cell
}

func (c meteredConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.cell.meter.addBytes(c.cell.agent.getTime(), byteCount)
	return byteCount, err
}
