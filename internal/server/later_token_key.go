package server

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
)

// A token of a later key than this server has is invalid only if the server's directory is current.

var errLaterKey = status.Error(codes.Unavailable, "the token names a later key than this server has, and the server cannot read the current directory now")

func (s *Server) namesLaterKey(token string) bool {
	claims, err := auth.ReadUnverifiedClaims(token)
	return err == nil && claims.KeyGeneration > s.loadView().TokenKeyGeneration
}

// readLaterKey brings the directory up to date, or returns errLaterKey. Its caller is not authenticated, so keyLookup allows one read at a time.
func (s *Server) readLaterKey(ctx context.Context) error {
	if !s.keyLookup.TryLock() {
		return errLaterKey
	}
	defer s.keyLookup.Unlock()
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	if _, err := s.readDirectory(ctx); err != nil {
		return errLaterKey
	}
	return nil
}
