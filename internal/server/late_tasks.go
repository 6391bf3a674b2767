package server

import "context"

// extendLatePointers runs submission.Router.ExtendLatePointers and UpdatePointerCutoff for each shard that this server leads.
func (s *Server) extendLatePointers(ctx context.Context) {
	for shardID := range s.listLedGroups() {
		if err := s.submissions.ExtendLatePointers(ctx, shardID); err != nil {
			s.logger.Debug("extension of pointers postponed", "shard", shardID, "error", err)
		}
		if err := s.submissions.UpdatePointerCutoff(ctx, shardID); err != nil {
			s.logger.Debug("expiry of pointers postponed", "shard", shardID, "error", err)
		}
	}
}
