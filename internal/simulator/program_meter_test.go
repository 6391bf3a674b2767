package simulator

import (
	"context"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

func TestProgramDrawsTheGreaterOfItsGrantAndItsCPUTime(t *testing.T) {
	for coreWatts, expectedExcess := range map[float64]int64{0: 29_000, 10: 39_000} {
		s, err := New(Config{
			Fleet: scenario.NewFleet(1, 1), CoreWatts: coreWatts, DataDirectory: t.TempDir(), AuthorizeCell: func(context.Context, string) error { return nil },
		})
		require.NoError(t, err)
		cell, session := &s.cells[0], &session{cellIndexByName: map[string]int{}, changedCells: map[int]struct{}{}}

		require.NoError(t, s.applySenseRequest(t.Context(), session, &umbrav1.SenseRequest{
			Attachments: []*umbrav1.CellAttachment{{Cell: cell.name}},
			Draws: []*umbrav1.CellDraw{{Cell: cell.name, JobPowerMilliwatts: 101_000, JobHeatMilliwatts: 90_000, Programs: []*umbrav1.ProgramLoad{
				{GrantedMilliwatts: 1_000, Millicores: 4_000}, {GrantedMilliwatts: 100_000, Millicores: 1_000},
			}}},
		}))

		if cell.jobPowerMilliwatts != 101_000+expectedExcess || cell.jobHeatMilliwatts != 90_000+expectedExcess {
			t.Errorf("%g W a core: power = %d mW, heat = %d mW, expected %d mW more than granted", coreWatts, cell.jobPowerMilliwatts, cell.jobHeatMilliwatts, expectedExcess)
		}
		if sensed := s.takeReadings(session)[0].CorePowerMilliwatts; 4*sensed != expectedExcess+1_000 {
			t.Errorf("%g W a core: core_power_milliwatts = %d", coreWatts, sensed)
		}
	}
}

func TestMeterShowsTheAgentsDrawBeyondItsOverhead(t *testing.T) {
	for name, c := range map[string]struct{ jobPower, grantedPower, expectedPower int64 }{
		"from free power":  {1_000_000, 802_000, 1_213_000},
		"beyond the limit": {1_800_000, 2_000, 2_013_000},
	} {
		s, err := New(Config{Fleet: scenario.NewFleet(1, 1), DataDirectory: t.TempDir(), AuthorizeCell: func(context.Context, string) error { return nil }})
		require.NoError(t, err)
		cell, session := &s.cells[0], &session{cellIndexByName: map[string]int{}, changedCells: map[int]struct{}{}}

		require.NoError(t, s.applySenseRequest(t.Context(), session, &umbrav1.SenseRequest{
			Attachments: []*umbrav1.CellAttachment{{Cell: cell.name}},
			Draws:       []*umbrav1.CellDraw{{Cell: cell.name, JobPowerMilliwatts: c.jobPower, Agent: &umbrav1.ProgramLoad{GrantedMilliwatts: c.grantedPower, Millicores: 2_000}}},
		}))

		if power, _ := s.meterCell(cell); power != c.expectedPower {
			t.Errorf("%s: power = %d mW, expected %d mW", name, power, c.expectedPower)
		}
	}
}
