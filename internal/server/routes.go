package server

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/server/submission"
)

func (s *taskService) GetRoutes(ctx context.Context, _ *umbrav1.GetRoutesRequest) (*umbrav1.GetRoutesResponse, error) {
	current := s.loadView()
	routes := &umbrav1.GetRoutesResponse{Slots: current.Slots, Tenant: getCaller(ctx).claims.Tenant}
	for shard := range current.ShardCount {
		routes.Leaders = append(routes.Leaders, current.FindServer(s.router.FindLeader(shard)).GetAddress())
	}
	return routes, nil
}

// newRoutingHint returns the trailer that lets a client avoid forwarding, or nil
// if this server leads the home shard or knows no leader of it.
func (s *taskService) newRoutingHint(home uint32) metadata.MD {
	current := s.loadView()
	switch leader := current.FindServer(s.router.FindLeader(home)); {
	case leader == nil || leader.Name == s.name:
		return nil
	case current.ShardCount == 1:
		return metadata.MD{client.LeaderTrailer: {leader.Address}}
	default:
		return metadata.MD{client.ForwardedTrailer: {leader.Address}}
	}
}

func (s *taskService) setRoutingHint(ctx context.Context, decided *submission.Entry) {
	if hint := s.newRoutingHint(decided.Home); hint != nil {
		// It fails only for a Connect call, which has no use for the hint.
		_ = grpc.SetTrailer(ctx, hint)
	}
}

func (s *clusterService) RebalanceSlots(ctx context.Context, _ *umbrav1.RebalanceSlotsRequest) (*umbrav1.RebalanceSlotsResponse, error) {
	response := &umbrav1.RebalanceSlotsResponse{}
	_, err := s.updateSlots(ctx, newOperatorAudit(ctx, ""), func(edited directory.Directory) {
		edited.RebalanceSlots()
		response.MovingSlotCount, response.DirectoryRevision = edited.CountMovingSlots(), edited.Revision
	})
	return response, err
}

func (s *directoryCache) endSlotMove(ctx context.Context, slotTableVersion uint64) error {
	_, err := s.updateDirectory(ctx, nil, func(edited directory.Directory) error {
		if edited.SlotTableVersion == slotTableVersion {
			edited.PreviousSlots = nil
		}
		return nil
	})
	return err
}
