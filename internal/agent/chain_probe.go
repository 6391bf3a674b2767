package agent

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

const (
	// chainProbeTimeout is several round trips of a crosslink. The peer's kernel answers, however busy its agent is.
	chainProbeTimeout = 500 * time.Millisecond
	// A second connection follows after chainProbeResendDelay, since TCP repeats a lost SYN only after 1 s.
	chainProbeResendDelay = 150 * time.Millisecond
	// Only the copies of the first chainProbeWindow in each chainProbeInterval are probed, so a link that is merely slow still evacuates the cell.
	chainProbeWindow   = time.Second
	chainProbeInterval = 10 * time.Minute
)

// chainProber tells a failing cell within chainProbeTimeout that its crosslink is down, which a transfer shows only by its stall timeout.
// The planner answers the failed move with the cell's neighbors. See journal/crosslink-failures.md.
type chainProber struct {
	dial func(ctx context.Context, network, address string) (net.Conn, error)

	mutex       sync.Mutex
	windowStart time.Time
	// probes has, by address, a function that waits for the probe of this window and reports its success.
	probes map[string]func() bool
}

// findUnreachable returns the index of the first of addresses that has accepted no connection, or -1. It skips an empty address.
func (p *chainProber) findUnreachable(ctx context.Context, now time.Time, addresses []string) int {
	return slices.IndexFunc(p.startProbes(ctx, now, addresses), func(isReachable func() bool) bool { return isReachable != nil && !isReachable() })
}

// startProbes returns the probe of each of addresses, or nil outside the window.
func (p *chainProber) startProbes(ctx context.Context, now time.Time, addresses []string) (probes []func() bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if age := now.Sub(p.windowStart); age >= chainProbeInterval {
		p.windowStart, p.probes = now, map[string]func() bool{}
	} else if age >= chainProbeWindow {
		return nil
	}
	for _, address := range addresses {
		if address != "" && p.probes[address] == nil {
			isReachable, done := false, make(chan struct{})
			p.probes[address] = func() bool { <-done; return isReachable }
			go func() {
				defer close(done)
				isReachable = p.probeAddress(ctx, address)
			}()
		}
		probes = append(probes, p.probes[address])
	}
	return probes
}

func (p *chainProber) probeAddress(ctx context.Context, address string) bool {
	ctx, cancel := context.WithTimeout(ctx, chainProbeTimeout)
	defer cancel()
	var attempts sync.WaitGroup
	var isReachable atomic.Bool
	for _, delay := range []time.Duration{0, chainProbeResendDelay} {
		attempts.Go(func() {
			if !wait.Sleep(ctx, delay) {
				return
			}
			if connection, err := p.dial(ctx, "tcp", address); err == nil {
				connection.Close()
				isReachable.Store(true)
				cancel()
			}
		})
	}
	attempts.Wait()
	return isReachable.Load()
}

// listReachableChain returns the cells of a replication, or for the move of a failing cell those before the first that is unreachable.
func (c *cell) listReachableChain(operation *core.Operation) []string {
	c.mutex.Lock()
	isDegraded, session := c.reading.IsDegraded, c.session
	c.mutex.Unlock()
	isMove := operation.Task.GetMove() != nil && (operation.Purpose == core.PurposePrecopy || operation.Purpose == core.PurposeHandoff)
	// A proxy accepts a connection whatever lies behind it.
	if proxyAddress, _ := c.agent.sensor.getBackplane(); !isDegraded || !isMove || session == nil || proxyAddress != "" || c.agent.IsGround {
		return operation.Cells
	}
	addresses := make([]string, len(operation.Cells))
	for index, name := range operation.Cells {
		if address, isKnown := session.addresses.Load(name); isKnown && !c.agent.isOnGround(name) {
			addresses[index] = address.(string)
		}
	}
	index := c.chainProber.findUnreachable(c.agent.ctx, time.Now(), addresses)
	if index < 0 {
		return operation.Cells
	}
	c.agent.Logger.Warn("replica is unreachable", "cell", c.name, "id", operation.ID, "peer", operation.Cells[index], "timeout", chainProbeTimeout)
	return operation.Cells[:index]
}
