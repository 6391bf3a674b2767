package lifecycle

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// Placement is a profile that fits on a cell and finishes a task by its deadline.
type Placement struct {
	Cell    *ledger.Cell
	Profile []*ledgerpb.Segment
}

// AppendGrants appends the parts of segments from now on to profile.
func AppendGrants(profile []timeline.Grant, segments []*ledgerpb.Segment, now int64) []timeline.Grant {
	for _, segment := range segments {
		if segment.End > now {
			profile = append(profile, timeline.Grant{
				Start: max(now, segment.Start), End: segment.End, Load: timeline.Load{Power: segment.Power, Heat: segment.Heat},
			})
		}
	}
	return profile
}

// ToSegments converts a profile to its stored form.
func ToSegments(profile []timeline.Grant) []*ledgerpb.Segment {
	var segments []*ledgerpb.Segment
	var storage []ledgerpb.Segment
	if len(profile) == 1 {
		// The usual profile takes one allocation, and one cache miss to read.
		block := new(struct {
			segments [1]*ledgerpb.Segment
			storage  [1]ledgerpb.Segment
		})
		segments, storage = block.segments[:], block.storage[:]
	} else if len(profile) > 1 {
		segments, storage = make([]*ledgerpb.Segment, len(profile)), make([]ledgerpb.Segment, len(profile))
	}
	for index, grant := range profile {
		segment := &storage[index]
		segment.Start = grant.Start
		segment.End = grant.End
		segment.Power = grant.Load.Power
		segment.Heat = grant.Load.Heat
		segments[index] = segment
	}
	return segments
}

// GetReservationEnd returns the end of the task's reservation or lease, or 0 if it has no segment.
func GetReservationEnd(task *ledgerpb.Task) int64 {
	if segments := ledger.GetProfile(task); len(segments) > 0 {
		return segments[len(segments)-1].End
	}
	return 0
}

// GetLoad returns the job's draw at full power.
func GetLoad(spec *ledgerpb.Spec) timeline.Load {
	return timeline.Load{Power: spec.Power, Heat: spec.Heat}
}

// GetMinLoad returns the job's draw at its least power.
func GetMinLoad(spec *ledgerpb.Spec) timeline.Load {
	demand := timeline.Demand{Load: GetLoad(spec)}
	return demand.ScaleLoad(spec.MinPower)
}

// Placer is what the managers of the data plane need of the planner, which documents the methods.
type Placer interface {
	FindPlacement(now int64, task *ledgerpb.Task, remainingWork, earliestStart int64, preferredCells []string, isExcluded func(*ledger.Cell) bool) (Placement, bool)
	Requeue(now int64, old *ledgerpb.Task, reason umbrav1.ReasonCode) *ledgerpb.Task
	DecideOrReject(now int64, task *ledgerpb.Task, reason umbrav1.ReasonCode)
	DecideOrRejectWithCause(now int64, task *ledgerpb.Task, cause Cause)
}
