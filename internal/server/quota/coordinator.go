package quota

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
)

// The leader of the lowest available shard coordinates the shares. Servers can disagree on which shard that is, so
// a coordinator moves only shares that all carry its ID. It first writes the ID to those that do not, which fails
// the pending writes of any other, and reads them again. One that lacks shard 0 divides only what those shares then sum to.

// getCoordinatorID returns the Quota.CoordinatorId with which this server coordinates shards. The caller holds the mutex.
func (e *Escrow) getCoordinatorID(shards []uint32) uint64 {
	if shards[0] == 0 {
		return 0
	}
	e.fallbackID = cmp.Or(e.fallbackID, rand.Uint64()|1)
	return e.fallbackID
}

func hasOtherCoordinator(accounts []Account, coordinatorID uint64) bool {
	return slices.ContainsFunc(accounts, func(account Account) bool { return account.Share.CoordinatorId != coordinatorID })
}

// takeOverShares writes this server's ID to the shares of accounts, those of shards, and leaves their amounts. own is the tenant's quota.
func (e *Escrow) takeOverShares(ctx context.Context, own *ledgerpb.Quota, shards []uint32, accounts []Account, boundSettings []*ledgerpb.Setting) error {
	// The other coordinator may have moved quota to a shard that is not available.
	delete(e.outage.budgets, own.Tenant)
	if err := e.storeUsageBounds(ctx, boundSettings, make(usageBounds, len(boundSettings))); err != nil {
		return err
	}
	coordinatorID := e.getCoordinatorID(shards)
	return shardclient.ForEachShard(uint32(len(shards)), func(index uint32) error {
		share := proto.CloneOf(accounts[index].Share)
		if share.CoordinatorId == coordinatorID {
			return nil
		}
		share.Tenant, share.Total, share.CoordinatorId = own.Tenant, cmp.Or(share.Total, own), coordinatorID
		return e.setShare(ctx, shards[index], accounts[index], share)
	})
}

// findCopiedTotal returns the tenant's own quota from the first share of accounts that has a copy of it. It is never nil.
func findCopiedTotal(tenant string, accounts []Account) *ledgerpb.Quota {
	for _, account := range accounts {
		if account.Share.Total != nil {
			return account.Share.Total
		}
	}
	return &ledgerpb.Quota{Tenant: tenant}
}

// hasDifferentCopies reports whether one of shards has another copy of the tenant's quota than own, or another default than policy.
// A shard has then missed a change, and only shard 0 knows which copy is the later one.
func (e *Escrow) hasDifferentCopies(ctx context.Context, own *ledgerpb.Quota, policy *ledgerpb.Policy, shards []uint32, accounts []Account) (bool, error) {
	for index, account := range accounts {
		copied, err := e.Shards.ReadPolicy(ctx, shards[index])
		if err != nil {
			return false, err
		}
		if !proto.Equal(cmp.Or(account.Share.Total, own), own) || !proto.Equal(planner.AddQuotaDefaults(own, copied), planner.AddQuotaDefaults(own, policy)) {
			return true, nil
		}
	}
	return false, nil
}
