package router

import (
	"context"
	"errors"
	"io"

	"google.golang.org/grpc"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/framed"
)

// findRelayTarget returns the server to which a session would be redirected, if its agent cannot reach that server, or "".
func (s *agentService) findRelayTarget(ctx context.Context, first *agentpb.SessionRequest) string {
	config := &s.router.config
	if first.UnreachableAddress == "" || config.DelegateAgent == nil {
		return ""
	}
	if target := s.findRedirectTarget(ctx, first.Shard); target != config.Name && config.FindAddress(target) == first.UnreachableAddress {
		return target
	}
	return ""
}

// relaySession copies the messages of a session between an agent and the server target, until either ends it.
func (s *agentService) relaySession(stream agentpb.AgentService_OpenSessionServer, first *agentpb.SessionRequest, target string) error {
	connection, err := s.router.config.Dial(target)
	if err != nil {
		return err
	}
	if err := stream.Send(&agentpb.SessionResponse{IsRelayed: true}); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(s.router.config.DelegateAgent(stream.Context()))
	defer cancel()
	upstream, err := agentpb.NewAgentServiceClient(connection).OpenSession(ctx, grpc.MaxCallRecvMsgSize(framed.MaxMessageBytes))
	if err != nil {
		return err
	}
	first.UnreachableAddress = "" // A session is relayed at most once.
	go func() {
		// A failed Send shows in upstream.Recv, after the responses that preceded the failure.
		for request := first; upstream.Send(request) == nil; {
			var err error
			if request, err = stream.Recv(); err != nil {
				cancel()
				return
			}
		}
	}()
	for {
		response, err := upstream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}
