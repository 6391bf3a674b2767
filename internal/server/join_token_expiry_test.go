package server

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/enroll/enrollpb"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/ledger"
)

func TestOnlyRecordsOfLongExpiredJoinTokensAreDeleted(t *testing.T) {
	t.Parallel()
	c, ctx, startTime := startTestCluster(t, 1, provision.Options{}), t.Context(), time.Now()
	server := c.nodes["s0"].server
	createToken := func(name string) string {
		return require.Value(c.operator.Cluster.CreateJoinToken(ctx, &umbrav1.CreateJoinTokenRequest{Role: umbrav1.NodeRole_NODE_ROLE_HARDWARE, Name: name})).Token
	}
	joinWithNewKey := func(token string) error {
		return getError(enrollpb.NewEnrollServiceClient(c.operator.WithToken(token)).Join(ctx, &enrollpb.JoinRequest{PublicKey: require.Value(pki.GenerateKey()).PublicDER}))
	}
	expectRecordCountAfterSweep := func(day time.Duration, expected int) {
		t.Helper()
		require.NoError(t, server.deleteExpiredJoinTokens(ctx, startTime.Add(day*24*time.Hour)))
		if actual := len(require.Value(server.shards.ListSettings(ctx, ledger.JoinKeyPrefix))); actual != expected {
			t.Fatalf("record count = %d after the sweep of day %d, expected %d", actual, day, expected)
		}
	}
	usedToken := createToken("first")
	requireCode(t, codes.OK, joinWithNewKey(usedToken))
	expectRecordCountAfterSweep(0, 1)
	laterToken := createToken("second")

	expectRecordCountAfterSweep(59, 2)
	expectRecordCountAfterSweep(61, 1)

	// Neither token has expired by the real clock, as after a sweep with a wrong one.
	requireCode(t, codes.FailedPrecondition, joinWithNewKey(usedToken))
	requireCode(t, codes.OK, joinWithNewKey(laterToken))
	expectRecordCountAfterSweep(122, 1)
	expectRecordCountAfterSweep(183, 0)
}
