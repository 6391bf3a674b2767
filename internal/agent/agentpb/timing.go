// Package agentpb defines the protocol between agents and servers.
package agentpb

import "time"

const (
	// HeartbeatInterval is the longest time that either side of a session stays silent.
	HeartbeatInterval = 500 * time.Millisecond
	// MaxMessageBytes bounds one message of a session, in each direction.
	MaxMessageBytes = 64 << 20
)
