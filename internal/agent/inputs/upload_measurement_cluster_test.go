package inputs_test

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

func TestFirstDecisionCountsTheUnpackedSizeOfAnUpload(t *testing.T) {
	shape := devcluster.NewShape(1, 1)
	shape.ServerCount = 1
	c := testCluster{clustertest.Start(t, shape)}
	getCell := func() *umbrav1.Cell {
		return require.Value(c.Operator.Fleet.GetCell(t.Context(), &umbrav1.GetCellRequest{Cell: "p0-c0"})).Cell
	}
	if reason := getCell().ExecUnavailable; reason != "" {
		sandboxtest.SkipIfUnavailable(t, errors.New(reason))
	}
	agent := c.FindProcess("p0-c0")
	agent.Stop()
	agent.Argv = append(agent.Argv, "--storage", "32MiB")
	require.NoError(t, agent.Start(t.Context()))
	require.WaitUntil(t, "the cell is ready with 32 MiB", func() bool {
		cell := getCell()
		return cell.StorageBytes == 32<<20 && cell.State == umbrav1.CellState_CELL_STATE_READY
	})
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	archive, archivePath := tar.NewWriter(compressor), filepath.Join(t.TempDir(), "zeros.tar.gz")
	require.NoError(t, archive.WriteHeader(&tar.Header{Name: "zeros", Size: 20 << 20}))
	require.Value(archive.Write(make([]byte, 20<<20)))
	require.NoError(t, errors.Join(archive.Close(), compressor.Close(), os.WriteFile(archivePath, compressed.Bytes(), 0o600)))
	require.Value(c.RunCommand(t, "artifact", "upload", "--tenant", clustertest.TenantName, archivePath, "--name", "tree", "--unpack"))
	require.Value(c.RunCommand(t, "artifact", "upload", "--tenant", clustertest.TenantName, archivePath, "--name", "file"))
	start := time.Now().Add(5 * time.Minute)

	// The cell has the storage for one unpacked copy, and the windows overlap.
	for _, test := range []struct {
		requestID, image string
		artifacts        []string
		isAccepted       bool
	}{
		{"first", "", []string{"tree"}, true},
		{"second", "", []string{"tree"}, false},
		{"image", "file", nil, false},
		{"as-stored", "", []string{"file"}, true},
		// The upload has not measured this form, so the submission does, as for an artifact of an earlier release.
		{"unmeasured", "tree", nil, false},
	} {
		spec := newSpec("true", test.artifacts...)
		spec.Image, spec.StateBytes, spec.CheckpointMode = test.image, 1<<20, umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT
		spec.EarliestStart, spec.Deadline = timestamppb.New(start), timestamppb.New(start.Add(90*time.Second))
		for range 2 { // A repeated submission matches the stored spec.
			decision := require.Value(c.Tenant.Submit(t.Context(), test.requestID, spec)).Decision
			if (decision.Outcome == umbrav1.Outcome_OUTCOME_ACCEPTED) != test.isAccepted {
				t.Errorf("%+v: decision = %v", test, decision)
			}
		}
	}
}
