package server

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
)

// linkPlanPageSize keeps a page of the longest plans below 2 MB.
const linkPlanPageSize = 8

func (s *fleetService) SetLinkPlan(ctx context.Context, request *umbrav1.SetLinkPlanRequest) (*umbrav1.SetLinkPlanResponse, error) {
	plan, err := convert.ToLinkPlan(request)
	if err != nil {
		return nil, err
	}
	current, err := s.readViewWithPlatform(ctx, plan.Platform)
	if err != nil {
		return nil, err
	}
	setting := ledger.NewLinkPlanSetting(plan)
	return &umbrav1.SetLinkPlanResponse{}, s.shards.UpdateSetting(ctx, current.Platforms[plan.Platform], newOperatorAudit(ctx, plan.Platform), setting.Key,
		func([]byte) ([]byte, error) { return setting.Value, nil })
}

func (s *fleetService) ListLinkPlans(ctx context.Context, request *umbrav1.ListLinkPlansRequest) (*umbrav1.ListLinkPlansResponse, error) {
	current, err := s.readViewWithPlatform(ctx, request.Platform)
	if err != nil {
		return nil, err
	}
	platforms := []string{request.Platform}
	if request.Platform == "" {
		platforms = slices.Sorted(maps.Keys(current.Platforms))
	}
	firstIndex, _ := slices.BinarySearch(platforms, request.PageToken)
	response := &umbrav1.ListLinkPlansResponse{}
	for _, platform := range platforms[firstIndex:] {
		if len(response.Plans) == linkPlanPageSize {
			response.NextPageToken = platform
			break
		}
		plan, err := readLinkPlan(ctx, s.shards, current.Platforms[platform], platform)
		if err != nil {
			return nil, err
		}
		response.Plans = append(response.Plans, convert.ToAPILinkPlan(platform, plan))
	}
	return response, nil
}

// readViewWithPlatform is readView, and fails unless platform is empty or exists.
func (s *fleetService) readViewWithPlatform(ctx context.Context, platform string) (*directory.View, error) {
	current, err := s.readView(ctx)
	if err != nil {
		return nil, err
	}
	if _, isKnown := current.Platforms[platform]; !isKnown && platform != "" {
		return nil, status.Errorf(codes.NotFound, "platform %.64q does not exist", platform)
	}
	return current, nil
}

// readLinkPlan returns nil if the platform has no plan.
func readLinkPlan(ctx context.Context, shards shardclient.Client, shard uint32, platform string) (*ledgerpb.LinkPlan, error) {
	setting, err := shards.ReadSetting(ctx, shard, ledger.GetLinkPlanKey(platform))
	return ledger.DecodeLinkPlan(setting), err
}

// findAwaitedPlatform returns the one platform whose contact the decision of task waits for, or "".
func findAwaitedPlatform(task *ledgerpb.Task) string {
	if platforms := task.GetSpec().GetPlatforms(); len(platforms) == 1 && task.Decision.GetReason() == umbrav1.ReasonCode_REASON_CODE_NO_ELIGIBLE_CELL {
		return platforms[0]
	}
	return task.GetDecision().GetSilentPlatform()
}
