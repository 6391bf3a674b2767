package world

import "time"

// Process is one run of a program on a host. Its actions wait while it is paused,
// and vanish once it has been killed.
type Process struct {
	world       *World
	isKilled    bool
	pausedUntil time.Duration
	// backlog holds, in order, the actions that became due during a pause.
	backlog []func()
	// afterAction runs after each action, to let the program dispatch its output.
	afterAction func()
}

// StartProcess returns a running process that calls afterAction after each of its actions.
func (w *World) StartProcess(afterAction func()) *Process {
	return &Process{world: w, afterAction: afterAction}
}

// IsAlive reports whether the process, which may be nil, has not been killed.
func (p *Process) IsAlive() bool { return p != nil && !p.isKilled }

// IsPaused reports whether the process is frozen.
func (p *Process) IsPaused() bool { return p.world.now < p.pausedUntil }

// Kill ends the process.
func (p *Process) Kill() { p.isKilled = true }

// Pause freezes the process for duration.
func (p *Process) Pause(duration time.Duration) {
	p.pausedUntil = max(p.pausedUntil, p.world.now+duration)
	p.world.Schedule(duration, p.runBacklog)
}

func (p *Process) runBacklog() {
	for len(p.backlog) > 0 && p.IsAlive() && !p.IsPaused() {
		action := p.backlog[0]
		p.backlog = p.backlog[1:]
		p.execute(action)
	}
}

func (p *Process) execute(action func()) {
	action()
	if p.IsAlive() {
		p.afterAction()
	}
}

// Run runs action in the process now, or when the process resumes.
func (p *Process) Run(action func()) {
	switch {
	case !p.IsAlive():
	case p.IsPaused() || len(p.backlog) > 0:
		p.backlog = append(p.backlog, action)
	default:
		p.execute(action)
	}
}

// Schedule runs action in the process after delay.
func (p *Process) Schedule(delay time.Duration, action func()) {
	p.world.Schedule(delay, func() { p.Run(action) })
}

// Repeat runs action in the process once per interval.
func (p *Process) Repeat(interval time.Duration, action func()) {
	var repeated func()
	repeated = func() {
		p.Schedule(interval, repeated)
		action()
	}
	p.Schedule(p.world.DrawDuration(0, interval), repeated)
}
