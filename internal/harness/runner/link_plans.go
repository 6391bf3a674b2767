package runner

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

// maxPlannedSteps covers 250 contacts.
const maxPlannedSteps = 501

// publishLinkPlans replaces each platform's plan with its planned conditions in a run that begins at startTime, if the run emulates links.
func (r *run) publishLinkPlans(ctx context.Context, startTime time.Time) error {
	if r.outline.Fleet.GroundLink == nil && r.outline.Fleet.Crosslink == nil {
		return nil
	}
	model, err := r.outline.NewLinkModel()
	if err != nil {
		return err
	}
	for platformIndex := range r.outline.Fleet.Platforms {
		listSteps := func(kind string) (steps []*umbrav1.LinkStep) {
			for _, step := range model.ListPlannedSteps(kind, platformIndex, maxPlannedSteps) {
				steps = append(steps, &umbrav1.LinkStep{Start: timestamppb.New(startTime.Add(step.Start)), BitsPerSecond: int64(step.BitsPerSecond)})
			}
			return steps
		}
		request := &umbrav1.SetLinkPlanRequest{
			Platform: scenario.FormatPlatformName(platformIndex), GroundLink: listSteps(scenario.LinkGround), Crosslink: listSteps(scenario.LinkCrosslink),
		}
		if _, err := r.Operator.Fleet.SetLinkPlan(ctx, request); err != nil {
			return fmt.Errorf("set the link plan of %s: %w", request.Platform, err)
		}
	}
	return nil
}
