package exec

import (
	"fmt"
	"sync"
	"sync/atomic"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger"
)

// consistentPoints tracks whether a job could resume from its present state.
//
// A job in explicit mode need not be crash-safe between its requests: it may
// record a step as done and then commit the step's output. Resuming from a state
// in between would skip that output. So such a job's state counts as consistent
// only during a request, and the job is held stopped until that is acknowledged:
// a caller that timed out and went on would separate the state from the outputs.
type consistentPoints struct {
	// legacyMarkerPath is set if automatic mode was inferred, and hasImplicitState
	// if the instance has also resumed. See inferLegacyMode.
	legacyMarkerPath string
	hasImplicitState bool
	// applyShare passes a power share to the sandbox, and whether a request holds the job.
	applyShare func(share float64, isHeld bool)

	mutex        sync.Mutex
	isExplicit   bool
	requestCount int
	share        float64
	// These tell whether the last pause found a state to resume from, or the job starting again.
	wasConsistent, wasRestarting atomic.Bool
}

func loadConsistentPoints(job driver.Job) (*consistentPoints, error) {
	p := &consistentPoints{}
	switch mode := ledger.GetPresentMode(job.Task); mode {
	case umbrav1.CheckpointMode_CHECKPOINT_MODE_AUTOMATIC:
	case umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT, umbrav1.CheckpointMode_CHECKPOINT_MODE_PROCESS:
		p.isExplicit = true
	case umbrav1.CheckpointMode_CHECKPOINT_MODE_UNSPECIFIED:
		return p, p.inferLegacyMode(job)
	default:
		return nil, fmt.Errorf("this agent does not support checkpoint_mode=%s", mode)
	}
	return p, nil
}

func (p *consistentPoints) setShare(share float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.share = share
	p.updateShare()
}

func (p *consistentPoints) isInRequest() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.requestCount > 0
}

func (p *consistentPoints) updateShare() { p.applyShare(p.share, p.isExplicit && p.requestCount > 0) }

// beginRequest begins a checkpoint request. It must not be called during a pause.
func (p *consistentPoints) beginRequest() (mustRestart bool, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := p.recordLegacyCall(); err != nil {
		return false, err
	}
	p.requestCount++
	p.updateShare()
	return p.hasImplicitState, nil
}

// endRequest ends a checkpoint request, before the job gets its response.
func (p *consistentPoints) endRequest() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.requestCount--
	p.updateShare()
}

// recordPause is called once the job has stopped. What a failed job leaves is no
// state to resume from, unless it was held.
func (p *consistentPoints) recordPause(hasFailed bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isRestarting := p.isExplicit && p.hasImplicitState
	p.wasRestarting.Store(isRestarting)
	p.wasConsistent.Store(!isRestarting && (p.requestCount > 0 || !p.isExplicit && !hasFailed))
}
