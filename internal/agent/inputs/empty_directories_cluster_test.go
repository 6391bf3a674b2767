package inputs_test

import (
	"errors"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

// Each cell runs a consumer, so they read their own copy, a replica, or the cache of their platform's other cell.
func TestConsumerSeesEmptyOutputDirectories(t *testing.T) {
	shape := devcluster.NewShape(4, 2)
	shape.ServerCount, shape.CellsPerProcess = 1, 8
	c := testCluster{clustertest.Start(t, shape)}
	cells := require.Value(c.Operator.Fleet.ListCells(t.Context(), &umbrav1.ListCellsRequest{})).Cells
	if reason := cells[0].ExecUnavailable; reason != "" {
		sandboxtest.SkipIfUnavailable(t, errors.New(reason))
	}
	producer := newSpec("mkdir -p matches runs/first/empty; touch runs/file")
	producer.Group, producer.OutputPaths = "group", []string{"matches", "runs"}
	c.runTask(t, "producer", producer, "")

	for _, cell := range cells {
		consumer := newSpec("cd /umbra/inputs/producer; find * -empty | sort")
		consumer.Group, consumer.Inputs, consumer.Cells = "group", []*umbrav1.Input{{Task: "producer"}}, []string{cell.Name}
		c.runTask(t, cell.Name, consumer, "matches\nruns/file\nruns/first/empty\n")
	}
}
