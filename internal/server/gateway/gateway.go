// Package gateway serves gRPC, Connect JSON, web pages, framed streams and a raw protocol on one TLS port.
//
// The port is split by ALPN. gRPC libraries offer only "h2", and reach grpc-go,
// which takes half the CPU of a handler behind net/http. Browsers and curl also
// offer "http/1.1", and reach net/http over the best version that they offer.
// So does a client that offers only "h2" and whose first request is not gRPC.
// A service is written once, against grpc-go's generated interface, and is
// served on both with the same interceptors.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/tap"

	"github.com/kobalt-orbital/umbra/internal/base/admission"
	"github.com/kobalt-orbital/umbra/internal/base/framed"
	"github.com/kobalt-orbital/umbra/internal/base/progress"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
)

const (
	// MaxRequestBytes is the largest message from a client without a certificate.
	MaxRequestBytes = 16 << 20

	maxNodeMessageBytes = 64 << 20
	maxHeaderBytes      = 512 << 10
	maxStreamsPerClient = 16384
	windowBytes         = 4 << 20
	handshakeTimeout    = 10 * time.Second
	// nodeHandshakeTimeout lets all the agents of a platform connect at once over a slow link.
	nodeHandshakeTimeout = 30 * time.Second
	acceptRetryDelay     = 50 * time.Millisecond
)

var errRawOnly = errors.New("the gateway serves only " + pki.RaftProtocol + " at present")

var defaultKeepalive = keepalive.ServerParameters{Time: 30 * time.Second, Timeout: 10 * time.Second}

// Config configures a Gateway.
type Config struct {
	Credentials *pki.Credentials
	// The interceptors run for every call, whatever its protocol. The context
	// holds the incoming metadata and the peer. UnaryInterceptor runs before the
	// request is decoded, so its request is nil.
	UnaryInterceptor  grpc.UnaryServerInterceptor
	StreamInterceptor grpc.StreamServerInterceptor
	// CheckDecodedCall, if set, runs between the decoding of a unary request and its handler. A client decides how long after UnaryInterceptor that is.
	CheckDecodedCall func(context.Context) error
	// ServeRaw serves and closes a pki.RaftProtocol connection.
	ServeRaw func(*tls.Conn)
	// IsRawOnly, if set, reports whether every other connection is closed before its handshake.
	IsRawOnly func() bool
	// FramedMethod, if set, is the full name of the bidirectional method that nodes may also call over pki.FramedProtocol.
	FramedMethod string
	// StalledResponseAge is the age at which an unread response loses its connection, if its account needs the memory. The default is 10 s.
	StalledResponseAge time.Duration
	// NodeKeepalive, if set, replaces the keepalive of the connections that present a certificate.
	NodeKeepalive keepalive.ServerParameters
	Logger        *slog.Logger
}

// Gateway is a grpc.ServiceRegistrar. Register services and pages before Serve.
type Gateway struct {
	config Config
	// Nodes have their own gRPC server, because they may send larger messages.
	clientServer, nodeServer *grpc.Server
	// refusalServer answers the nodes of another protocol version.
	refusalServer *grpc.Server
	refusalQueue  *connectionQueue
	connectServer *connect.Server
	httpServer    *http.Server
	mux           *http.ServeMux
	// handleFramed is nil without a FramedMethod. Its streams end with lifetime.
	handleFramed func(*framed.Stream) error
	lifetime     context.Context
	endLifetime  context.CancelFunc

	clientQueue, nodeQueue, httpQueue *connectionQueue
	callPacer, handshakePacer         pacer
	connections                       connectionTable
	memory                            *admission.Pool[memoryAccount]
	responses                         unreadResponses
}

// New returns a gateway without services.
func New(config Config) *Gateway {
	g := &Gateway{config: config, connectServer: connect.NewServer(), mux: http.NewServeMux(), memory: newMemoryPool()}
	g.callPacer, g.handshakePacer = newPacer(callsPerRound), newPacer(handshakesPerRound)
	g.lifetime, g.endLifetime = context.WithCancel(context.Background())
	g.clientServer = g.newGRPCServer(MaxRequestBytes, boundedGRPCCodec{encoding.GetCodecV2(proto.Name)}, defaultKeepalive, grpc.InTapHandle(g.admitCall))
	g.nodeServer = g.newGRPCServer(maxNodeMessageBytes, encoding.GetCodecV2(proto.Name), cmp.Or(config.NodeKeepalive, defaultKeepalive),
		// TLS already buffers a whole record, and a second buffer would take 32 KiB for each agent.
		grpc.ReadBufferSize(0))
	g.refusalServer, g.refusalQueue = newRefusalServer(config.Logger), newConnectionQueue()
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	// To net/http, a replayedConn looks unencrypted.
	protocols.SetUnencryptedHTTP2(true)
	g.httpServer = &http.Server{
		Protocols:         &protocols,
		Handler:           meterRequests(http.HandlerFunc(g.admitRequest)),
		ReadHeaderTimeout: handshakeTimeout,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
	}
	g.clientQueue, g.nodeQueue, g.httpQueue = newConnectionQueue(), newConnectionQueue(), newConnectionQueue()
	return g
}

