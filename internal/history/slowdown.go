package history

import (
	"math"
	"slices"
	"time"
)

// maxPadding bounds the time by which a reservation outlasts its job's work.
const maxPadding = 30 * time.Second

// checkSlowdowns checks that a job whose reservation was lowered has a new decision within GracePeriod (P1).
func (t *taskChecker) checkSlowdowns() {
	for index := 1; index < len(t.Revisions); index++ {
		previous, revision := t.Revisions[index-1], t.Revisions[index]
		if !isSilentlySlowed(previous, revision) {
			continue
		}
		due := extendPastOutages(t.run.addGroundGaps(t.run.getOutages(revision.Shard), revision.Cell), revision.Time+GracePeriod)
		answer := findFirst(t.Revisions[index+1:], func(later *Revision) bool { return !isSilentlySlowed(previous, later) })
		hasExited := slices.ContainsFunc(t.Events, func(event *JobEvent) bool {
			return event.Kind == JobExited && event.Epoch == revision.Epoch && event.Time <= due
		})
		// The decision of a stopped program waits for its cell, which may report an exit instead.
		if due < t.run.End.Time && (answer == nil || t.run.getDecisionTime(answer.Position) > due) && !hasExited && !t.run.hasFault(revision.Cell, Interval{revision.Time - GracePeriod, due}) {
			t.report(RuleSilentSlowdown, revision.Time, "revision %d lowered the reservation, and decision %d still stood %v later", revision.Revision, revision.Decision.Version, due-revision.Time)
			return
		}
	}
}

// isSilentlySlowed reports whether revision keeps the instance and the decision of previous, although it
// has less power at once, and lacks more than GracePeriod of work by the time that either reservation ends.
func isSilentlySlowed(previous, revision *Revision) bool {
	if !previous.IsStarted() || !revision.IsStarted() || revision.Epoch != previous.Epoch || revision.Decision.Version != previous.Decision.Version {
		return false
	}
	at := revision.Time
	power := findPower(previous.GetProfile(), at)
	if findPower(revision.GetProfile(), at) >= power {
		return false
	}
	rest := Interval{at, previous.GetProfile()[len(previous.GetProfile())-1].End}
	// A new profile may omit the padding of the earlier one, but not its work.
	lastPower := previous.GetProfile()[len(previous.GetProfile())-1].Power
	whole := Interval{at, math.MaxInt64}
	omitsOnlyPadding := sumWork(previous.GetProfile(), whole)-sumWork(revision.GetProfile(), whole) <= float64(max(power, lastPower))*maxPadding.Seconds()
	if count := len(revision.Reservation); omitsOnlyPadding && count > 0 && revision.Reservation[count-1].End > at {
		rest.End = min(rest.End, revision.Reservation[count-1].End)
	}
	return sumWork(previous.GetProfile(), rest)-sumWork(revision.GetProfile(), rest) > float64(power)*GracePeriod.Seconds()
}

func findPower(segments []Segment, at time.Duration) int64 {
	for _, segment := range segments {
		if segment.Start <= at && at < segment.End {
			return segment.Power
		}
	}
	return 0
}

// sumWork returns the millijoules that segments grant during an interval.
func sumWork(segments []Segment, during Interval) (work float64) {
	for _, segment := range segments {
		work += float64(segment.Power) * max(0, min(segment.End, during.End)-max(segment.Start, during.Start)).Seconds()
	}
	return work
}
