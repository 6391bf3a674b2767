package server

import (
	"fmt"
	"sync"
	"testing"

	"google.golang.org/grpc/codes"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

func TestAgentAddsABoundedNumberOfPlatforms(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	agent := agentpb.NewAgentServiceClient(c.newCaller("agent").connection)
	locatePlatform := func(platform string) error {
		return getError(agent.LocatePlatforms(ctx, &agentpb.LocatePlatformsRequest{Platforms: []string{platform}}))
	}
	require.NoError(t, locatePlatform("mistyped"))

	var calls sync.WaitGroup
	for index := range 3 * sparePlatformCount {
		calls.Go(func() { _ = locatePlatform(fmt.Sprint("p", index)) }) // The directory shows the results.
	}
	calls.Wait()

	if count := len(c.nodes["s0"].server.loadView().Platforms); count != 1+sparePlatformCount {
		t.Fatalf("the agent of one cell has added %d platforms, expected %d", count, 1+sparePlatformCount)
	}
	requireError(t, codes.FailedPrecondition, "add-platform", locatePlatform("added"))
	require.Value(c.operator.Cluster.AddPlatform(ctx, &umbrav1.AddPlatformRequest{Platform: "added"}))
	require.NoError(t, locatePlatform("added"))
	require.Value(c.operator.Cluster.RetirePlatform(ctx, &umbrav1.RetirePlatformRequest{Platform: "mistyped"}))
	require.NoError(t, locatePlatform("corrected"))
}
