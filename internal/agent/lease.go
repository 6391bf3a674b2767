package agent

import (
	"sync/atomic"
	"time"

	"github.com/kobalt-orbital/umbra/hardware"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

// sensorLossDelay is the milliseconds without a lease after which a cell asks for its jobs to be moved.
const sensorLossDelay = 4_000

// readingLease is the time until which the cells of a process may act on their
// readings. It counts from the sending of the last request that the sensor has
// confirmed, so a response that was delayed or buffered cannot extend it.
//
// A cell consults it on each input, and so does not have to be woken for a renewal.
type readingLease struct {
	agent *agent
	// expiresAt is on the clock of agent.getTime.
	expiresAt atomic.Int64
}

// renew extends the lease after the confirmation of a request that was sent at sentAt.
func (l *readingLease) renew(sentAt int64) {
	if l.agent.IsGround {
		return
	}
	l.enforceExpiry()
	if previous := l.expiresAt.Swap(sentAt + hardware.ReadingValidity.Milliseconds()); l.agent.getTime() >= previous {
		l.advanceCells()
	}
}

// enforceExpiry suspends the jobs of every cell if the lease has expired, and reports whether it has.
func (l *readingLease) enforceExpiry() bool {
	hasExpired := l.agent.getTime() >= l.expiresAt.Load()
	if hasExpired {
		l.advanceCells()
	}
	return hasExpired
}

func (l *readingLease) advanceCells() {
	for _, c := range l.agent.cells {
		c.applyInput(func(int64) {})
	}
}

// convertTime takes a time of agent.getTime.
func (l *readingLease) convertTime(milliseconds int64) time.Time {
	return l.agent.startedAt.Add(time.Duration(milliseconds) * time.Millisecond)
}

// run enforces each expiry when it is due, and keeps advancing the cells until a renewal.
func (l *readingLease) run() {
	a := l.agent
	for delay, hadExpired := heartbeatInterval, false; wait.Sleep(a.ctx, delay); {
		hasExpired := l.enforceExpiry()
		if hasExpired && !hadExpired {
			a.Logger.Warn("jobs are suspended until the sensor confirms its readings", "hardware_address", a.HardwareAddress)
		} else if hadExpired && !hasExpired {
			a.Logger.Info("the sensor has confirmed its readings")
		}
		delay, hadExpired = time.Until(l.convertTime(l.expiresAt.Load())), hasExpired
		if hasExpired {
			delay = heartbeatInterval / 4
		}
	}
}
