package server

import (
	"context"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
)

// repeatLostRemovals takes the steps of `remove-server` for each desired replica whose removal only a server that started
// late after a forced recovery has known. Revoking it at once could cost its shards their quorum.
func (s *clusterService) repeatLostRemovals(ctx context.Context) {
	for name, generation := range s.loadView().ListLostRemovals() {
		if !s.leadsFirstShard() {
			return
		}
		if err := s.repeatLostRemoval(ctx, name, generation); err != nil {
			s.logger.Debug("lost removal postponed", "removed_server", name, "error", err)
		}
	}
}

func (s *clusterService) repeatLostRemoval(ctx context.Context, name string, generation uint64) error {
	nodes, err := s.collectNodes(ctx, s.loadView().Directory)
	if err != nil {
		return err
	}
	hasJoinedAgain := nodes.enrolledRevisions[pki.Identity{Role: pki.RoleServer, Name: name}.String()] >= generation
	current, err := s.updateDirectory(ctx, nil, func(edited directory.Directory) error {
		if hasJoinedAgain || edited.FindServer(name) == nil {
			edited.CompleteLostRemoval(name)
			return nil
		}
		for _, layout := range edited.Shards {
			if index := slices.Index(layout.Replicas, name); index >= 0 {
				successors := edited.SelectReplicas(1, layout.Replicas...)
				if replicas := slices.Concat(layout.Replicas[:index], layout.Replicas[index+1:], successors); len(replicas) > 0 {
					layout.Replicas = replicas
				}
			}
		}
		return nil
	})
	if err != nil || hasJoinedAgain || current.FindServer(name) == nil {
		return err
	}
	return s.removeServer(ctx, nil, name)
}
