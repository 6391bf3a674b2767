package pki

import (
	"crypto/tls"
	"fmt"
	"strings"
)

// Servers and agents negotiate these ALPN names. Each begins with the protocol version, so two nodes of
// different versions exchange no message. Raise it with any change that a node of this version would misread.
const (
	// NodeProtocol is that of gRPC calls and checkpoint transfers.
	NodeProtocol = "umbra-5"
	// RaftProtocol is that of the connections between replicas.
	RaftProtocol = NodeProtocol + "/raft"
	// FramedProtocol is that of an agent's session.
	FramedProtocol = NodeProtocol + "/framed"
)

// CheckProtocol fails if the peer of state is a server or an agent with another protocol version.
// Hardware and API clients use only the public API, so they may be of any release.
func CheckProtocol(state tls.ConnectionState) error {
	identity, isNode := GetPeerIdentity(state)
	if version, _, _ := strings.Cut(state.NegotiatedProtocol, "/"); !isNode || identity.Role == RoleHardware || version == NodeProtocol {
		return nil
	}
	return fmt.Errorf("%s does not use protocol version %s: stop every server and agent, and start them all with one release", identity, NodeProtocol)
}
