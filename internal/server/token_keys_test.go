package server

import (
	"crypto/ed25519"
	"errors"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/durationpb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

func getTokenID(t *testing.T, holder *client.Client) string {
	return require.Value(holder.Tokens.GetIdentity(t.Context(), &umbrav1.GetIdentityRequest{})).Info.Id
}

func TestOnlyLongExpiredTokensLeaveTheList(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	for _, lifetime := range []time.Duration{0, time.Hour, 3 * time.Hour} {
		require.Value(c.operator.Tokens.CreateToken(ctx, &umbrav1.CreateTokenRequest{Role: umbrav1.Role_ROLE_MONITOR, Name: lifetime.String(), Lifetime: durationpb.New(lifetime)}))
	}

	requireCode(t, codes.OK, c.nodes["s0"].server.deleteExpiredTokens(ctx, time.Now().Add(2*time.Hour)))

	tokens := require.Value(c.operator.Tokens.ListTokens(ctx, &umbrav1.ListTokensRequest{})).Tokens
	if expired := time.Hour.String(); len(tokens) != 2 || tokens[0].Name == expired || tokens[1].Name == expired {
		t.Errorf("tokens = %v, expected all but %q", tokens, expired)
	}
}

func TestKeyRotationInvalidatesEarlierTokensOnlyWhenItFinishes(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 3, provision.Options{}), t.Context()
	createToken := func(request *umbrav1.CreateTokenRequest) *client.Client {
		return c.operator.WithToken(require.Value(c.operator.Tokens.CreateToken(ctx, request)).Token)
	}
	rotate := func(caller *client.Client, step umbrav1.KeyRotationStep, isForced bool) error {
		return getError(caller.Tokens.RotateTokenKey(ctx, &umbrav1.RotateTokenKeyRequest{Step: step, Force: isForced}))
	}
	const begin, finish = umbrav1.KeyRotationStep_KEY_ROTATION_STEP_BEGIN, umbrav1.KeyRotationStep_KEY_ROTATION_STEP_FINISH
	oldTenant := createToken(&umbrav1.CreateTokenRequest{Role: umbrav1.Role_ROLE_TENANT, Tenant: testTenant})
	revokedBefore := createToken(&umbrav1.CreateTokenRequest{Role: umbrav1.Role_ROLE_MONITOR})
	watch := require.Value(oldTenant.Tasks.WatchTasks(ctx, &umbrav1.WatchTasksRequest{}))
	require.Value(watch.Recv())
	leakedSeed := c.nodes["s0"].server.loadView().TokenKeySeed

	requireCode(t, codes.OK, rotate(c.operator, begin, false))
	newOperator := createToken(&umbrav1.CreateTokenRequest{Role: umbrav1.Role_ROLE_OPERATOR})
	if info := require.Value(oldTenant.Tokens.GetIdentity(ctx, &umbrav1.GetIdentityRequest{})).Info; !info.Retiring {
		t.Errorf("token = %v, expected it to be retiring", info)
	}
	requireCode(t, codes.FailedPrecondition, rotate(c.operator, finish, true))
	requireCode(t, codes.FailedPrecondition, rotate(newOperator, finish, false))
	revokedAfter := createToken(&umbrav1.CreateTokenRequest{Role: umbrav1.Role_ROLE_MONITOR})
	revokedIDs := []string{getTokenID(t, revokedBefore), getTokenID(t, revokedAfter)}
	require.Value(newOperator.Tokens.RevokeToken(ctx, &umbrav1.RevokeTokenRequest{Ids: revokedIDs}))
	requireCode(t, codes.OK, rotate(newOperator, finish, true))
	for _, revoked := range []*client.Client{revokedBefore, revokedAfter} {
		requireCode(t, codes.Unauthenticated, getError(revoked.Tokens.GetIdentity(ctx, &umbrav1.GetIdentityRequest{})))
	}
	if listed := c.nodes["s0"].server.loadView().RevokedTokens; len(listed) != 1 {
		t.Errorf("revoked tokens = %v, expected only %s, of the present key", listed, revokedIDs[1])
	}

	var err error
	for err == nil {
		_, err = watch.Recv()
	}
	requireCode(t, codes.Unauthenticated, err)
	for generation := range uint32(3) {
		claims := auth.NewClaims(auth.RoleOperator, "old key", "", time.Now(), 0)
		claims.KeyGeneration = generation
		signed := c.operator.WithToken(require.Value(auth.SignToken(ed25519.NewKeyFromSeed(leakedSeed), claims)))
		requireCode(t, codes.Unauthenticated, getError(signed.Tokens.GetIdentity(ctx, &umbrav1.GetIdentityRequest{})))
	}
	c.operator = newOperator
	c.restartEachServer()
	requireCode(t, codes.Unauthenticated, getError(oldTenant.Tokens.GetIdentity(ctx, &umbrav1.GetIdentityRequest{})))
}

func TestRevocationOfAnUnknownNameFails(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	c.joinNode(&umbrav1.CreateJoinTokenRequest{Role: umbrav1.NodeRole_NODE_ROLE_AGENT, Name: "p0", Cells: []string{"p0-c0"}}, t.TempDir())
	revokeAgent := func(name string, isForced bool) error {
		return getError(c.operator.Cluster.RevokeNode(ctx, &umbrav1.RevokeNodeRequest{Role: umbrav1.NodeRole_NODE_ROLE_AGENT, Name: name, Force: isForced}))
	}
	requireCode(t, codes.NotFound, revokeAgent("p0-c0", false))
	requireCode(t, codes.OK, errors.Join(revokeAgent("p0", false), revokeAgent("p1", true)))

	offlineID := getTokenID(t, c.tenant)
	requireCode(t, codes.NotFound, getError(c.operator.Tokens.RevokeToken(ctx, &umbrav1.RevokeTokenRequest{Id: offlineID})))
	require.Value(c.operator.Tokens.RevokeToken(ctx, &umbrav1.RevokeTokenRequest{Id: offlineID, Force: true}))
	requireCode(t, codes.Unauthenticated, getError(c.tenant.Tokens.GetIdentity(ctx, &umbrav1.GetIdentityRequest{})))
}
