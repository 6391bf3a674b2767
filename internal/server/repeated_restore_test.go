package server

import (
	"os"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

func TestSecondRestoreOfABackupInvalidatesTheTokensOfTheFirst(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	file := c.createBackup()
	restoreWithoutCredentials := func() {
		c.destroyServer("s0")
		require.NoError(t, os.RemoveAll(c.nodes["s0"].config.CredentialsDirectory))
		c.restoreServers(file, nil, "s0")
	}
	restoreWithoutCredentials()
	// This is a token of the first restore, had that been an hour ago.
	first := c.nodes["s0"].server.loadView().Edit()
	clear(first.RevokedNodes)
	claims := auth.NewClaims(auth.RoleOperator, "revoked", "", time.Now().Add(-time.Hour), 0)
	token := require.Value(first.SignToken(claims))

	restoreWithoutCredentials()

	requireCode(t, codes.Unauthenticated, getError(c.operator.WithToken(token).Tokens.GetIdentity(t.Context(), &umbrav1.GetIdentityRequest{})))
	late := require.Value(file.Directory().EditForRestore(nil))
	require.WaitUntil(t, "the directory replaces that of a server which is restored later", func() bool { return c.nodes["s0"].server.loadView().Revision > late.Revision })

	late.FormatVersion = 2
	late.InvalidateTokens(time.Now())
	if late.AcceptsTokenKey(claims.KeyGeneration) && !late.PredatesRestore(claims) {
		t.Error("a restored directory of version 2 accepts a token of the previous restore")
	}
}