func (g *Gateway) newGRPCServer(maxMessageBytes int, codec encoding.CodecV2, keepaliveParameters keepalive.ServerParameters, options ...grpc.ServerOption) *grpc.Server {
	return grpc.NewServer(append(options,
		grpc.Creds(establishedTLS{credentials.NewTLS(nil)}),
		grpc.ForceServerCodecV2(codec),
		grpc.StreamInterceptor(g.config.StreamInterceptor),
		grpc.MaxRecvMsgSize(maxMessageBytes),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.MaxConcurrentStreams(maxStreamsPerClient),
		grpc.InitialWindowSize(windowBytes),
		grpc.InitialConnWindowSize(4*windowBytes),
		// A reused goroutine has already grown its stack.
		grpc.NumStreamWorkers(uint32(32*runtime.GOMAXPROCS(0))),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.KeepaliveParams(keepaliveParameters),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)...)
}

// admitCall runs on the goroutine that reads the connection, so its wait holds the client back.
func (g *Gateway) admitCall(ctx context.Context, _ *tap.Info) (context.Context, error) {
	g.callPacer.waitForTurn(nil)
	return attachMeter(ctx), nil
}

func (g *Gateway) admitRequest(response http.ResponseWriter, request *http.Request) {
	if g.callPacer.waitForTurn(request.Context().Done()) {
		g.mux.ServeHTTP(response, request)
	}
}

// RegisterService serves implementation as gRPC and as Connect.
func (g *Gateway) RegisterService(description *grpc.ServiceDesc, implementation any) {
	if g.config.CheckDecodedCall != nil {
		description = checkAfterDecoding(*description, g.config.CheckDecodedCall)
	}
	description = interceptBeforeDecoding(*description, g.config.UnaryInterceptor)
	g.clientServer.RegisterService(decodeIntoTargets(*description), implementation)
	g.nodeServer.RegisterService(description, implementation)
	g.registerConnectService(description, implementation)
	g.registerFramedMethod(description, implementation)
}

// GetServiceInfo lists the registered services, as gRPC reflection needs.
func (g *Gateway) GetServiceInfo() map[string]grpc.ServiceInfo {
	return g.clientServer.GetServiceInfo()
}

// Handle serves a page, as http.ServeMux.Handle does. No interceptor guards it.
func (g *Gateway) Handle(pattern string, handler http.Handler) { g.mux.Handle(pattern, handler) }

