package runner

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/history"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

var linkKinds = map[string]umbrav1.LinkKind{
	scenario.LinkGround: umbrav1.LinkKind_LINK_KIND_GROUND, scenario.LinkCrosslink: umbrav1.LinkKind_LINK_KIND_CROSSLINK,
}

// scheduleLinks hands the simulator every link event of a run that begins at startTime, and the servers the planned ones.
func (r *run) scheduleLinks(ctx context.Context, startTime time.Time) error {
	for _, event := range r.outline.Links {
		request := &umbrav1.InjectLinkRequest{
			Link: linkKinds[event.Kind], Platforms: event.Platforms, Down: event.IsDown, StartTime: timestamppb.New(startTime.Add(event.GetTime())),
			RoundTrip: convertSeconds(event.RoundTripSeconds), BitsPerSecond: event.BitsPerSecond, LossFraction: event.LossFraction,
			Gap: convertSeconds(event.GapSeconds), GapPeriod: convertSeconds(event.GapPeriodSeconds),
		}
		if event.ForSeconds != nil {
			request.Duration = convertSeconds(*event.ForSeconds)
		}
		if _, err := r.simulator.InjectLink(ctx, request); err != nil {
			return fmt.Errorf("inject the link event at %g s: %w", event.At, err)
		}
	}
	return r.publishLinkPlans(ctx, startTime)
}

// recordGaps adds each gap of a ground link until now to the history.
// No other condition of a link is recorded, so none excuses a violation.
func (r *run) recordGaps() error {
	model, err := r.outline.NewLinkModel()
	if err != nil {
		return err
	}
	for platformIndex := range r.outline.Fleet.Platforms {
		for _, gap := range model.ListGaps(scenario.LinkGround, platformIndex, r.GetTime()) {
			r.WriteRecord(history.Record{Fault: &history.Fault{
				Action: history.ActionGroundGap, Nodes: r.listCells(scenario.FormatPlatformName(platformIndex)), Interval: history.Interval(gap), IsDown: true,
			}})
		}
	}
	return nil
}
