package simulation

import (
	"testing"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/harness/simulation/world"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// This is runner.TestCheckpointPlane/jobs_rewrite_all_state in virtual time, where no host can delay a pre-copy.
func TestEvacuationSendsRewrittenStateLittleMoreThanOnce(t *testing.T) {
	const jobCount, stateBytes = 8, 1_000_000
	for seed := range uint64(20) {
		c := newCluster(world.New(seed, nil), Counters{}, 3)
		c.network.Latency, c.syncLatency = 100*time.Microsecond, time.Millisecond
		w := newFleetWorkload(c, 1)
		c.workload, w.linkRate, w.operationLatency = w, 5_000_000, 5*time.Millisecond
		c.start()
		w.startCells()
		c.RunUntil(3*time.Second, nil)

		source := w.cells[0]
		for range jobCount {
			r := w.addRequest()
			r.spec = &ledgerpb.Spec{
				Power: 90_000, MinPower: 90_000, Heat: 90_000, Duration: 12_000, MaxDuration: 12_000, Deadline: w.getTrueTime().Add(time.Hour).UnixMilli(),
				Priority: umbrav1.Priority_PRIORITY_STANDARD, StateBytes: stateBytes, DirtyMillionths: 1e6, CheckpointInterval: 100, MaxAttempts: 1, Cells: []string{source.name},
			}
			w.leaderHints[0] = c.findLeader(0).server
			w.submit(r, w.getLatestView())
		}
		c.RunUntil(c.Now()+1500*time.Millisecond, nil)
		bytesBefore := source.bytesSent
		w.leaderHints[0] = c.findLeader(0).server
		source.injectDegradation(0)
		c.RunUntil(c.Now()+22*time.Second, nil)

		if moveCount, successCount := c.counters["moves committed"], c.counters["tasks: STATUS_SUCCEEDED"]; c.Err() != nil || moveCount != jobCount || successCount != jobCount {
			t.Errorf("seed %d: %d moves, %d successes and the violation %v, expected %d, %d and none", seed, moveCount, successCount, c.Err(), jobCount, jobCount)
		}
		if actual, limit := source.bytesSent-bytesBefore, int64(1.5*jobCount*stateBytes); actual > limit || actual < jobCount*stateBytes/2 {
			t.Errorf("seed %d: bytes sent = %d, expected %d to %d", seed, actual, jobCount*stateBytes/2, limit)
		}
	}
}
