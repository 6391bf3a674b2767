package scenario

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestPeriodicGapsAreStaggeredAndEventsOverrideThem(t *testing.T) {
	fleet := NewFleet(2, 1)
	fleet.GroundLink = &LinkConditions{RoundTripSeconds: 0.7, GapSeconds: 2, GapPeriodSeconds: 10}
	model := NewLinkModel(fleet)
	require.NoError(t, model.Add(&Link{Header: Header{At: 9}, Kind: LinkGround, Platforms: []string{"p0"}, IsDown: true, ForSeconds: new(3.0)}))
	require.NoError(t, model.Add(&Link{Header: Header{At: 24}, Kind: LinkGround}))

	const s = time.Second
	for platformIndex, expected := range [][]Gap{{{8 * s, 12 * s}, {18 * s, 20 * s}}, {{13 * s, 15 * s}, {23 * s, 24 * s}}} {
		if gaps := model.ListGaps(LinkGround, platformIndex, time.Minute); !reflect.DeepEqual(gaps, expected) {
			t.Errorf("gaps of platform %d = %v, expected %v", platformIndex, gaps, expected)
		}
	}
	for at, expected := range map[time.Duration]float64{-s: 0.7, 12 * s: 0.7, 24 * s: 0} {
		if state, _ := model.GetState(LinkGround, 0, at); state.RoundTripSeconds != expected || state.IsDown {
			t.Errorf("state at %v = %+v, expected a round trip of %g s", at, state, expected)
		}
	}
}

func TestInvalidLinksAreRefusedWithTheirField(t *testing.T) {
	const fleetLine = `{"type":"fleet","platforms":2,"cells_per_platform":1`
	for text, expected := range map[string]string{
		`,"ground_link":{"gap_seconds":5}}`:                                         "ground_link.gap_period_seconds is 0",
		`,"crosslink":{"gap_seconds":5,"gap_period_seconds":4}}`:                    "crosslink.gap_seconds is 5",
		"}\n" + `{"at":0,"type":"link"}`:                                            `link is ""`,
		"}\n" + `{"at":0,"type":"link","link":"ground","loss_fraction":1}`:          "loss_fraction is 1",
		"}\n" + `{"at":0,"type":"link","link":"ground","platforms":["p0-c0"]}`:      `unknown platform "p0-c0"`,
		"}\n" + `{"at":0,"type":"link","link":"crosslink","bits_per_second":-1000}`: "bits_per_second is -1000",
	} {
		reader, err := NewReader(strings.NewReader(fleetLine+text), "test")
		if err == nil {
			_, err = reader.Next()
		}
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %s = %v, expected %q", text, err, expected)
		}
	}
}
