package telemetry

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestCellIsBoundToItsPublisherUntilItsTelemetryExpires(t *testing.T) {
	const validUntil, abandonedAt = 100_000, 100_000 + HandoverDelay
	for name, c := range map[string]struct {
		now               int64
		holder, publisher string
		incarnation       uint64
		isExpired         bool
		expected          string
	}{
		"restart of the holder":        {now: 0, holder: "a", publisher: "a", incarnation: 6, expected: "applied"},
		"earlier incarnation":          {now: 0, holder: "a", publisher: "a", incarnation: 4, expected: "dropped"},
		"other publisher":              {now: abandonedAt - 1, holder: "a", publisher: "b", incarnation: 6, expected: "refused"},
		"unbound cell":                 {now: 0, publisher: "b", incarnation: 6, expected: "applied"},
		"operator":                     {now: 0, holder: "a", publisher: OperatorPublisher, incarnation: 6, expected: "applied"},
		"overruled by an operator":     {now: 0, holder: OperatorPublisher, publisher: "a", incarnation: 4, expected: "dropped"},
		"handover":                     {now: abandonedAt, holder: "b", publisher: "a", incarnation: 4, expected: "applied"},
		"after a wrong incarnation":    {now: abandonedAt, holder: "a", publisher: "a", incarnation: 4, expected: "applied"},
		"restarted sequence":           {now: abandonedAt, holder: "a", publisher: "a", incarnation: 5, expected: "applied"},
		"delayed and expired":          {now: abandonedAt, holder: "a", publisher: "a", incarnation: 4, isExpired: true, expected: "dropped"},
		"before the cluster's upgrade": {now: abandonedAt, incarnation: 4, expected: "dropped"},
	} {
		current := &ledgerpb.Telemetry{Publisher: c.holder, HandoverCount: 3, PublisherIncarnation: 5, ValidUntil: validUntil}
		next := &ledgerpb.Telemetry{Publisher: c.publisher, PublisherIncarnation: c.incarnation, ValidUntil: c.now + 1}
		if c.isExpired {
			next.ValidUntil = c.now
		}
		actual := "applied"
		if bound, refusal := bindPublication(c.now, current, &ledgerpb.Publication{Telemetry: next}); refusal != nil {
			actual = "refused"
		} else if ledger.ComparePublications(bound.GetTelemetry(), current) <= 0 {
			actual = "dropped"
		}
		if actual != c.expected {
			t.Errorf("%s: the publication is %s, expected %s", name, actual, c.expected)
		}
	}
}
