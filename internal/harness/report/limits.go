package report

import (
	"cmp"
	"slices"
	"time"

	"github.com/kobalt-orbital/umbra/internal/history"
)

const (
	// minStepPercent separates a step from the short steps that stand for a ramp.
	minStepPercent = 10
	// The draw after an opening is sampled fillSampleCount times, every fillInterval.
	fillInterval    = 20 * time.Millisecond
	fillSampleCount = 1500
	filledShare     = 0.9
)

// LimitStep describes the reaction to an abrupt change of limits. A time is null if it never came.
type LimitStep struct {
	At    float64 `json:"at"`
	IsCut bool    `json:"is_cut"`
	Cells int     `json:"cells"`
	// CommitMilliseconds is the time until a watcher had the new limit of the last cell. It is 0 for a forecast step.
	CommitMilliseconds *float64 `json:"commit_ms"`
	// AcknowledgedMilliseconds is the time until the publisher knew that the last of those limits had committed.
	AcknowledgedMilliseconds *float64 `json:"acknowledged_ms,omitempty"`
	// MeterMilliseconds is, for a cut, the time until the last cell's draw and heat were within its new limit.
	MeterMilliseconds *float64 `json:"meter_ms,omitempty"`
	// FillSeconds is, for an opening, the time until 90% of the added power or heat budget was drawn.
	FillSeconds *float64 `json:"fill_seconds,omitempty"`

	commitDelay, meterDelay time.Duration
	cellNames               []string
	// addedBudget and addedLoads sum over the cells what the step added, and how much more they drew at each sample.
	addedBudget history.Load
	addedLoads  []history.Load
}

type limitStepKey struct {
	at    time.Duration
	isCut bool
}

func (b *builder) observeLimits(cell *history.Cell) {
	var excessStart, excessEnd time.Duration
	for excess := range cell.Metered.FindExcesses(cell.TrueLimit, history.Interval{End: b.run.End.Time}) {
		if excess.Start != excessEnd {
			excessStart = excess.Start
		}
		excessEnd = excess.End
		b.report.MaxMeteredExcessSeconds = max(b.report.MaxMeteredExcessSeconds, round((excessEnd - excessStart).Seconds()))
	}
	for index := 1; index < len(cell.ScenarioLimit); index++ {
		before, step := cell.ScenarioLimit[index-1].Load, cell.ScenarioLimit[index]
		isCut, isOpening := isMuchLarger(before, step.Load), isMuchLarger(step.Load, before)
		if step.Start <= 0 || !isCut && !isOpening {
			continue
		}
		key := limitStepKey{step.Start, isCut}
		if b.limitSteps[key] == nil {
			b.limitSteps[key] = &LimitStep{At: step.Start.Seconds(), IsCut: isCut}
		}
		b.limitSteps[key].observeCell(cell, before, step, b.run.Safety)
	}
}

func isMuchLarger(larger, smaller history.Load) bool {
	return 100*(larger.Power-smaller.Power) > minStepPercent*larger.Power || 100*(larger.Heat-smaller.Heat) > minStepPercent*larger.Heat
}

func (s *LimitStep) observeCell(cell *history.Cell, before history.Load, step history.Step, safety history.Load) {
	s.Cells++
	s.cellNames = append(s.cellNames, cell.Name)
	s.commitDelay = max(s.commitDelay, findCommitTime(cell, step, func(limit history.Load) bool {
		if s.IsCut {
			return !limit.Exceeds(step.Load)
		}
		return limit.Exceeds(before)
	})-step.Start)
	if s.IsCut {
		withinTime := step.Start
		for excess := range cell.Metered.FindExcesses(history.Curve{step}, history.Interval{Start: step.Start, End: history.Never}) {
			if excess.Start > withinTime {
				break
			}
			withinTime = excess.End
		}
		s.meterDelay = max(s.meterDelay, withinTime-step.Start)
		return
	}
	s.addedBudget = s.addedBudget.Add(step.SubtractSafety(safety), 1).Add(before.SubtractSafety(safety), -1)
	s.addedLoads = growSlice(s.addedLoads, fillSampleCount-1)
	initialLoad := cell.Metered.GetLoad(step.Start - 1).SubtractSafety(safety)
	for index := range s.addedLoads {
		load := cell.Metered.GetLoad(step.Start + time.Duration(index)*fillInterval).SubtractSafety(safety)
		s.addedLoads[index] = s.addedLoads[index].Add(load, 1).Add(initialLoad, -1)
	}
}

// findCommitTime returns the first time from the step on at which the watched limit of the cell reflects it.
func findCommitTime(cell *history.Cell, step history.Step, isReflected func(history.Load) bool) time.Duration {
	for index, version := range cell.Versions {
		at := max(step.Start, version.Received)
		isReplaced := index+1 < len(cell.Versions) && cell.Versions[index+1].Received <= step.Start
		if !isReplaced && isReflected(version.Limits.GetLoad(at)) {
			return at
		}
	}
	return history.Never
}

// findAcknowledgementDelay returns the time from start until every publication
// that was pending within [start, end] was acknowledged, or history.Never if none was.
// It ignores those that waited in a gap of other cells than cellNames.
func (b *builder) findAcknowledgementDelay(start, end time.Duration, cellNames []string) time.Duration {
	var delay time.Duration
	for _, publication := range b.run.Publications {
		isUnrelatedGap := func(fault history.Fault) bool {
			return fault.Action == history.ActionGroundGap && fault.Overlaps(history.Interval{Start: publication.Sent, End: publication.Committed}) &&
				slices.Contains(fault.Nodes, publication.FirstCell) && !slices.ContainsFunc(fault.Nodes, func(name string) bool { return slices.Contains(cellNames, name) })
		}
		if publication.Sent <= end && publication.Committed-start > delay && !slices.ContainsFunc(b.run.Faults, isUnrelatedGap) {
			delay = publication.Committed - start
		}
	}
	return cmp.Or(delay, history.Never)
}

func (b *builder) summarizeLimitSteps() []*LimitStep {
	convertDelay := func(delay time.Duration) *float64 {
		if delay > history.Never/2 {
			return nil
		}
		return new(toMilliseconds(delay))
	}
	steps := []*LimitStep{}
	for key, step := range b.limitSteps {
		steps, step.CommitMilliseconds = append(steps, step), convertDelay(step.commitDelay)
		if step.CommitMilliseconds != nil && step.commitDelay > 0 {
			step.AcknowledgedMilliseconds = convertDelay(b.findAcknowledgementDelay(key.at, key.at+step.commitDelay, step.cellNames))
		}
		if step.IsCut {
			step.MeterMilliseconds = convertDelay(step.meterDelay)
		}
		isFilled := func(load, budget int64) bool { return budget > 0 && float64(load) >= filledShare*float64(budget) }
		if index := slices.IndexFunc(step.addedLoads, func(load history.Load) bool {
			return isFilled(load.Power, step.addedBudget.Power) || isFilled(load.Heat, step.addedBudget.Heat)
		}); index >= 0 {
			step.FillSeconds = new((time.Duration(index) * fillInterval).Seconds())
		}
	}
	slices.SortFunc(steps, func(a, b *LimitStep) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Cells, b.Cells)) })
	return steps
}
