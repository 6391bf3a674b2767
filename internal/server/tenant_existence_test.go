package server

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

func TestExistenceOfATenantNeedsNoDeadShard(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{ShardCount: 2, Platforms: []string{"p0", "p1"}}), t.Context()
	isUnknown := func(tenant string) bool {
		return require.Value(c.operator.Tenants.GetTenant(ctx, &umbrav1.GetTenantRequest{Tenant: tenant, ExistenceOnly: true})).Unknown
	}
	require.Value(c.operator.Tokens.CreateToken(ctx, &umbrav1.CreateTokenRequest{Role: umbrav1.Role_ROLE_TENANT, Tenant: "known"}))
	require.WaitUntil(t, "a misspelled name is unknown", func() bool { return isUnknown("misspelled") })
	c.joinServer("s1")
	require.NoError(t, c.operator.SetReplicas(ctx, 1, []string{"s1"}))

	c.killServer("s1")

	for _, tenant := range []string{"known", "misspelled"} {
		require.WaitUntil(t, "the dead shard may know "+tenant, func() bool { return !isUnknown(tenant) })
	}
}
