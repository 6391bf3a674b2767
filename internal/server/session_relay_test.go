package server

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestFollowerRelaysASessionWithTheRightsOfItsAgent(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 3, provision.Options{}), t.Context()
	agent := agentpb.NewAgentServiceClient(c.newCaller("agent").connection)
	other := require.Value(c.secrets.IssueCredentials(t.TempDir(), pki.Identity{Role: pki.RoleAgent, Name: "other", Cells: []string{"p0-c1"}}))
	// Only a server's header counts.
	sessionCtx := metadata.AppendToOutgoingContext(ctx, agentCertificateHeader, string(other.Certificate().Raw))
	request := &agentpb.SessionRequest{UnreachableAddress: c.nodes["s1"].address}
	for _, cell := range []string{"p0-c0", "p0-c1"} {
		request.Registrations = append(request.Registrations, &ledgerpb.Registration{Cell: cell, Platform: "p0", Agent: &ledgerpb.Agent{}})
	}

	require.WaitUntil(t, "s0 relays the schedule of p0-c0 and the refusal of p0-c1", func() bool {
		// An election may undo the transfer, so each attempt repeats it.
		_, _ = c.operator.Cluster.TransferLeadership(ctx, &umbrav1.TransferLeadershipRequest{Server: "s1"})
		stream := require.Value(agent.OpenSession(sessionCtx))
		require.NoError(t, stream.Send(request))
		var isRelayed, hasSchedule, hasRefusal bool
		for !hasSchedule || !hasRefusal {
			response, err := stream.Recv()
			if isRelayed = isRelayed || response.GetIsRelayed(); err != nil || !isRelayed {
				return false
			}
			for _, update := range response.Updates {
				if hasSchedule = true; update.Cell != "p0-c0" {
					t.Fatalf("the agent of p0-c0 has the schedule of %s", update.Cell)
				}
			}
			for _, refusal := range response.Refusals {
				if hasRefusal = true; refusal.Cell != "p0-c1" {
					return false
				}
			}
		}
		return true
	})

	stream := require.Value(agentpb.NewAgentServiceClient(c.newCaller("hardware").connection).OpenSession(sessionCtx))
	requireCode(t, codes.PermissionDenied, getError(stream.Recv()))
}
