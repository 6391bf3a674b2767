package server

import (
	"context"
	"crypto/rand"
	"strconv"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// A backup copies the shards one after another, and all copies must belong to one slot table. So it
// holds a lease, which is a setting of shard 0 whose value is its expiry, and no move of slots begins meanwhile.
//
// A backup writes its lease and then a revision of the directory. A move reads the directory, then the
// leases, and commits only on top of the revision that it read. A move that has missed the lease therefore
// either precedes the backup's revision, or fails on it and reads the leases again.
const (
	backupLeasePrefix   = "backup/lease/"
	backupLeaseDuration = 30 * time.Second
)

var errBackupInProgress = status.Error(codes.FailedPrecondition, "slots cannot move while a backup is being created; try again when it has ended")

// acquireLease returns a directory whose slot table stays until release is called, unless the renewals fail for backupLeaseDuration.
func (s *backupService) acquireLease(ctx context.Context, audit *ledgerpb.AuditRecord) (current *directory.View, release func(), err error) {
	key := backupLeasePrefix + rand.Text()
	renewalCtx, stopRenewals := context.WithCancel(ctx)
	var renewals sync.WaitGroup
	release = func() {
		stopRenewals()
		renewals.Wait()
		s.deleteLeases(key)
	}
	if err = s.renewLease(ctx, key); err == nil {
		current, err = s.updateDirectory(ctx, audit, func(directory.Directory) error { return nil })
	}
	if err != nil {
		release()
		return nil, nil, err
	}
	renewals.Go(func() {
		for wait.Sleep(renewalCtx, backupLeaseDuration/6) {
			_ = s.renewLease(renewalCtx, key) // The next renewal is the retry.
		}
	})
	return current, release, nil
}

func (s *backupService) renewLease(ctx context.Context, key string) error {
	expiry := strconv.AppendInt(nil, s.readLedgerTime().Add(backupLeaseDuration).UnixMilli(), 10)
	return s.shards.UpdateSetting(ctx, 0, nil, key, func([]byte) ([]byte, error) { return expiry, nil })
}

// deleteLeases deletes the lease of ownKey, and those that have expired. After a failure, the next backup does.
func (s *backupService) deleteLeases(ownKey string) {
	leases, _ := s.shards.ListSettings(s.lifetime, backupLeasePrefix)
	for _, lease := range leases {
		if lease.Key == ownKey || !isLeaseValid(lease, s.readLedgerTime().UnixMilli()) {
			_, _ = s.shards.PutSettings(s.lifetime, 0, nil, &ledgerpb.Setting{Key: lease.Key, Revision: lease.Revision})
		}
	}
}

func isLeaseValid(lease *ledgerpb.Setting, now int64) bool {
	expiry, _ := strconv.ParseInt(string(lease.Value), 10, 64)
	return now < expiry
}

// checkNoBackup returns errBackupInProgress if a backup holds a lease.
func (s *directoryCache) checkNoBackup(ctx context.Context) error {
	result, err := s.shards.Query(ctx, 0, &shardpb.Query{Kind: &shardpb.Query_Settings{Settings: backupLeasePrefix}})
	for _, lease := range result.GetSettings() {
		if isLeaseValid(lease, result.Time) {
			return errBackupInProgress
		}
	}
	return err
}

// updateSlots is updateDirectory for an edit that may begin a move of slots.
func (s *directoryCache) updateSlots(ctx context.Context, audit *ledgerpb.AuditRecord, edit func(directory.Directory)) (*directory.View, error) {
	return s.updateDirectory(ctx, audit, func(edited directory.Directory) error {
		versionBefore := edited.SlotTableVersion
		edit(edited)
		if edited.SlotTableVersion == versionBefore {
			return nil
		}
		return s.checkNoBackup(ctx)
	})
}
