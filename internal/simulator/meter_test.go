package simulator

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

func TestDrawIsMeteredWithPresentTransferHeatWhenTicksAreOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := scenario.NewFleet(1, 2)
		s, err := New(Config{Fleet: fleet, DataDirectory: t.TempDir(), AuthorizeCell: func(context.Context, string) error { return nil }})
		require.NoError(t, err)
		cell, session := &s.cells[0], &session{cellIndexByName: map[string]int{}, changedCells: map[int]struct{}{}}
		expectTransferHeat := func(expectedWatts float64) {
			t.Helper()
			require.NoError(t, s.applySenseRequest(t.Context(), session, &umbrav1.SenseRequest{
				Attachments: []*umbrav1.CellAttachment{{Cell: cell.name}},
				Draws:       []*umbrav1.CellDraw{{Cell: cell.name, JobHeatMilliwatts: cell.jobHeatMilliwatts + 1}},
			}))
			if expected := scenario.ToMilliwatts(expectedWatts); cell.transferHeatMilliwatts != expected {
				t.Errorf("transfer heat = %d mW, expected %d", cell.transferHeatMilliwatts, expected)
			}
		}

		s.AcceptBytes(1, 0, int(fleet.BackplaneBitsPerSecond/8))
		time.Sleep(time.Second)
		expectTransferHeat(fleet.TransferHeatWatts)
		s.meterTransfers(time.Now(), time.Second)
		time.Sleep(time.Millisecond)
		expectTransferHeat(0)
	})
}

// sensedCell is the only cell of a simulator whose limit model runs only within calls, as in a stalled process.
type sensedCell struct {
	*Simulator
	t        *testing.T
	session  *session
	observer *observer
}

// newCutCell returns a cell that has reported 1,500 W and has then been cut to half its limit.
func newCutCell(t *testing.T) sensedCell {
	s, err := New(Config{Fleet: scenario.NewFleet(1, 1), DataDirectory: t.TempDir(), AuthorizeCell: func(context.Context, string) error { return nil }})
	require.NoError(t, err)
	c := sensedCell{s, t, &session{cellIndexByName: map[string]int{}, changedCells: map[int]struct{}{}}, s.addObserver(&umbrav1.ObserveRequest{})}
	require.NoError(t, s.applySenseRequest(t.Context(), c.session, &umbrav1.SenseRequest{Attachments: []*umbrav1.CellAttachment{{Cell: s.cells[0].name}}}))
	c.reportDraw(0, 1_500_000)
	require.NoError(t, s.applyRecord(journalRecord{Limit: &scenario.Limit{Header: scenario.Header{At: 0.5}, Targets: []string{"p0"}, PowerFactor: new(0.5)}}))
	s.advance(time.Now())
	return c
}

func (c sensedCell) reportDraw(delay time.Duration, milliwatts int64) {
	time.Sleep(delay)
	require.NoError(c.t, c.applySenseRequest(c.t.Context(), c.session, &umbrav1.SenseRequest{Draws: []*umbrav1.CellDraw{{Cell: c.cells[0].name, JobPowerMilliwatts: milliwatts}}}))
}

// expectExcess ends the stream after delay, and checks for how long the samples have shown a draw above the limit.
func (c sensedCell) expectExcess(delay, expected time.Duration) {
	c.t.Helper()
	time.Sleep(delay)
	c.closeSession(c.session)
	var actual time.Duration
	samples := c.observer.responses[0].Samples
	for index, sample := range samples[:len(samples)-1] {
		length := time.Duration(samples[index+1].TimeUnixNanos - sample.TimeUnixNanos)
		if length < 0 {
			c.t.Errorf("sample %d precedes sample %d", index+1, index)
		} else if sample.PowerMilliwatts > sample.PowerLimitMilliwatts {
			actual += length
		}
	}
	if actual != expected {
		c.t.Errorf("the meter exceeded the limit for %v, expected %v", actual, expected)
	}
}

func TestDrawExpiresWithTheReadingsDuringAStallOfTheSimulator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { newCutCell(t).expectExcess(7*time.Second, 3500*time.Millisecond) })
}

func TestRequestThatPrecedesACutDoesNotProlongItsDraw(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCutCell(t)
		c.reportDraw(3*time.Second, 1_500_000)
		c.reportDraw(3*time.Second, 500_000)
		if power, _ := c.meterCell(&c.cells[0]); power != 500_000+scenario.ToMilliwatts(c.config.Fleet.SafetyPowerWatts) {
			t.Errorf("the meter shows %d mW after a report of 500 W", power)
		}
		c.expectExcess(time.Second, 4*time.Second)
	})
}

func TestAgentThatIgnoresACutStaysOnTheMeter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCutCell(t)
		for range 8 {
			c.reportDraw(time.Second, 1_500_000)
		}
		c.expectExcess(0, 7500*time.Millisecond)
	})
}

func TestConfirmationHasTheCutThatTheLimitModelHasMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCutCell(t)
		time.Sleep(time.Second)
		require.NoError(t, c.applySenseRequest(t.Context(), c.session, &umbrav1.SenseRequest{}))
		if limit := c.takeReadings(c.session)[0].PowerLimitMilliwatts; limit != scenario.ToMilliwatts(c.config.Fleet.CellPowerWatts/2) {
			t.Errorf("the confirmed reading has a limit of %d mW, expected half of the nominal one", limit)
		}
	})
}
