package agent

import (
	"net"
	"sync"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
)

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
