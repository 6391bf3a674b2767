package server

import (
	"crypto/ed25519"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

func TestTokenOfALaterKeyIsInvalidOnlyOnAServerThatIsCurrent(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, provision.Options{})
	server := c.nodes["s0"].server
	claims := auth.NewClaims(auth.RoleMonitor, "holder", "", time.Now(), 0)
	claims.KeyGeneration = server.loadView().TokenKeyGeneration + 1
	token := require.Value(auth.SignToken(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), claims))
	verifyToken := func() error { return getError(server.verifyBearer(t.Context(), "Bearer "+token)) }
	require.WaitUntil(t, "a server with a quorum refuses the token", func() bool { return status.Code(verifyToken()) == codes.Unauthenticated })

	c.killServer("s1")
	c.killServer("s2")

	require.WaitUntil(t, "a server without one cannot judge it", func() bool { return status.Code(verifyToken()) == codes.Unavailable })
}
