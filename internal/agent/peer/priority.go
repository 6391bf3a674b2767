package peer

import (
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
)

// RelayPriority ranks a transfer that a server relays for a client with the repairs on a cell's link.
var RelayPriority = ComputePriority(core.PurposeFetch, 0)

// ComputePriority orders transfers by purpose, and then by move attempt.
func ComputePriority(purpose core.Purpose, moveAttempt uint64) checkpoint.Priority {
	const attemptBits = 56
	return checkpoint.Priority(uint64(purpose)<<attemptBits | moveAttempt&(1<<attemptBits-1))
}
