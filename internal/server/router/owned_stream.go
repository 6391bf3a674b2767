package router

import (
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/shard"
)

// ownedStream fails once another shard owns a platform of its cells. The heartbeats bound the delay.
type ownedStream struct {
	shard.SessionStream
	shardID uint32
	// isOwnedElsewhere is Config.IsOwnedElsewhere.
	isOwnedElsewhere func(platform string, shardID uint32) bool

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

func (s *ownedStream) Send(response *agentpb.SessionResponse) error {
	s.mutex.Lock()
	platforms := s.platforms
	s.mutex.Unlock()
	for _, platform := range platforms {
		if s.isOwnedElsewhere(platform, s.shardID) {
			return status.Errorf(codes.Aborted, "platform=%q has left shard %d", platform, s.shardID)
		}
	}
	return s.SessionStream.Send(response)
}
