package gateway

import (
	"context"
	"errors"
	"io"
	"math"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
)

// registerConnectService adapts each grpc-go handler of description to Connect.
func (g *Gateway) registerConnectService(description *grpc.ServiceDesc, implementation any) {
	prefix := "/" + description.ServiceName + "/"
	for _, method := range description.Methods {
		g.connectServer.Register(connect.Method{
			Spec: connect.Spec{Procedure: prefix + method.MethodName, StreamType: connect.StreamTypeUnary},
			Handler: func(ctx context.Context, _ connect.Spec, stream connect.ServerStream) error {
				response, err := method.Handler(implementation, newCallContext(ctx), stream.Receive, nil)
				if err != nil {
					return convertError(err)
				}
				return sendWithinBudget(ctx, stream, response)
			},
		})
	}
	for _, method := range description.Streams {
		info := &grpc.StreamServerInfo{FullMethod: prefix + method.StreamName, IsClientStream: method.ClientStreams, IsServerStream: method.ServerStreams}
		g.connectServer.Register(connect.Method{
			Spec: connect.Spec{Procedure: info.FullMethod, StreamType: selectStreamType(method)},
			Handler: func(ctx context.Context, _ connect.Spec, stream connect.ServerStream) error {
				return convertError(g.config.StreamInterceptor(implementation, &adaptedStream{newCallContext(ctx), stream}, info, method.Handler))
			},
		})
	}
}

// sendWithinBudget charges message until Send returns, which waits for the client.
func sendWithinBudget(ctx context.Context, stream connect.ServerStream, message any) error {
	charge, err := getCallMeter(ctx).chargeResponse(message, connectExpansion)
	if err != nil {
		return convertError(err)
	}
	defer charge.release()
	return stream.Send(message)
}

func (g *Gateway) mountConnectServer() {
	jsonCodec := connectproto.NewJSONCodec()
	// A misspelled field is an error that names it, not a silent default.
	jsonCodec.UnmarshalOptions.DiscardUnknown = false
	connecthttp.Mount(g.mux, g.connectServer,
		connecthttp.WithCodecs(boundedConnectCodec{jsonCodec, countJSONFields}, boundedConnectCodec{connectproto.NewBinaryCodec(), countBinaryFields}),
		connecthttp.WithReadMaxBytes(MaxRequestBytes),
		connecthttp.WithCompressMinBytes(16<<10),
	)
}

func selectStreamType(method grpc.StreamDesc) connect.StreamType {
	switch {
	case method.ClientStreams && method.ServerStreams:
		return connect.StreamTypeBidi
	case method.ClientStreams:
		return connect.StreamTypeClient
	default:
		return connect.StreamTypeServer
	}
}

// newCallContext adds the metadata and the peer that a grpc-go handler expects.
func newCallContext(ctx context.Context) context.Context {
	call, _ := connect.CallInfoForServerContext(ctx)
	if transport, _ := connecthttp.ServerInfoForContext(ctx); transport.TLS() != nil {
		ctx = peer.NewContext(ctx, &peer.Peer{AuthInfo: newTLSInfo(*transport.TLS())})
	}
	header := call.RequestHeader()
	return metadata.NewIncomingContext(ctx, metadata.MD{
		"authorization": header.Values("Authorization"), "idempotency-key": header.Values("Idempotency-Key"),
		"umbra-directory-revision": header.Values("Umbra-Directory-Revision"),
	})
}

// convertError turns a gRPC status into the Connect error with the same code.
func convertError(err error) error {
	if _, isConnect := errors.AsType[*connect.Error](err); isConnect || err == nil {
		return err
	}
	converted := status.Convert(err)
	return connect.NewError(connect.Code(converted.Code()), converted.Message())
}

// adaptedStream presents a Connect stream as a grpc.ServerStream. It carries no response metadata.
type adaptedStream struct {
	ctx    context.Context
	stream connect.ServerStream
}

func (s *adaptedStream) Context() context.Context     { return s.ctx }
func (s *adaptedStream) SetHeader(metadata.MD) error  { return nil }
func (s *adaptedStream) SendHeader(metadata.MD) error { return s.stream.SendHeaders() }
func (s *adaptedStream) SetTrailer(metadata.MD)       {}
func (s *adaptedStream) SendMsg(message any) error    { return sendWithinBudget(s.ctx, s.stream, message) }

func (s *adaptedStream) RecvMsg(message any) error {
	getCallMeter(s.ctx).addBytes(math.MinInt64)
	err := s.stream.Receive(message)
	if errors.Is(err, io.EOF) {
		// gRPC handlers compare with io.EOF directly.
		return io.EOF
	}
	return err
}
