package convert

import (
	"fmt"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

const maxLinkSteps = 4096

// ToLinkPlan validates request.
func ToLinkPlan(request *umbrav1.SetLinkPlanRequest) (*ledgerpb.LinkPlan, error) {
	var c Checker
	c.CheckName("platform", request.Platform)
	plan := &ledgerpb.LinkPlan{
		Platform: request.Platform, GroundLink: c.convertLinkSteps("ground_link", request.GroundLink), Crosslink: c.convertLinkSteps("crosslink", request.Crosslink),
	}
	return plan, c.Err()
}

func (c *Checker) convertLinkSteps(field string, steps []*umbrav1.LinkStep) (converted []*ledgerpb.LinkStep) {
	c.CheckCount(field, len(steps), maxLinkSteps)
	for index := 0; index < len(steps) && c.err == nil; index++ {
		step, prefix := steps[index], fmt.Sprintf("%s[%d].", field, index)
		c.requireField(prefix+"start", step.Start != nil)
		if index > 0 && !step.Start.AsTime().After(steps[index-1].Start.AsTime()) {
			c.Fail(prefix+"start", "is not after the start of the previous step")
		}
		converted = append(converted, &ledgerpb.LinkStep{
			Start:         max(1, c.ConvertTimestamp(prefix+"start", step.Start)), // ToTimestamp reads 0 as unset.
			BitsPerSecond: c.CheckRange(prefix+"bits_per_second", step.BitsPerSecond, maxBackplaneBitsPerSecond),
		})
	}
	return converted
}

// ToAPILinkPlan converts the plan of platform, which may be nil.
func ToAPILinkPlan(platform string, plan *ledgerpb.LinkPlan) *umbrav1.LinkPlan {
	converted := &umbrav1.LinkPlan{Platform: platform, GroundLink: toAPILinkSteps(plan.GetGroundLink()), Crosslink: toAPILinkSteps(plan.GetCrosslink())}
	if steps := converted.GroundLink; plan.GetIsGroundLinkEstimated() {
		converted.GroundLink, converted.EstimatedGap = nil, &umbrav1.Period{Start: steps[0].Start, End: steps[1].Start}
	}
	return converted
}

func toAPILinkSteps(steps []*ledgerpb.LinkStep) (converted []*umbrav1.LinkStep) {
	for _, step := range steps {
		converted = append(converted, &umbrav1.LinkStep{Start: ToTimestamp(step.Start), BitsPerSecond: step.BitsPerSecond})
	}
	return converted
}

// toAPIGap returns nil if end is 0.
func toAPIGap(start, end int64) *umbrav1.Period {
	switch end {
	case 0:
		return nil
	case timeline.Forever:
		return &umbrav1.Period{Start: ToTimestamp(start)}
	}
	return &umbrav1.Period{Start: ToTimestamp(start), End: ToTimestamp(end)}
}

// DescribeContact returns what plan, which may be nil, adds to the reason of a task on a silent platform.
func DescribeContact(plan *ledgerpb.LinkPlan, task *ledgerpb.Task, now int64) string {
	formatTime := func(at int64) string { return time.UnixMilli(at).UTC().Format(time.RFC3339) }
	contactAt := ledger.FindNextContact(plan.GetGroundLink(), now)
	switch contactAt {
	case now:
		return ""
	case timeline.Forever:
		return "; its link plan has no further contact"
	}
	text := "; the platform is out of contact until " + formatTime(contactAt)
	if plan.IsGroundLinkEstimated {
		text += " by an estimate from its last contacts"
	}
	if resultAt := ledger.FindNextContact(plan.GroundLink, max(now, task.Decision.GetWindowEnd())); resultAt != timeline.Forever && !task.Decision.GetWindowUnlikely() {
		text += ", and the result is expected from " + formatTime(resultAt)
	}
	return text
}
