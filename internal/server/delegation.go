package server

import (
	"context"
	"crypto/tls"
	"crypto/x509"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
)

// agentCertificateHeader holds the certificate of the agent whose session a server relays. That server has verified it.
const agentCertificateHeader = "umbra-agent-certificate-bin"

// delegateAgent implements router.Config.DelegateAgent. The peer of ctx has a certificate, since no token grants roleAgent.
func delegateAgent(ctx context.Context) context.Context {
	agent, _ := peer.FromContext(ctx)
	certificate := agent.AuthInfo.(credentials.TLSInfo).State.PeerCertificates[0]
	return metadata.AppendToOutgoingContext(ctx, agentCertificateHeader, string(certificate.Raw))
}

// resolveDelegation replaces origin, a valid caller, by the agent whose session it relays, if any.
func (s *Server) resolveDelegation(ctx context.Context, origin *caller) error {
	if origin.role != roleServer || origin.method != agentpb.AgentService_OpenSession_FullMethodName {
		return nil
	}
	headers := metadata.ValueFromIncomingContext(ctx, agentCertificateHeader)
	if len(headers) == 0 {
		return nil
	}
	certificate, err := x509.ParseCertificate([]byte(headers[0]))
	if err != nil {
		return status.Errorf(codes.InvalidArgument, "header %s: %v", agentCertificateHeader, err)
	}
	identity, _ := pki.GetPeerIdentity(tls.ConnectionState{PeerCertificates: []*x509.Certificate{certificate}})
	origin.role, origin.node, origin.relay = nodeRoles[identity.Role], &identity, origin.node
	return s.checkValidity(origin)
}
