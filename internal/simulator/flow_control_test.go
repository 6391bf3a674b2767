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

func TestPortAcceptsAtMostItsLimitInAnySecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, err := New(Config{Fleet: scenario.NewFleet(1, 2), DataDirectory: t.TempDir(), AuthorizeCell: func(context.Context, string) error { return nil }})
		require.NoError(t, err)
		name, session := s.cells[0].name, &session{cellIndexByName: map[string]int{}, changedCells: map[int]struct{}{}}
		setLimit := func(limit *int64, expectedExcess int64) {
			t.Helper()
			draws := []*umbrav1.CellDraw{{Cell: name, MaxReceivedBytes: limit}}
			require.NoError(t, s.applySenseRequest(t.Context(), session, &umbrav1.SenseRequest{Attachments: []*umbrav1.CellAttachment{{Cell: name}}, Draws: draws}))
			if excess := s.findExcessReceptions(session, draws)[name]; excess != expectedExcess {
				t.Errorf("excess_received_bytes = %d, expected %d", excess, expectedExcess)
			}
		}
		expectAccepted := func(offered, expected int) {
			t.Helper()
			if accepted := s.AcceptBytes(1, 0, offered); accepted != expected {
				t.Errorf("accepted %d of %d bytes, expected %d", accepted, offered, expected)
			}
		}

		setLimit(new(int64(1000)), 0)
		expectAccepted(600, 600)
		time.Sleep(600 * time.Millisecond)
		expectAccepted(600, 400)
		setLimit(new(int64(500)), 1000)
		expectAccepted(1, 0)
		time.Sleep(600 * time.Millisecond)
		expectAccepted(600, 100)
		setLimit(nil, 0)
		expectAccepted(1e9, 1e9)
	})
}
