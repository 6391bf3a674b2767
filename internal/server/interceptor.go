package server

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func (s *Server) interceptUnary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (response any, err error) {
	startedAt := time.Now()
	defer func() { s.metrics.recordCall(info.FullMethod, err, time.Since(startedAt)) }()
	origin, err := s.authorizeCall(ctx, info.FullMethod)
	if err != nil {
		return nil, err
	}
	admitted, err := s.admission.admitCall(ctx, origin)
	if err != nil {
		return nil, err
	}
	defer admitted.releaseLimits()
	// A shutdown does not wait for nodes' calls, some of which are long polls.
	if origin.node == nil {
		s.callsInFlight.Add(1)
		defer s.callsInFlight.Add(-1)
	}
	if handlerCtx := context.WithValue(ctx, callerKey{}, origin); awaitsArchive(ctx, info.FullMethod, origin.role) {
		response, err = s.handleAndAwaitArchive(handlerCtx, request, handler)
	} else {
		response, err = handler(handlerCtx, request)
	}
	if code := status.Code(err); (code == codes.Canceled || code == codes.DeadlineExceeded) && ctx.Err() == nil {
		// The caller is still waiting, so a shutdown or a timeout of the server's own ended the work.
		err = status.Errorf(codes.Unavailable, "server %s did not complete the call: %s", s.name, status.Convert(err).Message())
	}
	return response, err
}

func (s *Server) interceptStream(implementation any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) (err error) {
	defer func() { s.metrics.recordStream(info.FullMethod, err) }()
	origin, err := s.authorizeCall(stream.Context(), info.FullMethod)
	if err != nil {
		return err
	}
	admitted, err := s.admission.admitCall(stream.Context(), origin)
	if err != nil {
		return err
	}
	defer admitted.releaseLimits()
	return handler(implementation, &authorizedStream{stream, context.WithValue(stream.Context(), callerKey{}, origin), s, origin})
}

// authorizedStream passes no message once its caller's credentials have ceased to be valid.
type authorizedStream struct {
	grpc.ServerStream
	ctx    context.Context
	server *Server
	origin *caller
}

func (s *authorizedStream) Context() context.Context { return s.ctx }

func (s *authorizedStream) SendMsg(message any) error {
	if err := s.server.checkValidity(s.origin); err != nil {
		return err
	}
	return s.ServerStream.SendMsg(message)
}

func (s *authorizedStream) RecvMsg(message any) error {
	if err := s.ServerStream.RecvMsg(message); err != nil {
		return err
	}
	return s.server.checkValidity(s.origin)
}
