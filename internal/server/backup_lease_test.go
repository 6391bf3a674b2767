package server

import (
	"context"
	"strconv"
	"sync"
	"testing"

	"google.golang.org/grpc/codes"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// leaseReadHook calls afterRead between a read of the leases and its result.
type leaseReadHook struct {
	shardclient.Transport
	afterRead func()
}

func (h leaseReadHook) Query(ctx context.Context, shard uint32, query *shardpb.Query) (*shardpb.QueryResult, error) {
	result, err := h.Transport.Query(ctx, shard, query)
	if query.GetSettings() == backupLeasePrefix {
		h.afterRead()
	}
	return result, err
}

func TestMoveOfSlotsLosesItsRaceWithABackup(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 2, provision.Options{ReplicaCount: 1}), t.Context()
	c.publishCells("p0", "p1")
	c.addShard(1, []string{"s1"}, "p2", "p3")
	first, second := c.nodes["s0"].server, c.nodes["s1"].server
	backups := &backupService{directoryCache: second.directoryCache, ledgerClock: second.ledgerClock, lifetime: ctx}
	crashedLease := &ledgerpb.Setting{Key: backupLeasePrefix + "crashed", Value: strconv.AppendInt(nil, first.readLedgerTime().Add(-backupLeaseDuration).UnixMilli(), 10)}
	require.Value(first.shards.PutSettings(ctx, 0, nil, crashedLease))

	// The backup begins after the move has found no valid lease, and before it commits.
	var releaseLease func()
	mover := &directoryCache{name: first.name, logger: first.logger, credentialsDirectory: t.TempDir()}
	mover.currentView.Store(first.loadView())
	mover.shards.Transport = leaseReadHook{first.router, sync.OnceFunc(func() {
		var err error
		_, releaseLease, err = backups.acquireLease(ctx, &ledgerpb.AuditRecord{Actor: "test"})
		requireCode(t, codes.OK, err)
	})}
	requireCode(t, codes.FailedPrecondition, getError(mover.updateSlots(ctx, nil, directory.Directory.RebalanceSlots)))
	requireCode(t, codes.FailedPrecondition, getError(c.operator.Cluster.RebalanceSlots(ctx, &umbrav1.RebalanceSlotsRequest{})))

	releaseLease()
	if leases := require.Value(first.shards.ListSettings(ctx, backupLeasePrefix)); len(leases) > 0 {
		t.Errorf("leases = %v after the backup, expected none", leases)
	}
	if response := require.Value(c.operator.Cluster.RebalanceSlots(ctx, &umbrav1.RebalanceSlotsRequest{})); response.MovingSlotCount == 0 {
		t.Error("MovingSlotCount = 0 after the backup, expected a move")
	}
}
