package agent

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
)

const (
	unlimitedBytes = math.MaxInt64
	// Heat is metered in whole watts. Reception may always cause minReceiveHeat milliwatts,
	// so that a cell without free heat can still answer a handshake and send its checkpoints.
	minReceiveHeat = 999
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

// countHeatingBytes returns the bytes a second for which jobs must leave heat.
func (f *flowControl) countHeatingBytes(reading core.Reading) int64 {
	if byteCount := max(f.limit, f.possibleBytes.Load()); byteCount > computeReceiveLimit(reading, 0) {
		return byteCount
	}
	return 0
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
