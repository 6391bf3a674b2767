package device

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// Claim is one instance's use of its devices, from before its processes start until they have ended.
type Claim struct {
	pool     *Pool
	task     *ledgerpb.Task
	released chan struct{}
	// The pool's mutex guards the rest. changeCount counts the changes of isRunning.
	isRunning   bool
	changeCount int
	// drainEnd is drainTimeout after the last stop of a job on these devices.
	drainEnd time.Time
}

// ClaimDevices waits until the devices of task have room for it. The ledger frees a device when it fences an instance, before that has ended.
func (p *Pool) ClaimDevices(ctx context.Context, task *ledgerpb.Task) (*Claim, error) {
	if p == nil || task.DeviceMask == 0 || task.DeviceMask>>p.Record.Count != 0 {
		return nil, fmt.Errorf("the cell lacks the devices of device_mask=%#x", task.DeviceMask)
	}
	claim := &Claim{pool: p, task: task, released: make(chan struct{})}
	for blocker := p.addClaim(claim); blocker != nil; blocker = p.addClaim(claim) {
		select {
		case <-blocker.released:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	return claim, nil
}

// getSharedMask returns the devices that both claims have. The cells of one process each have their own stand-ins.
func (c *Claim) getSharedMask(other *Claim) uint64 {
	if c.task.Cell != other.task.Cell {
		return 0
	}
	return c.task.DeviceMask & other.task.DeviceMask
}

// addClaim adds claim, or returns one that must be released first.
func (p *Pool) addClaim(claim *Claim) (blocker *Claim) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, other := range p.claims {
		mayShare := other.task.Tenant == claim.task.Tenant && other.task.Spec.Resources.Thousandths+claim.task.Spec.Resources.Thousandths <= ledger.WholeDevice
		if claim.getSharedMask(other) != 0 && !mayShare {
			return other
		}
	}
	p.claims = append(p.claims, claim)
	return nil
}

// Release must be called once, after the job's processes have ended.
func (c *Claim) Release() {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	c.pool.claims = slices.DeleteFunc(c.pool.claims, func(other *Claim) bool { return other == c })
	if c.changeCount++; c.isRunning {
		c.beginDrain()
	}
	close(c.released)
}

// beginDrain follows a stop of the job, whose queued work the meter cannot tell from that of others. The caller holds the pool's mutex.
func (c *Claim) beginDrain() {
	for _, other := range c.pool.claims {
		if c.getSharedMask(other) != 0 {
			other.drainEnd = time.Now().Add(drainTimeout)
		}
	}
}

// SetRunning records whether the job has the power for its devices. While it has not, they are
// measured every drainTimeout, and endJob is called unless they are shown to be idle.
func (c *Claim) SetRunning(isRunning bool, endJob func(cause error)) {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	if c.isRunning == isRunning {
		return
	}
	c.isRunning = isRunning
	c.changeCount++
	if !isRunning && c.pool.config.MeterCommand != "" {
		c.beginDrain()
		go c.watchSuspension(c.changeCount, endJob)
	}
}

// watchSuspension lasts as long as the suspension, because queued work that draws little may precede work that draws much.
func (c *Claim) watchSuspension(changeCount int, endJob func(cause error)) {
	for {
		mask, drainEnd, isSuspended := c.findUnpaidDevices(changeCount)
		if !isSuspended {
			return
		}
		if delay := time.Until(drainEnd); delay > 0 {
			time.Sleep(delay)
			continue
		}
		if err := c.pool.checkIdleDevices(mask); err != nil {
			if laterMask, laterEnd, _ := c.findUnpaidDevices(changeCount); laterMask == mask && laterEnd.Equal(drainEnd) {
				endJob(err)
				return
			}
		}
		time.Sleep(drainTimeout)
	}
}

// checkIdleDevices returns an error unless the meter shows that each device in mask is idle.
func (p *Pool) checkIdleDevices(mask uint64) error {
	if mask == 0 {
		return nil
	}
	watts, err := p.measureDraw(mask, meterTimeout)
	if err == nil && watts > p.config.IdlePowerWatts {
		return fmt.Errorf("its device still drew %.0f W after %v, expected at most %g W", watts, drainTimeout, p.config.IdlePowerWatts)
	}
	return err
}

// findUnpaidDevices returns the claim's devices that no running job shares, and its drainEnd, if the suspension that began at changeCount has lasted.
func (c *Claim) findUnpaidDevices(changeCount int) (mask uint64, drainEnd time.Time, isSuspended bool) {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	if c.changeCount != changeCount {
		return 0, time.Time{}, false
	}
	mask = c.task.DeviceMask
	for _, other := range c.pool.claims {
		if other.isRunning {
			mask &^= c.getSharedMask(other)
		}
	}
	return mask, c.drainEnd, true
}