// Serve accepts TCP connections until listener is closed.
func (g *Gateway) Serve(listener net.Listener) {
	g.mountConnectServer()
	// A queue's only error is that Drain or Close has closed it.
	go func() { _ = g.clientServer.Serve(g.clientQueue) }()
	go func() { _ = g.nodeServer.Serve(g.nodeQueue) }()
	go func() { _ = g.refusalServer.Serve(g.refusalQueue) }()
	go func() { _ = g.httpServer.Serve(g.httpQueue) }()
	for {
		connection, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			g.config.Logger.Warn("accept failed", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		tracked := &trackedConn{orderedConn: orderedConn{Conn: connection}, gateway: g}
		for _, displaced := range g.connections.add(tracked, computeConnectionLimit()) {
			displaced.Close()
		}
		go g.dispatchConnection(tracked)
	}
}

// Drain tells API clients to take new calls elsewhere. Calls in progress continue, and so do nodes' calls.
func (g *Gateway) Drain() {
	go g.clientServer.GracefulStop()
	go func() { _ = g.httpServer.Shutdown(context.Background()) }()
}

// Close closes every connection but those of pki.RaftProtocol.
func (g *Gateway) Close() {
	g.endLifetime()
	g.clientServer.Stop()
	g.nodeServer.Stop()
	g.refusalServer.Stop()
	g.httpServer.Close()
}

func (g *Gateway) dispatchConnection(tcpConnection *trackedConn) {
	var offersHTTP1 atomic.Bool
	watchdog, ctx, cancel := progress.StartWatchdog(context.Background(), handshakeTimeout)
	connection := tls.Server(tcpConnection, g.admitHandshake(g.config.Credentials.NewPublicServerConfig(func(offered []string) string {
		offersHTTP1.Store(slices.Contains(offered, "http/1.1"))
		protocol := selectProtocol(offered)
		if protocol == pki.FramedProtocol || protocol == pki.NodeProtocol {
			watchdog.SetTimeout(nodeHandshakeTimeout)
		}
		return protocol
	})))
	err := connection.HandshakeContext(ctx)
	cancel()
	if err != nil {
		g.config.Logger.Debug("TLS handshake failed", "peer", tcpConnection.RemoteAddr(), "error", err)
		tcpConnection.Close()
		return
	}
	state := connection.ConnectionState()
	if len(state.PeerCertificates) > 0 {
		g.connections.remove(tcpConnection)
		tcpConnection.watchPeer(state)
	}
	if identity, _ := pki.GetPeerIdentity(state); identity.Role == pki.RoleServer && state.NegotiatedProtocol == pki.RaftProtocol {
		tcpConnection.duplicateInto(rawDescriptors)
	} else if identity.Role != pki.RoleAgent {
		tcpConnection.duplicateInto(clientDescriptors)
	}
	switch {
	case state.NegotiatedProtocol == pki.RaftProtocol:
		g.config.ServeRaw(connection)
	case state.NegotiatedProtocol == pki.FramedProtocol:
		g.serveFramed(connection)
	case state.NegotiatedProtocol != "h2" && state.NegotiatedProtocol != pki.NodeProtocol || offersHTTP1.Load():
		g.httpQueue.push(connection)
	case g.config.Credentials.Identity().Role != pki.RoleHardware && pki.CheckProtocol(state) != nil: // Hardware serves only the public API.
		g.refusalQueue.push(connection)
	case len(state.PeerCertificates) > 0:
		g.nodeQueue.push(connection)
	default:
		if replayed, isPlainHTTP := sniffProtocol(connection); isPlainHTTP {
			g.httpQueue.push(replayed)
		} else {
			g.clientQueue.push(replayed)
		}
	}
}

// admitHandshake makes config wait for a turn before its cryptography, or refuse the connection. The log's connections always pass.
func (g *Gateway) admitHandshake(config *tls.Config) *tls.Config {
	getConfig := config.GetConfigForClient
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedProtos, pki.RaftProtocol) {
			return getConfig(hello)
		}
		if g.config.IsRawOnly != nil && g.config.IsRawOnly() {
			// A client retries after a closed connection, but may not after a TLS alert.
			return nil, errors.Join(errRawOnly, hello.Conn.Close())
		}
		ctx, cancel := context.WithTimeout(hello.Context(), maxHandshakeWait)
		defer cancel()
		if !g.handshakePacer.waitForTurn(ctx.Done()) {
			return nil, ctx.Err()
		}
		return getConfig(hello)
	}
	return config
}

func selectProtocol(offered []string) string {
	for _, protocol := range []string{pki.RaftProtocol, pki.FramedProtocol, pki.NodeProtocol, "h2"} {
		if slices.Contains(offered, protocol) {
			return protocol
		}
	}
	return "http/1.1"
}

// establishedTLS gives grpc-go the state of a handshake that is already complete.
type establishedTLS struct {
	credentials.TransportCredentials
}

func (establishedTLS) ServerHandshake(connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured := connection
	if replayed, isClient := connection.(*replayedConn); isClient {
		connection, secured = newMeteredConn(replayed), replayed.Conn
	}
	return connection, newTLSInfo(secured.(*tls.Conn).ConnectionState()), nil
}

func newTLSInfo(state tls.ConnectionState) credentials.TLSInfo {
	return credentials.TLSInfo{State: state, CommonAuthInfo: credentials.CommonAuthInfo{SecurityLevel: credentials.PrivacyAndIntegrity}}
}

// connectionQueue is a net.Listener that accepts the connections pushed to it.
type connectionQueue struct {
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func newConnectionQueue() *connectionQueue {
	return &connectionQueue{connections: make(chan net.Conn), closed: make(chan struct{})}
}

func (q *connectionQueue) push(connection net.Conn) {
	select {
	case q.connections <- connection:
	case <-q.closed:
		connection.Close()
	}
}

func (q *connectionQueue) Accept() (net.Conn, error) {
	select {
	case connection := <-q.connections:
		return connection, nil
	case <-q.closed:
		return nil, net.ErrClosed
	}
}

func (q *connectionQueue) Close() error {
	q.closeOnce.Do(func() { close(q.closed) })
	return nil
}

func (q *connectionQueue) Addr() net.Addr { return &net.TCPAddr{} }
