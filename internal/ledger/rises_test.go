package ledger

import (
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestOnlyUnobservedRisesAreBookedLate(t *testing.T) {
	type step struct{ start, power int64 }
	for name, test := range map[string]struct {
		telemetry           *ledgerpb.Telemetry
		published, expected []step
	}{
		"rise":                 {&ledgerpb.Telemetry{PowerLimit: 5, DelaysRises: true}, []step{{0, 5}, {1000, 9}}, []step{{0, 5}, {1000 + RiseDelay, 9}}},
		"partly observed":      {&ledgerpb.Telemetry{PowerLimit: 7, DelaysRises: true}, []step{{0, 5}, {200, 9}}, []step{{0, 5}, {200, 7}, {200 + RiseDelay, 9}}},
		"rise after a fall":    {&ledgerpb.Telemetry{PowerLimit: 9, DelaysRises: true}, []step{{0, 9}, {RiseDelay, 5}, {9000, 9}}, []step{{0, 9}, {RiseDelay, 5}, {9000 + RiseDelay, 9}}},
		"brief rise":           {&ledgerpb.Telemetry{PowerLimit: 5, DelaysRises: true}, []step{{0, 5}, {9000, 9}, {10_000, 3}}, []step{{0, 5}, {10_000, 3}}},
		"assumed rise":         {&ledgerpb.Telemetry{PowerLimit: 9, AssumedPower: 4, DelaysRises: true}, []step{{0, 9}}, []step{{0, 5}, {RiseDelay, 9}}},
		"an earlier release's": {&ledgerpb.Telemetry{PowerLimit: 5}, []step{{0, 5}, {1000, 9}}, []step{{0, 5}, {1000, 9}}},
	} {
		cell := &ledgerpb.Cell{Telemetry: test.telemetry}
		for _, published := range test.published {
			cell.Limits = append(cell.Limits, &ledgerpb.LimitStep{Start: published.start, Power: published.power})
		}
		var actual []step
		for _, limit := range listBookableLimits(cell) {
			actual = append(actual, step{limit.Start, limit.Load.Power})
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: limits = %v, expected %v", name, actual, test.expected)
		}
	}
}
