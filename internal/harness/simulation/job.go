package simulation

import (
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// programInterval is the granularity at which exec jobs make progress.
const programInterval = 250 * time.Millisecond

// job is a driver instance. Its outputs are random, and each names the digest of the
// one before it, so that two instances of a task never produce the same history.
type job struct {
	task *ledgerpb.Task
	jobState
	// resumePoint is the state of the last version other than a pre-copy, and stagedOutputs lists the outputs since then.
	resumePoint   jobState
	stagedOutputs []*umbrav1.Output
	// resumeWork is the work that resumePoint covers.
	resumeWork int64
	share      float64
	powerCap   int64
	// advancedAt is the time up to which rewrittenShare and poweredGraceTime are counted.
	advancedAt time.Duration
	// suspendedAt is when share last became 0.
	suspendedAt time.Duration
	// handoff is the last version that was captured for a handoff, or nil.
	handoff *ledgerpb.Content
	// hasRun is set if the job has had power since its last capture.
	hasRun      bool
	hasExited   bool
	isSignalled bool
	// poweredGraceTime is for how long the program has run since its stop signal. runTimeAtResponse is its runTime at its next checkpoint request, or 0.
	poweredGraceTime, runTimeAtResponse time.Duration
	// An exec job waits while it has a requestID. requestedDigest is its last output before the request.
	requestID       uint64
	requestedDigest string
}

// jobState is what a checkpoint saves.
type jobState struct {
	lastDigest string
	runTime    time.Duration
	// rewrittenShare is how many times over the job has rewritten its state.
	rewrittenShare float64
}

// isStateConsistent reports whether the job can resume from its present state. A program in explicit mode can do so only during a call.
func (j *job) isStateConsistent() bool {
	return j.requestID != 0 || j.task.Spec.CheckpointMode != umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT
}

// hasIgnoredSignal reports whether the program has run for its whole grace period. It must not have responded.
func (j *job) hasIgnoredSignal() bool {
	return j.isSignalled && j.poweredGraceTime+programInterval >= time.Duration(j.task.Spec.StopGracePeriod)*time.Millisecond
}

// advanceTo counts the job's grace period until now, and has it rewrite its state as fast as it declared.
func (j *job) advanceTo(now time.Duration) {
	if j.isSignalled && j.share > 0 && j.requestID == 0 {
		j.poweredGraceTime += now - j.advancedAt
	}
	work := j.share * float64(j.task.Spec.Power*(now-j.advancedAt).Milliseconds())
	j.rewrittenShare, j.advancedAt = j.rewrittenShare+driver.ComputeDirtyShare(j.task, int64(work)), now
}

// runPrograms advances the exec jobs. A program may finish early or overrun, fail, and ask for checkpoints.
func (a *agent) runPrograms() {
	w := a.fleet
	for _, job := range listByKey(a.jobs) {
		task := job.task
		if task.Spec.Exec == nil || job.share == 0 || job.hasExited || job.requestID != 0 {
			continue
		}
		job.advanceTo(w.Now())
		job.runTime += time.Duration(job.share * float64(programInterval))
		a.meterProgram(job)
		neededPercent := [...]int64{50, 90, 130, 300}[task.Id%4]
		switch isFailing := w.drawProgramEvent(2); {
		case isFailing:
			a.endProgram(job, chooseFailure(task))
		case job.runTime.Milliseconds() >= task.Spec.Duration*neededPercent/100:
			a.endProgram(job, driver.Exit{})
		case !job.isSignalled && w.drawProgramEvent(w.localPointPercent):
			w.counters["local points requested"]++
			job.requestID, job.requestedDigest = a.core.RequestLocalPoint(task.Id, task.Epoch), ""
		case w.drawProgramEvent(w.checkpointPercent) || job.isSignalled && w.DrawPercent(30):
			job.requestID, job.requestedDigest = a.core.RequestCheckpoint(task.Id, task.Epoch), job.lastDigest
			if job.isSignalled && job.runTimeAtResponse == 0 {
				job.runTimeAtResponse = job.runTime
			}
		}
	}
}

func (w *fleetWorkload) drawProgramEvent(percent int) bool {
	return w.Random.IntN(100*w.programEventDivisor) < percent
}

// endProgram reports the end of a program at once, and its exit after the time that a sandbox takes to close.
func (a *agent) endProgram(job *job, exit driver.Exit) {
	job.hasExited = true
	a.core.NotifyEnd(a.getTime(), job.task.Id, job.task.Epoch)
	a.Schedule(a.fleet.DrawDuration(0, programInterval), func() { a.core.NotifyExit(a.getTime(), job.task.Id, job.task.Epoch, exit) })
}

// SetPowerShare implements core.Effects.
func (a *agent) SetPowerShare(taskID uint64, share float64) {
	if job := a.jobs[taskID]; job != nil {
		job.advanceTo(a.fleet.Now())
		if job.share > 0 && share == 0 {
			job.suspendedAt = a.fleet.Now()
		}
		job.hasRun, job.share = job.hasRun || job.share > 0, share
	}
}

// SendStopSignal implements core.Effects.
func (a *agent) SendStopSignal(taskID uint64) {
	job := a.jobs[taskID]
	if job.isSignalled {
		a.fleet.Failf("task %d got a second stop signal under epoch=%d", taskID, job.task.Epoch)
	}
	job.advanceTo(a.fleet.Now())
	job.isSignalled = true
	a.fleet.counters["stop signals"]++
}

// AcknowledgeRequests implements core.Effects.
func (a *agent) AcknowledgeRequests(taskID, requestID uint64) {
	job := a.jobs[taskID]
	if job.requestID == 0 || requestID < job.requestID {
		return
	}
	job.advanceTo(a.fleet.Now())
	job.requestID = 0
	a.fleet.counters["checkpoint requests answered"]++
	if job.requestedDigest != "" && !a.cell.shard.committedDigests[job.requestedDigest] {
		a.fleet.Failf("P3: task %d was told that its checkpoint is acknowledged, but output %s is not committed", taskID, job.requestedDigest)
	}
}
