package gateway

import (
	"crypto/tls"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/kobalt-orbital/umbra/internal/base/framed"
)

// registerFramedMethod prepares Config.FramedMethod, if description has it.
func (g *Gateway) registerFramedMethod(description *grpc.ServiceDesc, implementation any) {
	for _, method := range description.Streams {
		info := &grpc.StreamServerInfo{FullMethod: "/" + description.ServiceName + "/" + method.StreamName, IsClientStream: true, IsServerStream: true}
		if info.FullMethod == g.config.FramedMethod {
			g.handleFramed = func(stream *framed.Stream) error {
				return g.config.StreamInterceptor(implementation, stream, info, method.Handler)
			}
		}
	}
}

// serveFramed serves and closes a connection of pki.FramedProtocol. Only a node may use it, because its messages are not metered.
func (g *Gateway) serveFramed(connection *tls.Conn) {
	state := connection.ConnectionState()
	if g.handleFramed == nil || len(state.PeerCertificates) == 0 {
		connection.Close()
		return
	}
	ctx := peer.NewContext(g.lifetime, &peer.Peer{Addr: connection.RemoteAddr(), AuthInfo: newTLSInfo(state)})
	framed.Serve(ctx, framed.Conn{Conn: connection}, defaultKeepalive.Time+defaultKeepalive.Timeout, g.handleFramed)
}
