// Package agentpb defines the protocol between agents and servers.
package agentpb

import "time"

const (
	// HeartbeatInterval is the longest time that the leader sends nothing in a session. The agent
	// answers when it has been idle too, and so is never idle for twice as long. A slow link adds up to one round trip.
	HeartbeatInterval = 500 * time.Millisecond
	// MaxHeartbeatInterval replaces it on a leader with thousands of sessions.
	MaxHeartbeatInterval = time.Second
)
