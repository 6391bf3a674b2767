package inputs_test

import (
	"errors"
	"io/fs"
	"os"
	"strings"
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

	t.Run("download", c.testDownloadOfEmptyDirectories)
}

func (c testCluster) testDownloadOfEmptyDirectories(t *testing.T) {
	for _, test := range []struct {
		arguments []string
		expected  string
	}{
		{[]string{"producer"}, ". matches runs runs/file runs/first runs/first/empty"},
		{[]string{"producer", "matches"}, ". matches"},
		{[]string{"--group", "group"}, ". producer producer/matches producer/runs producer/runs/file producer/runs/first producer/runs/first/empty"},
	} {
		directory := t.TempDir()
		require.Value(c.RunCommand(t, append([]string{"task", "outputs", "--tenant", clustertest.TenantName, "--output", directory}, test.arguments...)...))
		var names []string
		require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
			if err == nil && entry.IsDir() == strings.HasSuffix(name, "file") {
				t.Errorf("%s has type %v", name, entry.Type())
			}
			names = append(names, name)
			return err
		}))
		if actual := strings.Join(names, " "); actual != test.expected {
			t.Errorf("download of %v = %q, expected %q", test.arguments, actual, test.expected)
		}
	}
	// A released client would write a listed directory as a file.
	if outputs := require.Value(c.Tenant.ListOutputs(t.Context(), "", "producer")); len(outputs) != 1 {
		t.Errorf("outputs = %v, expected only the file", outputs)
	}
}
