package convert

import (
	"testing"

	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestValidityUntilTheEpochIsNotUnlimited(t *testing.T) {
	publications := require.Value(ToPublications(&umbrav1.PublishTelemetryRequest{
		ValidUntil: &timestamppb.Timestamp{}, Cells: []*umbrav1.CellTelemetry{{Cell: "p0-c0", Platform: "p0"}},
	}))

	if validUntil := publications[0].Telemetry.ValidUntil; validUntil != 1 {
		t.Errorf("ValidUntil = %d, expected 1, since the ledger reads 0 as never", validUntil)
	}
}
