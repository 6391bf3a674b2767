package telemetry

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// OperatorPublisher is the Telemetry.Publisher of an operator, who may overrule any publisher with a higher incarnation.
const OperatorPublisher = "operator"

// HandoverDelay is for how many milliseconds a cell stays bound to a publisher whose telemetry has expired.
const HandoverDelay = 10_000

// FinalBindingDuration is after how many milliseconds as a cell's only publisher one has replaced the former ones for good.
const FinalBindingDuration = 3_600_000

// maxFormerPublishers bounds Telemetry.FormerPublishers, which keeps the latest ones.
const maxFormerPublishers = 8

// bindPublication returns publication as it is ordered against the cell's current telemetry, which may be nil.
// It returns nil if the publication is outdated, and also a refusal if the cell is bound to another publisher.
//
// A cell is bound to its first publisher. Once that one's telemetry has expired, any valid publication takes
// over, so no wrong incarnation keeps the right publisher out. A former publisher may return at any time.
func bindPublication(now int64, current *ledgerpb.Telemetry, publication *ledgerpb.Publication) (*ledgerpb.Publication, *ledgerpb.Result) {
	next, holder := publication.Telemetry, current.GetPublisher()
	// A publication that a restore repeats may name no publisher.
	publisher, handoverCount := cmp.Or(next.Publisher, holder), current.GetHandoverCount()
	isOther, isValid := holder != "" && holder != publisher, next.ValidUntil > now
	mayTakeOver := current != nil && next.Publisher != "" && now-HandoverDelay >= current.ValidUntil && isValid
	switch former := findFormerPublisher(current, publisher); {
	case former.GetCeiling().GetValidUntil() > now && !isNewer(next, former.Ceiling):
		return nil, nil
	case former != nil && isValid, mayTakeOver && (isOther || !isNewer(next, current)):
		handoverCount++
	case isOther && holder != OperatorPublisher && publisher != OperatorPublisher:
		return nil, commit.Refuse(ledgerpb.Refusal_REFUSAL_WRONG_PUBLISHER, "cell %q is bound to %q, so %q may publish it only %d s after that one's valid_until",
			publication.Cell, holder, publisher, HandoverDelay/1000)
	case !isNewer(next, current):
		return nil, nil
	}
	publication = ledger.CopyMessage(publication)
	publication.Telemetry = ledger.CopyMessage(next)
	publication.Telemetry.Publisher, publication.Telemetry.HandoverCount = publisher, handoverCount
	return publication, nil
}

type sequenced interface {
	GetPublisherIncarnation() uint64
	GetSequence() uint64
}

// isNewer compares only the incarnations and the sequences. previous may be nil.
func isNewer(next *ledgerpb.Telemetry, previous sequenced) bool {
	return cmp.Or(cmp.Compare(next.PublisherIncarnation, previous.GetPublisherIncarnation()), cmp.Compare(next.Sequence, previous.GetSequence())) > 0
}

// findFormerPublisher returns the named entry of telemetry, which may be nil, or nil.
func findFormerPublisher(telemetry *ledgerpb.Telemetry, name string) *ledgerpb.FormerPublisher {
	for _, former := range telemetry.GetFormerPublishers() {
		if former.Name == name {
			return former
		}
	}
	return nil
}

// applyFormerPublishers completes record, which has new telemetry and replaces previous, with the cell's former publishers.
//
// Publications cannot tell hardware that returns after an outage from a replaced publisher
// that was left running. So while several publishers' telemetry is valid, the strictest values hold.
func applyFormerPublishers(now int64, record, previous *ledgerpb.Cell) {
	telemetry, holder := record.Telemetry, previous.Telemetry.GetPublisher()
	if telemetry.Publisher == "" || telemetry.Publisher == OperatorPublisher {
		return
	}
	formerPublishers := previous.Telemetry.GetFormerPublishers()
	telemetry.BoundAt = now
	if holder == telemetry.Publisher {
		// Ledger time may have been set back.
		telemetry.BoundAt = min(cmp.Or(previous.Telemetry.BoundAt, now), now)
	} else if holder != "" && holder != OperatorPublisher {
		formerPublishers = append([]*ledgerpb.FormerPublisher{{Name: holder, Ceiling: computeCeiling(now, previous)}}, formerPublishers...)
	}
	for _, former := range formerPublishers {
		hasClaim := former.Ceiling.GetValidUntil() > now || now-telemetry.BoundAt < FinalBindingDuration
		if hasClaim && former.Name != telemetry.Publisher && len(telemetry.FormerPublishers) < maxFormerPublishers {
			telemetry.FormerPublishers = append(telemetry.FormerPublishers, former)
		}
	}
	isValid := func(former *ledgerpb.FormerPublisher) bool { return former.Ceiling.GetValidUntil() > now }
	if slices.ContainsFunc(telemetry.FormerPublishers, isValid) {
		telemetry.OwnCeiling = computeCeiling(now, record)
	}
	for _, former := range telemetry.FormerPublishers {
		if isValid(former) {
			applyCeiling(record, former.Ceiling)
		}
	}
}

// computeCeiling returns the strictest values that the cell's own publisher has stated for the rest of their validity.
func computeCeiling(now int64, cell *ledgerpb.Cell) *ledgerpb.PublisherCeiling {
	telemetry := cell.Telemetry
	if telemetry.OwnCeiling != nil {
		return telemetry.OwnCeiling
	}
	lowest := FindLimit(cell.Limits, now)
	for _, step := range cell.Limits {
		if step.Start > now && step.Start < telemetry.ValidUntil {
			lowest = lowest.Min(timeline.Load{Power: step.Power, Heat: step.Heat})
		}
	}
	return &ledgerpb.PublisherCeiling{
		PublisherIncarnation: telemetry.PublisherIncarnation, Sequence: telemetry.Sequence, ValidUntil: telemetry.ValidUntil,
		PowerLimit: lowest.Power, HeatLimit: lowest.Heat, SafetyPower: telemetry.SafetyPower, SafetyHeat: telemetry.SafetyHeat, Degraded: telemetry.Degraded,
	}
}

// applyCeiling makes record, whose telemetry is its own copy, at least as strict as ceiling.
func applyCeiling(record *ledgerpb.Cell, ceiling *ledgerpb.PublisherCeiling) {
	telemetry, limit := record.Telemetry, timeline.Load{Power: ceiling.PowerLimit, Heat: ceiling.HeatLimit}
	observed := ledger.GetObservation(telemetry).Min(limit)
	telemetry.PowerLimit, telemetry.HeatLimit = min(telemetry.PowerLimit, limit.Power), min(telemetry.HeatLimit, limit.Heat)
	telemetry.AssumedPower, telemetry.AssumedHeat = telemetry.PowerLimit-observed.Power, telemetry.HeatLimit-observed.Heat
	addedPower, addedHeat := max(0, ceiling.SafetyPower-telemetry.SafetyPower), max(0, ceiling.SafetyHeat-telemetry.SafetyHeat)
	telemetry.SafetyPower, telemetry.ExtraSafetyPower = telemetry.SafetyPower+addedPower, telemetry.ExtraSafetyPower+addedPower
	telemetry.SafetyHeat, telemetry.ExtraSafetyHeat = telemetry.SafetyHeat+addedHeat, telemetry.ExtraSafetyHeat+addedHeat
	telemetry.Degraded = telemetry.Degraded || ceiling.Degraded
	record.Limits = CapLimits(record.Limits, limit)
}
