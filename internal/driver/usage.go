package driver

import "time"

// Usage is what one instance has used of its host.
type Usage struct {
	// Age is the time from the start of the instance to this measurement.
	Age time.Duration
	// CPUTime is the user and system time of all of the job's processes, those that have exited included.
	CPUTime time.Duration
	// PeakMemoryBytes is the highest sample of the memory that the task's memory_bytes bounds.
	PeakMemoryBytes int64
}

// Metered is an [Instance] whose draw depends on what its job does. Its methods
// do not block, and may be called concurrently with any other.
type Metered interface {
	// SetCoreLimit bounds the job's CPU time to coreCount seconds in a second,
	// averaged over a few seconds. There is no bound before the first call.
	SetCoreLimit(coreCount float64)
	// GetUsage returns the last measurement, and whether the job's processes are gone.
	GetUsage() (usage Usage, hasEnded bool)
}
