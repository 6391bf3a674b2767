package driver

// Cooperating is an [Instance] whose job may choose the states from which it resumes.
type Cooperating interface {
	// IsStateConsistent reports whether the job can resume from the state that the
	// last Pause left. If not, a capture repeats the state tree of the previous one.
	IsStateConsistent() bool
	// MustRestart reports whether, as of the last Pause, the previous state tree is
	// unusable too. A capture then stores an empty one, with no work done.
	MustRestart() bool
}
