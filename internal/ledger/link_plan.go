package ledger

import (
	"cmp"
	"math"
	"sort"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// LinkPlanKeyPrefix precedes a platform's name in the setting that holds its encoded ledgerpb.LinkPlan.
const LinkPlanKeyPrefix = "link-plans/"

// GetLinkPlanKey returns the key of that setting. Its final slash keeps a read by prefix from returning other plans.
func GetLinkPlanKey(platform string) string { return LinkPlanKeyPrefix + platform + "/" }

// UnplannedRate is the rate of a link that is up, and that no step of a plan limits.
const UnplannedRate = math.MaxInt64

// DefaultBackplaneRate, in bytes per second, applies to a platform whose telemetry states none.
const DefaultBackplaneRate = 10e9 / 8

// NewLinkPlanSetting returns the setting that replaces the plan of plan.Platform. A plan without steps deletes it.
func NewLinkPlanSetting(plan *ledgerpb.LinkPlan) *ledgerpb.Setting {
	setting := &ledgerpb.Setting{Key: GetLinkPlanKey(plan.Platform)}
	if len(plan.GroundLink)+len(plan.Crosslink) > 0 {
		setting.Value, _ = proto.Marshal(plan) // The name is valid UTF-8.
	}
	return setting
}

// DecodeLinkPlan returns the plan in setting, or nil if setting is nil or holds none.
func DecodeLinkPlan(setting *ledgerpb.Setting) *ledgerpb.LinkPlan {
	plan := &ledgerpb.LinkPlan{}
	if len(setting.GetValue()) == 0 || proto.Unmarshal(setting.Value, plan) != nil {
		return nil
	}
	return plan
}

// FindPlannedPlatform returns the platform whose plan the setting replaces, if it is a plan.
func FindPlannedPlatform(setting Replacement[ledgerpb.Setting]) (platform string, isPlan bool) {
	return strings.CutPrefix(strings.TrimSuffix(cmp.Or(setting.New, setting.Old).GetKey(), "/"), LinkPlanKeyPrefix)
}

func (s *State) indexLinkPlan(setting Replacement[ledgerpb.Setting]) {
	platform, isPlan := FindPlannedPlatform(setting)
	if !isPlan {
		return
	}
	if plan := DecodeLinkPlan(setting.New); plan != nil {
		s.linkPlans[platform] = plan
	} else {
		delete(s.linkPlans, platform)
	}
}

// LinkPlan returns the platform's plan, or nil.
func (s *State) LinkPlan(platform string) *ledgerpb.LinkPlan { return s.linkPlans[platform] }

// GetLinkPlan returns the plan of the cell's platform, or nil.
func (c *Cell) GetLinkPlan() *ledgerpb.LinkPlan { return c.state.linkPlans[c.Record.Platform] }

// HasLinkPlans reports whether any platform has a plan.
func (s *State) HasLinkPlans() bool { return len(s.linkPlans) > 0 }

// IsInPlannedContact reports whether the platform's ground link should be up at the given time. Without a plan it always should.
func (s *State) IsInPlannedContact(platform string, at int64) bool {
	return FindLinkRate(s.linkPlans[platform].GetGroundLink(), at) > 0
}

// GetNextGap is FindNextGap for the platform's ground link.
func (s *State) GetNextGap(platform string, now int64) (start, end int64, ok bool) {
	return FindNextGap(s.linkPlans[platform].GetGroundLink(), now)
}

// GetNextContact is FindNextContact for the platform's ground link.
func (s *State) GetNextContact(platform string, at int64) int64 {
	return FindNextContact(s.linkPlans[platform].GetGroundLink(), at)
}

// FindLinkRate returns the bits per second that steps plan at the given time, or UnplannedRate.
func FindLinkRate(steps []*ledgerpb.LinkStep, at int64) int64 {
	if index := findLinkStep(steps, at); index >= 0 {
		return steps[index].BitsPerSecond
	}
	return UnplannedRate
}

// FindNextGap returns the first gap [start, end) of steps that ends after now. During a gap, start is
// therefore at most now. end is timeline.Forever if no contact follows.
func FindNextGap(steps []*ledgerpb.LinkStep, now int64) (start, end int64, ok bool) {
	first := max(0, findLinkStep(steps, now))
	for first < len(steps) && steps[first].BitsPerSecond > 0 {
		first++
	}
	if first == len(steps) {
		return 0, 0, false
	}
	for first > 0 && steps[first-1].BitsPerSecond == 0 {
		first--
	}
	for _, step := range steps[first:] {
		if step.BitsPerSecond > 0 {
			return steps[first].Start, step.Start, true
		}
	}
	return steps[first].Start, timeline.Forever, true
}

// FindNextContact returns the first time from at on when steps plan no gap, or timeline.Forever.
func FindNextContact(steps []*ledgerpb.LinkStep, at int64) int64 {
	if FindLinkRate(steps, at) > 0 {
		return at
	}
	_, end, _ := FindNextGap(steps, at)
	return end
}

// findLinkStep returns the index of the step that holds at the given time, or -1.
func findLinkStep(steps []*ledgerpb.LinkStep, at int64) int {
	return sort.Search(len(steps), func(index int) bool { return steps[index].Start > at }) - 1
}

// SubtractContactTime returns the latest time from which steps plan duration milliseconds of contact until end.
// A gap without an end counts as contact, since it only marks the time that is not planned yet.
func SubtractContactTime(steps []*ledgerpb.LinkStep, end, duration int64) int64 {
	for len(steps) > 0 && steps[len(steps)-1].BitsPerSecond == 0 {
		steps = steps[:len(steps)-1]
	}
	for index := findLinkStep(steps, end-1); index >= 0 && duration > 0; index-- {
		if step := steps[index]; step.BitsPerSecond > 0 && end-step.Start >= duration {
			break
		} else if step.BitsPerSecond > 0 {
			duration -= end - step.Start
		}
		end = steps[index].Start
	}
	return end - duration
}
