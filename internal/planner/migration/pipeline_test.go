package migration

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestPipelineAdmitsMovesUntilLinkIsCoveredOrCopiesWouldAge(t *testing.T) {
	const hour = 3_600_000
	for name, test := range map[string]struct {
		stateBytes, interval, linkPercent int64
		expected                          int
	}{
		"large states":              {20e6, hour, 100, 16},
		"small states":              {2e6, hour, 100, 25},
		"tiny states":               {1e3, hour, 100, 64},
		"a tenth dirty in 10 s":     {20e6, 10_000, 100, 8},
		"a tenth dirty in a second": {20e6, 1_000, 100, 3},
		"hot receivers":             {20e6, 1_000, 5, 40},
	} {
		task := &ledgerpb.Task{Spec: &ledgerpb.Spec{StateBytes: test.stateBytes, DirtyMillionths: 1e5}, CheckpointInterval: test.interval}
		pipeline := Pipeline{backplaneRate: 50e6}
		for !pipeline.IsFullFor(task) {
			pipeline.moveCount++
			pipeline.ByteCount += test.stateBytes
			pipeline.linkPercent += test.linkPercent
		}
		if pipeline.moveCount != test.expected {
			t.Errorf("%s: %d moves, expected %d", name, pipeline.moveCount, test.expected)
		}
	}
}
