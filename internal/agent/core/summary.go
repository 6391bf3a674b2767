package core

// Summary is the state of a cell in numbers.
type Summary struct {
	IsSynchronized bool
	Reading        Reading
	Draw           Draw
	// InstanceCount counts the instances that have not exited, and ShedCount
	// those of them that get less than their profile grants.
	InstanceCount, ShedCount int
	PendingExitCount         int
	MoveCount                int
	ObjectCount              int
}

// Summarize returns the cell's present state.
func (c *Cell) Summarize() Summary {
	summary := Summary{IsSynchronized: c.isSynchronized, Reading: c.budget.reading, Draw: c.budget.draw, MoveCount: c.moveCount, ObjectCount: len(c.store.objects)}
	for _, j := range c.jobs.all {
		switch j.phase {
		case phaseStarting, phaseRunning:
			summary.InstanceCount++
		case phaseExited:
			summary.PendingExitCount++
		}
		if j.granted != j.demand {
			summary.ShedCount++
		}
	}
	return summary
}

// String returns the kind's name in lower case.
func (k OperationKind) String() string {
	return [...]string{"", "prepare", "start", "capture", "replicate", "stop", "check", "fetch", "delete", "list", "probe", "await_staging", "sync", "offer", "store_schedule"}[k]
}

// String returns the purpose's name in lower case.
func (p Purpose) String() string {
	return [...]string{"handoff", "result", "precopy", "requested", "fetch", "periodic"}[p]
}

// String returns the status's name in lower case.
func (s Status) String() string {
	return [...]string{"ok", "failed", "lost", "job_failed", "disk_at_fault"}[s]
}
