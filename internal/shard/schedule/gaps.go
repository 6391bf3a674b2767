package schedule

import (
	"github.com/tidwall/btree"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// gapTracker follows the next gap of each platform with a link plan. It takes the time from the changes that it observes.
type gapTracker struct {
	links btree.Map[string, *plannedLink]
	// Every nextGapAt holds during [refreshedAt, expiresAt).
	refreshedAt, expiresAt int64
}

type plannedLink struct {
	steps     []*ledgerpb.LinkStep
	nextGapAt int64
}

// getNextStart returns ScheduleFlags.NextGapAt.
func (t *gapTracker) getNextStart(platform string) int64 {
	if link, exists := t.links.Get(platform); exists {
		return link.nextGapAt
	}
	return 0
}

// observeChange calls notify for each platform whose next gap has another start after change.
func (t *gapTracker) observeChange(change *ledger.Change, notify func(platform string)) {
	now := change.Transaction.Time
	refreshLink := func(platform string, link *plannedLink) bool {
		start, end, hasGap := ledger.FindNextGap(link.steps, now)
		if hasGap {
			t.expiresAt = min(t.expiresAt, end)
		}
		if t.refreshedAt = now; start != link.nextGapAt {
			link.nextGapAt = start
			notify(platform)
		}
		return true
	}
	if now < t.refreshedAt || now >= t.expiresAt {
		t.refreshedAt, t.expiresAt = now, timeline.Forever
		t.links.Scan(refreshLink)
	}
	for _, setting := range change.Settings {
		if platform, isPlan := ledger.FindPlannedPlatform(setting); isPlan {
			link := &plannedLink{steps: ledger.DecodeLinkPlan(setting.New).GetGroundLink(), nextGapAt: t.getNextStart(platform)}
			t.links.Set(platform, link)
			if refreshLink(platform, link); len(link.steps) == 0 {
				t.links.Delete(platform)
			}
		}
	}
}
