package router

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard"
)

// ownedStream fails once another shard owns a platform of its cells. The heartbeats bound the delay.
type ownedStream struct {
	shard.SessionStream
	shardID uint32
	// isOwnedElsewhere is Config.IsOwnedElsewhere.
	isOwnedElsewhere func(platform string, shardID uint32) bool
	// inspectInventory is Config.InspectInventory, or nil.
	inspectInventory func(ctx context.Context, shardID uint32, cell string, inventory *ledgerpb.InventoryReport) error

	mutex     sync.Mutex
	platforms []string
}

func (s *ownedStream) addPlatform(platform string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !slices.Contains(s.platforms, platform) {
		s.platforms = append(s.platforms, platform)
	}
}

func (s *ownedStream) RecvMsg(message any) error {
	if err := s.SessionStream.RecvMsg(message); err != nil || s.inspectInventory == nil {
		return err
	}
	for _, numbered := range message.(*agentpb.SessionRequest).Reports {
		if inventory := numbered.Report.GetInventory(); inventory != nil {
			if err := cmp.Or(s.inspectInventory(s.Context(), s.shardID, numbered.Report.Cell, inventory), s.checkOwnership()); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *ownedStream) Send(response *agentpb.SessionResponse) error {
	if err := s.checkOwnership(); err != nil {
		return err
	}
	return s.SessionStream.Send(response)
}

func (s *ownedStream) checkOwnership() error {
	s.mutex.Lock()
	platforms := s.platforms
	s.mutex.Unlock()
	for _, platform := range platforms {
		if s.isOwnedElsewhere(platform, s.shardID) {
			return status.Errorf(codes.Aborted, "platform=%q has left shard %d", platform, s.shardID)
		}
	}
	return nil
}
