package server

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/submission"
)

func TestRestoredOwnerCreatesNoTaskForATransferredRequestID(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{ShardCount: 3})
	requestIDs := c.listRequestIDs(0, 2)
	// The backup has shards 0 and 1 from before the transfer of the first request ID, and shard 2 from after it.
	transferred := &ledgerpb.SubmitCommand{RequestId: requestIDs[0], HasOwner: true,
		Ownership: &ledgerpb.Ownership{ClaimedAt: c.interruptSubmission(requestIDs[0], 1).ClaimedAt, TransferCount: 1}}
	require.Value(c.executeSubmit(2, transferred))
	c.interruptSubmission(requestIDs[1], 1)
	file := c.createBackup()
	c.destroyServer("s0")
	c.restoreServers(file, nil, "s0")
	c.waitUntilShardsAreReachable()

	for index, expectedOwner := range []uint32{2, 1} {
		entry := &submission.Entry{Command: &ledgerpb.SubmitCommand{Tenant: testTenant, RequestId: requestIDs[index], Spec: transferred.Spec}}
		c.nodes["s0"].server.data.submissions.SubmitToHomes(t.Context(), []*submission.Entry{entry}, submission.IgnoreFinished)

		require.NoError(t, entry.Err)
		if owner := c.findOwner(requestIDs[index]); owner != expectedOwner {
			t.Errorf("request_id=%q is on shard %d, expected %d", requestIDs[index], owner, expectedOwner)
		}
	}
	c.requireEachTaskOnce(2)
}
