package exec

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/jobapi"
)

// explicitMarkerName, in the result directory, tells later instances that the
// job has asked for a checkpoint.
const explicitMarkerName = "explicit-checkpoints"

// consistentPoints tracks whether a job could resume from its present state.
//
// A job that asks for checkpoints need not be crash-safe between them: it may
// record a step as done and then commit the step's output. Resuming from a state
// in between would skip that output. So such a job's state counts as consistent
// only during a request, and the job is held stopped until that is acknowledged:
// a caller that timed out and went on would separate the state from the outputs.
//
// A job counts as cooperating from its start if its program names the job socket.
// Any other is checkpointed at any instant until its first request. If it has
// resumed from such a checkpoint, that request shows that the state was not one
// of its choosing, and it starts again.
type consistentPoints struct {
	markerPath  string
	isAutomatic bool
	// hasUnchosenState is set if the instance resumed from an arbitrary instant.
	hasUnchosenState bool
	// applyShare passes a power share to the sandbox.
	applyShare func(share float64)

	mutex        sync.Mutex
	isExplicit   bool
	requestCount int
	share        float64
	// These are as of the last pause.
	wasConsistent, wasRestarting bool
}

func loadConsistentPoints(job driver.Job) (*consistentPoints, error) {
	p := &consistentPoints{markerPath: filepath.Join(job.ResultDirectory, explicitMarkerName)}
	switch mode := job.Task.Spec.Exec.Env[jobapi.CheckpointModeVariable]; mode {
	case jobapi.AutomaticCheckpoints:
		p.isAutomatic = true
	case jobapi.ExplicitCheckpoints:
		p.isExplicit = true
	case "":
		_, markerErr := os.Stat(p.markerPath)
		entries, err := os.ReadDir(job.StateDirectory)
		p.isExplicit = markerErr == nil || namesJobSocket(job)
		p.hasUnchosenState = !p.isExplicit && len(entries) > 0
		return p, err
	default:
		return nil, fmt.Errorf("%s=%.40q, expected %q or %q",
			jobapi.CheckpointModeVariable, mode, jobapi.AutomaticCheckpoints, jobapi.ExplicitCheckpoints)
	}
	return p, nil
}

func (p *consistentPoints) setShare(share float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.share = share
	p.updateHold()
}

func (p *consistentPoints) updateHold() {
	if p.isExplicit && p.requestCount > 0 {
		p.applyShare(0)
	} else {
		p.applyShare(p.share)
	}
}

// enter begins a checkpoint request. It must not be called during a pause.
func (p *consistentPoints) enter() (mustRestart bool, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isExplicit && !p.isAutomatic {
		if err := os.WriteFile(p.markerPath, nil, 0o600); err != nil {
			return false, err
		}
		p.isExplicit = true
	}
	p.requestCount++
	p.updateHold()
	return p.hasUnchosenState, nil
}

// leave ends a checkpoint request, before the job gets its response.
func (p *consistentPoints) leave() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.requestCount--
	p.updateHold()
}

// recordPause is called once the job has stopped. What a failed job leaves is no
// state to resume from, unless it was held.
func (p *consistentPoints) recordPause(hasFailed bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.wasRestarting = p.isExplicit && p.hasUnchosenState
	p.wasConsistent = !p.wasRestarting && (p.requestCount > 0 || !p.isExplicit && !hasFailed)
}

func (p *consistentPoints) isConsistent() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.wasConsistent
}

// mustRestart reports whether the last pause found the job starting again.
func (p *consistentPoints) mustRestart() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.wasRestarting
}
