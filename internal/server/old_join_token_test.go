package server

import (
	"testing"

	"google.golang.org/grpc/codes"

	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
)

func TestJoinTokenWithoutRevisionReadmitsOnlyDuringAnUpgrade(t *testing.T) {
	claims := &auth.Claims{Join: &auth.Join{Identity: pki.Identity{Role: pki.RoleAgent, Name: "p0-c0"}}}
	for formatVersion, expected := range map[uint32]codes.Code{1: codes.OK, 2: codes.OK, 3: codes.Unauthenticated} {
		current := directory.Directory{Directory: &directorypb.Directory{FormatVersion: formatVersion}}
		requireCode(t, codes.OK, checkJoinToken(current, claims, false))
		current.RevokedNodes = map[string]uint64{claims.Join.Identity.String(): 5}
		requireCode(t, expected, checkJoinToken(current, claims, false))
	}
}
