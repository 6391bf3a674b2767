package server

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestPublicationCannotCreateACellThatAnotherShardHas(t *testing.T) {
	t.Parallel()
	c := startTwoShards(t)

	_, err := c.operator.Telemetry.PublishTelemetry(t.Context(), &umbrav1.PublishTelemetryRequest{
		Incarnation: 2, Sequence: 1, ValidUntil: testDeadline, Cells: []*umbrav1.CellTelemetry{{Cell: "p1-c0", Platform: "p0", PowerLimitWatts: 300}},
	})

	if cells := require.Value(c.operator.Fleet.ListCells(t.Context(), &umbrav1.ListCellsRequest{})).Cells; err == nil || len(cells) != 4 {
		t.Errorf("error = %v with %d cells, expected a refusal and 4 cells", err, len(cells))
	}
}

func TestUncommittedPublicationOutranksARefusedOne(t *testing.T) {
	denied, unavailable := status.Error(codes.PermissionDenied, "bound"), status.Error(codes.Unavailable, "no quorum")
	for _, errs := range [][]error{{denied, nil, unavailable}, {unavailable, denied}} {
		if err := selectPublicationError(errs...); status.Code(err) != codes.Unavailable {
			t.Errorf("selectPublicationError(%v) = %v, expected the retryable error", errs, err)
		}
	}
}
