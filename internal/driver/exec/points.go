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
// only while it waits for a checkpoint.
type consistentPoints struct {
	markerPath  string
	isAutomatic bool

	mutex                sync.Mutex
	isExplicit           bool
	waitingCount         int
	wasConsistentAtPause bool
}

func loadConsistentPoints(job driver.Job) (*consistentPoints, error) {
	p := &consistentPoints{markerPath: filepath.Join(job.ResultDirectory, explicitMarkerName)}
	switch mode := job.Task.Spec.Exec.Env[jobapi.CheckpointModeVariable]; mode {
	case jobapi.AutomaticCheckpoints:
		p.isAutomatic = true
	case jobapi.ExplicitCheckpoints:
		p.isExplicit = true
	case "":
		_, err := os.Stat(p.markerPath)
		p.isExplicit = err == nil
	default:
		return nil, fmt.Errorf("%s=%.40q, expected %q or %q",
			jobapi.CheckpointModeVariable, mode, jobapi.AutomaticCheckpoints, jobapi.ExplicitCheckpoints)
	}
	return p, nil
}

// enter begins a checkpoint request. It must not be called during a pause.
func (p *consistentPoints) enter() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isExplicit && !p.isAutomatic {
		if err := os.WriteFile(p.markerPath, nil, 0o600); err != nil {
			return err
		}
		p.isExplicit = true
	}
	p.waitingCount++
	return nil
}

// leave ends a checkpoint request, before the job gets its response.
func (p *consistentPoints) leave() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.waitingCount--
}

// recordPause is called once the job has stopped. What a failed job leaves is no
// state to resume from.
func (p *consistentPoints) recordPause(hasFailed bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.wasConsistentAtPause = !hasFailed && (!p.isExplicit || p.waitingCount > 0)
}

func (p *consistentPoints) isConsistent() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.wasConsistentAtPause
}
