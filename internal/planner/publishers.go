package planner

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
)

// OperatorPublisher is the Telemetry.Publisher of an operator, who may overrule any publisher with a higher incarnation.
const OperatorPublisher = "operator"

// handoverDelay is for how many milliseconds a cell stays bound to a publisher whose telemetry has expired.
const handoverDelay = 10_000

// establishedTenure is after how many milliseconds of publishing a cell a publisher has replaced the former ones for good.
const establishedTenure = 3_600_000

// maxFormerPublishers bounds Telemetry.FormerPublishers, which keeps the longest tenures.
const maxFormerPublishers = 8

// bindPublication returns publication as it is ordered against the cell's
// current telemetry, which may be nil, or a refusal if the cell is bound to another publisher.
//
// A cell is bound to its first publisher. Once that one's telemetry has expired,
// any valid publication takes over, so no wrong incarnation keeps the right publisher out.
func bindPublication(now int64, current *ledgerpb.Telemetry, publication *ledgerpb.Publication) (*ledgerpb.Publication, *ledgerpb.Result) {
	next, holder := publication.Telemetry, current.GetPublisher()
	// A publication that a restore repeats may name no publisher.
	publisher, handoverCount := cmp.Or(next.Publisher, holder), current.GetHandoverCount()
	isOther := holder != "" && holder != publisher
	isOlder := cmp.Or(cmp.Compare(next.PublisherIncarnation, current.GetPublisherIncarnation()), cmp.Compare(next.Sequence, current.GetSequence())) <= 0
	mayTakeOver := current != nil && next.Publisher != "" && now-handoverDelay >= current.ValidUntil && next.ValidUntil > now
	switch {
	case isOther && next.ValidUntil > now && mayTakeBack(current, next), mayTakeOver && (isOther || isOlder):
		handoverCount++
	case isOther && holder != OperatorPublisher && publisher != OperatorPublisher:
		return nil, commit.Refuse(ledgerpb.Refusal_REFUSAL_WRONG_PUBLISHER, "cell %q is bound to %q, so %q may publish it only %d s after that one's valid_until",
			publication.Cell, holder, publisher, handoverDelay/1000)
	}
	if publisher != next.Publisher || handoverCount != next.HandoverCount {
		publication = ledger.CopyMessage(publication)
		publication.Telemetry = ledger.CopyMessage(next)
		publication.Telemetry.Publisher, publication.Telemetry.HandoverCount = publisher, handoverCount
	}
	return publication, nil
}

// mayTakeBack reports whether next is from a former publisher that has published the cell for longer
// than that of current. Between equal tenures, the lower limit decides, because that one is safe.
func mayTakeBack(current, next *ledgerpb.Telemetry) bool {
	former, tenure := findFormerPublisher(current, next.Publisher), getTenure(current)
	isCut := next.PowerLimit < current.PowerLimit || next.HeatLimit < current.HeatLimit
	return former != nil && (former.Tenure > tenure || former.Tenure == tenure && isCut)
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

// getTenure returns for how long the publisher of telemetry has published its cell. Earlier releases recorded no tenure, so theirs is 0.
func getTenure(telemetry *ledgerpb.Telemetry) int64 {
	return min(telemetry.PublishedAt-telemetry.BoundAt, establishedTenure)
}

// addTenures returns telemetry, which replaces previous, with the tenures of its publisher and the former ones. previous may be nil.
func addTenures(now int64, telemetry, previous *ledgerpb.Telemetry) *ledgerpb.Telemetry {
	publisher, holder := telemetry.Publisher, previous.GetPublisher()
	if publisher == "" || publisher == OperatorPublisher {
		return telemetry
	}
	telemetry = ledger.CopyMessage(telemetry)
	telemetry.PublishedAt = now
	formerPublishers := previous.GetFormerPublishers()
	if publisher == holder {
		// Ledger time may have been set back.
		telemetry.BoundAt = min(cmp.Or(previous.BoundAt, now), now-getTenure(previous))
	} else {
		returning := findFormerPublisher(previous, publisher)
		telemetry.BoundAt = now - returning.GetTenure()
		formerPublishers = slices.DeleteFunc(slices.Clone(formerPublishers), func(former *ledgerpb.FormerPublisher) bool { return former == returning })
		if holder != "" && holder != OperatorPublisher {
			formerPublishers = slices.Insert(formerPublishers, 0, &ledgerpb.FormerPublisher{Name: holder, Tenure: getTenure(previous)})
		}
		slices.SortStableFunc(formerPublishers, func(a, b *ledgerpb.FormerPublisher) int { return cmp.Compare(b.Tenure, a.Tenure) })
	}
	if getTenure(telemetry) < establishedTenure {
		telemetry.FormerPublishers = formerPublishers[:min(len(formerPublishers), maxFormerPublishers)]
	}
	return telemetry
}
