package server

import (
	"testing"

	"google.golang.org/grpc/codes"

	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
)

func TestJoinTokenWithoutRevisionReadmitsNoRevokedNode(t *testing.T) {
	claims := &auth.Claims{Join: &auth.Join{Identity: pki.Identity{Role: pki.RoleAgent, Name: "p0-c0"}}}
	current := directory.Directory{Directory: &directorypb.Directory{}}
	requireCode(t, codes.OK, checkJoinToken(current, claims))
	current.RevokedNodes = map[string]uint64{claims.Join.Identity.String(): 5}
	requireCode(t, codes.Unauthenticated, checkJoinToken(current, claims))
}
