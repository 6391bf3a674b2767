package runner

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

// falseIncarnation is above the simulator's, so a test that uses it becomes the cell's publisher.
const falseIncarnation = 1 << 62

func newPublication(cell string, incarnation, sequence uint64, powerWatts float64, validity time.Duration) *umbrav1.PublishTelemetryRequest {
	return &umbrav1.PublishTelemetryRequest{
		Incarnation: incarnation, Sequence: sequence, ValidUntil: timestamppb.New(time.Now().Add(validity)),
		Cells: []*umbrav1.CellTelemetry{{
			Cell: cell, Platform: "p0", PowerLimitWatts: powerWatts, HeatLimitWatts: 1900, RatedPowerWatts: 2000, RatedHeatWatts: 1900,
			SafetyPowerWatts: 200, SafetyHeatWatts: 200, BackplaneBitsPerSecond: 10e9,
		}},
	}
}

func TestDelayedReorderedAndStalePublicationsNeverRaiseLimit(t *testing.T) {
	t.Parallel()
	acquireSlot(t, getClusterSlots())
	cluster := clustertest.Start(t, devcluster.NewShape(1, 1))
	for index := range 16 {
		_, err := cluster.Tenant.Submit(t.Context(), fmt.Sprint("job-", index), newSpec(100, time.Hour, 9*time.Hour))
		require.NoError(t, err)
	}
	// publish returns the cell as it is after the acknowledgement.
	publish := func(incarnation, sequence uint64, powerWatts float64, validity time.Duration) *umbrav1.Cell {
		_, publishErr := cluster.Operator.Telemetry.PublishTelemetry(t.Context(), newPublication(sourceCell, incarnation, sequence, powerWatts, validity))
		response, readErr := cluster.Operator.Fleet.GetCell(t.Context(), &umbrav1.GetCellRequest{Cell: sourceCell})
		if cell := response.GetCell(); publishErr != nil || readErr != nil || cell.ReservedPowerWatts > cell.PowerLimitWatts {
			t.Errorf("publication %d: cell = {%v} and errors = %v, %v, expected reservations within the limit", sequence, cell, publishErr, readErr)
		}
		return response.GetCell()
	}

	// The limit falls with each sequence number, so an older publication that took effect would raise it.
	const lastSequence = 100
	computeLimit := func(sequence uint64) float64 { return 2000 - 5*float64(sequence) }
	var calls sync.WaitGroup
	for index, shuffled := range rand.New(rand.NewPCG(*seedFlag, 0)).Perm(lastSequence) {
		sequence := uint64(shuffled + 1)
		calls.Go(func() {
			if cell := publish(falseIncarnation, sequence, computeLimit(sequence), time.Hour); cell.GetPowerLimitWatts() > computeLimit(sequence) {
				t.Errorf("limit = %g W after publication %d, expected at most %g W", cell.PowerLimitWatts, sequence, computeLimit(sequence))
			}
		})
		if time.Sleep(5 * time.Millisecond); index == lastSequence/2 {
			restartServers(t, cluster)
		}
	}
	calls.Wait()

	restartServers(t, cluster)
	publish(falseIncarnation, lastSequence-1, 2000, time.Hour)
	publish(falseIncarnation, lastSequence, 2000, time.Hour)
	if cell := publish(falseIncarnation-1, 1000*lastSequence, 2000, time.Hour); cell.GetPowerLimitWatts() != computeLimit(lastSequence) || cell.PublicationSequence != lastSequence {
		t.Errorf("cell = {%v} after delayed publications, expected publication %d with %g W", cell, lastSequence, computeLimit(lastSequence))
	}

	// The newest publication counts only while it is valid. The repetitions are dropped, and so do not renew it.
	publish(falseIncarnation, lastSequence+1, computeLimit(lastSequence), time.Second)
	require.WaitUntil(t, "the limit has fallen back", func() bool {
		cell := publish(falseIncarnation, lastSequence+1, 2000, time.Hour)
		return cell.GetTelemetryStale() && cell.PowerLimitWatts < computeLimit(lastSequence)
	})
}

// restartServers kills every server, and starts them again.
func restartServers(t *testing.T, cluster *clustertest.Cluster) {
	processes := cluster.Processes[:len(cluster.Config.Endpoints)]
	for _, process := range processes {
		process.Kill()
	}
	for _, process := range processes {
		require.NoError(t, process.Start(t.Context()))
	}
}
