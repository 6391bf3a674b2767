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

// maxDisplacedPublishers bounds Telemetry.DisplacedPublishers, which keeps the first and the latest ones.
const maxDisplacedPublishers = 8

// bindPublication returns publication as it is ordered against the cell's
// current telemetry, which may be nil, or a refusal if the cell is bound to another publisher.
//
// A cell is bound to its first publisher. Once that one's telemetry has expired,
// any valid publication takes over, so no wrong incarnation keeps the right publisher out.
// A displaced publisher takes the cell back with any valid publication, until an earlier one or an operator has published it.
func bindPublication(now int64, current *ledgerpb.Telemetry, publication *ledgerpb.Publication) (*ledgerpb.Publication, *ledgerpb.Result) {
	next, holder := publication.Telemetry, current.GetPublisher()
	// A server names no publisher until it knows that the cluster is upgraded.
	publisher, handoverCount := cmp.Or(next.Publisher, holder), current.GetHandoverCount()
	isOther := holder != "" && holder != publisher
	isOlder := cmp.Or(cmp.Compare(next.PublisherIncarnation, current.GetPublisherIncarnation()), cmp.Compare(next.Sequence, current.GetSequence())) <= 0
	mayTakeOver := current != nil && next.Publisher != "" && now-handoverDelay >= current.ValidUntil && next.ValidUntil > now
	displaced := current.GetDisplacedPublishers()
	displacedIndex := slices.Index(displaced, publisher)
	mayTakeBack := isOther && displacedIndex >= 0 && next.ValidUntil > now
	switch {
	case mayTakeBack, mayTakeOver && (isOther || isOlder):
		handoverCount++
	case isOther && holder != OperatorPublisher && publisher != OperatorPublisher:
		return nil, commit.Refuse(ledgerpb.Refusal_REFUSAL_WRONG_PUBLISHER, "cell %q is bound to %q, so %q may publish it only %d s after that one's valid_until",
			publication.Cell, holder, publisher, handoverDelay/1000)
	}
	switch {
	case publisher == OperatorPublisher:
		displaced = nil
	case displacedIndex >= 0:
		displaced = displaced[:displacedIndex]
	case isOther && holder != OperatorPublisher:
		if displaced = append(slices.Clip(displaced), holder); len(displaced) > maxDisplacedPublishers {
			displaced = slices.Delete(displaced, 1, 2)
		}
	}
	if publisher != next.Publisher || handoverCount != next.HandoverCount || !slices.Equal(displaced, next.DisplacedPublishers) {
		publication = ledger.CopyMessage(publication)
		publication.Telemetry = ledger.CopyMessage(next)
		publication.Telemetry.Publisher, publication.Telemetry.HandoverCount, publication.Telemetry.DisplacedPublishers = publisher, handoverCount, displaced
	}
	return publication, nil
}
