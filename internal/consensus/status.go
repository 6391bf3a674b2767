package consensus

// Standing is a replica's progress through the restart rule (see recovery.go).
type Standing uint8

const (
	// StandingUnknown means that the replica has not answered recently.
	StandingUnknown Standing = iota
	// StandingProbing means that the replica has restarted and is asking its
	// peers for the highest term. It takes no part in Raft.
	StandingProbing
	// StandingCatchingUp means that the replica accepts entries, but that its log
	// may lack some that it acknowledged before the restart.
	StandingCatchingUp
	// StandingActive means that the replica counts toward an ordinary majority.
	StandingActive
)

// String returns the standing in lower case.
func (s Standing) String() string {
	switch s {
	case StandingProbing:
		return "probing"
	case StandingCatchingUp:
		return "catching up"
	case StandingActive:
		return "active"
	default:
		return "unreachable"
	}
}

// Status is one replica's view of its group.
type Status struct {
	Term uint64
	// Leader is empty if no leader is known.
	Leader string
	// Ready reports whether this replica is the leader and accepts proposals.
	Ready    bool
	Standing Standing
	// Removed reports whether the newest known membership excludes this replica.
	Removed      bool
	FirstIndex   uint64
	CommitIndex  uint64
	LastIndex    uint64
	DurableIndex uint64
	// Members is sorted by name. It is empty until an empty replica hears from a peer.
	Members []MemberStatus
}

// MemberStatus is what a member last reported about itself.
type MemberStatus struct {
	Name         string
	Learner      bool
	Standing     Standing
	LastIndex    uint64
	ClockTrusted bool
	DiskHealthy  bool
}
