package agent

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
)

const (
	// After neighborProbeTimeout without a byte, on an idle backplane, a probe has failed until the agent answers.
	// That finds a frozen agent well before the default cell timeout.
	neighborProbeTimeout = 2 * time.Second
	// A probe is repeated after one of these delays.
	liveNeighborProbeDelay   = 5 * time.Second
	failedNeighborProbeDelay = time.Second
)

// neighborProber checks over the backplane whether the cells that the leader does not hear still run.
// The leader fences no cell for which a neighbor vouches. The zero value is valid.
type neighborProber struct {
	mutex sync.Mutex
	// probes is by the name of the silent cell.
	probes map[string]*neighborProbe
}

type neighborProbe struct {
	platform, address string
	cancel            context.CancelFunc
	// hasFailed is false until a probe has failed, so that no cell is fenced before it has been probed.
	hasFailed atomic.Bool
}

// setSilentCells makes witness probe the given cells of its platform, and no others, until ctx ends.
func (p *neighborProber) setSilentCells(ctx context.Context, witness *cell, silentCells []*agentpb.CellAddress) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for name, probe := range p.probes {
		isListed := func(silent *agentpb.CellAddress) bool { return silent.Cell == name && silent.Address == probe.address }
		if probe.platform == witness.platform && !slices.ContainsFunc(silentCells, isListed) {
			probe.cancel()
			delete(p.probes, name)
		}
	}
	for _, silent := range silentCells {
		if p.probes[silent.Cell] != nil || silent.Cell == witness.name {
			continue
		}
		if p.probes == nil {
			p.probes = map[string]*neighborProbe{}
		}
		probeCtx, cancel := context.WithCancel(ctx)
		probe := &neighborProbe{platform: witness.platform, address: silent.Address, cancel: cancel}
		p.probes[silent.Cell] = probe
		if isInThisProcess := witness.agent.cellsByName[silent.Cell] != nil; !isInThisProcess {
			witness.agent.goroutines.Go(func() { probe.run(probeCtx, witness, silent.Cell) })
		}
	}
}

func (p *neighborProbe) run(ctx context.Context, witness *cell, name string) {
	for delay := time.Duration(0); wait.Sleep(ctx, delay); {
		isLive := witness.transport.ProbePeer(ctx, checkpoint.Peer{Name: name, Address: p.address}, neighborProbeTimeout, p.hasFailed.Store)
		p.hasFailed.Store(!isLive)
		if delay = failedNeighborProbeDelay; isLive {
			delay = liveNeighborProbeDelay
		}
	}
}

// listLiveNeighbors returns the value of SessionRequest.LiveNeighbors.
func (p *neighborProber) listLiveNeighbors() (names []string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for name, probe := range p.probes {
		if !probe.hasFailed.Load() {
			names = append(names, name)
		}
	}
	return names
}
