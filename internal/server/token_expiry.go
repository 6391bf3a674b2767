package server

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
)

const (
	// expiredTokenRetention is how long an expired token stays listed. Each is a record in the memory of shard 0's replicas.
	expiredTokenRetention = 30 * 24 * time.Hour
	tokenSweepInterval    = time.Hour
)

func (s *Server) sweepTokens(ctx context.Context) {
	if !s.leadsFirstShard() {
		return
	}
	if err := s.deleteExpiredTokens(ctx, s.readLedgerTime().Add(-expiredTokenRetention)); err != nil {
		s.logger.Info("deletion of expired tokens postponed", "error", err)
	}
}

// deleteExpiredTokens deletes the records of the tokens that expired before limitTime.
func (s *Server) deleteExpiredTokens(ctx context.Context, limitTime time.Time) error {
	for _, firstCharacter := range tokenIDAlphabet {
		settings, err := s.shards.ListSettings(ctx, tokenKeyPrefix+string(firstCharacter))
		if err != nil {
			return err
		}
		var deletions []*ledgerpb.Setting
		for _, setting := range settings {
			info := &umbrav1.TokenInfo{}
			if proto.Unmarshal(setting.Value, info) == nil && info.ExpiresAt != nil && info.ExpiresAt.AsTime().Before(limitTime) {
				deletions = append(deletions, &ledgerpb.Setting{Key: setting.Key, Revision: setting.Revision})
			}
		}
		for chunk := range slices.Chunk(deletions, shardclient.MaxPageSize) {
			if _, err := s.shards.PutSettings(ctx, 0, nil, chunk...); err != nil {
				return err
			}
		}
	}
	return nil
}
