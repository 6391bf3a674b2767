package agent

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestJobsLeaveHeatForEveryByteThatThePortAccepts(t *testing.T) {
	reading := core.Reading{Heat: 1_000_000, LinkRate: 1_000_000, TransferHeat: 150_000}
	control := flowControl{limit: computeReceiveLimit(reading, 0)}
	var violation error
	if countedBytes := control.countHeatingBytes(reading); countedBytes < control.limit {
		violation = fmt.Errorf("without free heat the port accepts %d bytes a second, and jobs leave heat for %d", control.limit, countedBytes)
	}
	require.ExpectedFailure(t, "reception-exceeds-heat", violation)
}
