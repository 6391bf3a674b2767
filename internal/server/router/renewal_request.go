package router

import (
	"sync/atomic"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/shard"
)

// maxRequestedRenewals bounds the handshakes that one request causes. A restore needs the revocations of only one agent.
const maxRequestedRenewals = 16

// renewalRequest counts the sessions that have seen one call of RequestRenewals.
type renewalRequest struct{ sessionCount atomic.Int64 }

// RequestRenewals has some of the agents in session with this server check their credentials now, and so store the present revocations.
func (r *Router) RequestRenewals() { r.renewalRequest.Store(&renewalRequest{}) }

// renewalStream passes each renewalRequest to its agent with the next response.
type renewalStream struct {
	shard.SessionStream
	router *Router
	// seenRequest is nil at first, so an agent that connects late can still take the last request.
	seenRequest *renewalRequest
}

func (s *renewalStream) Send(response *agentpb.SessionResponse) error {
	if request := s.router.renewalRequest.Load(); request != s.seenRequest {
		s.seenRequest, response.IsRenewalDue = request, request.sessionCount.Add(1) <= maxRequestedRenewals
	}
	return s.SessionStream.Send(response)
}
