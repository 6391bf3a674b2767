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
