package gateway

import (
	"log/slog"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
)

// newRefusalServer returns a server that fails every call with the error of pki.CheckProtocol.
// A failed handshake could not tell the peer the cause.
func newRefusalServer(logger *slog.Logger) *grpc.Server {
	warnings := &rate.Sometimes{Interval: 10 * time.Second}
	refuseCall := func(_ any, stream grpc.ServerStream) error {
		caller, _ := peer.FromContext(stream.Context())
		err := pki.CheckProtocol(caller.AuthInfo.(credentials.TLSInfo).State)
		warnings.Do(func() { logger.Warn("node refused", "error", err) })
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	return grpc.NewServer(grpc.Creds(establishedTLS{credentials.NewTLS(nil)}), grpc.UnknownServiceHandler(refuseCall),
		grpc.ConnectionTimeout(handshakeTimeout), grpc.KeepaliveParams(defaultKeepalive))
}
