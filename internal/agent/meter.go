package agent

import (
	"net"
	"sync"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
)

const (
	meterSlotDuration = 100
	meterSlotCount    = core.HeatDecayTime/meterSlotDuration + 1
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
