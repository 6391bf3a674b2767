package agent_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"testing"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/fault"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

func (c faultyCluster) connectToSimulator() umbrav1.SimulatorServiceClient {
	config := &client.Config{Endpoints: []string{c.Config.SimulatorEndpoint}, CAFile: c.Config.CAFile}
	connection := require.Value(client.New(config, client.Options{Token: c.Config.OperatorToken}))
	c.t.Cleanup(func() { connection.Close() })
	return umbrav1.NewSimulatorServiceClient(connection)
}

// cutHeat lowers the heat limit of the named cell to its safety share or less.
func (c faultyCluster) cutHeat(name string) {
	getHeatLimit := func() float64 {
		return require.Value(c.Operator.Fleet.GetCell(c.t.Context(), &umbrav1.GetCellRequest{Cell: name})).Cell.HeatLimitWatts
	}
	nominalLimit := getHeatLimit()
	require.Value(c.connectToSimulator().InjectLimit(c.t.Context(), &umbrav1.InjectLimitRequest{Targets: []string{name}, HeatFactor: new(0.1)}))
	require.WaitUntil(c.t, "the cut is committed", func() bool { return getHeatLimit() < nominalLimit/5 })
}

// uploadScene repeats the upload of content while it fails with a retryable error, and returns the artifact's holders.
func (c faultyCluster) uploadScene(content []byte) []string {
	ctx, cancel := context.WithTimeout(c.t.Context(), 3*time.Minute)
	defer cancel()
	for {
		artifact, err := c.Tenant.UploadArtifact(ctx, "", "scene", bytes.NewReader(content), int64(len(content)), nil)
		if ctx.Err() != nil || !client.IsRetryable(err) {
			require.NoError(c.t, err)
			return artifact.Holders
		}
	}
}

func TestUploadReplacesAHolderThatFails(t *testing.T) {
	for name, test := range map[string]struct {
		sizeBytes int
		disturb   func(c faultyCluster, holder string)
	}{
		"stalled disk": {5000, func(c faultyCluster, holder string) { c.setFault(fault.State{SyncDelay: time.Hour}, holder) }},
		"no heat":      {10 << 20, faultyCluster.cutHeat},
		"no crosslink": {5000, func(c faultyCluster, holder string) {
			request := &umbrav1.InjectLinkRequest{Link: umbrav1.LinkKind_LINK_KIND_CROSSLINK, Platforms: []string{holder[:2]}, Down: true}
			require.Value(c.connectToSimulator().InjectLink(c.t.Context(), request))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shape := devcluster.NewShape(4, 1)
			shape.ServerCount, shape.Fleet.Crosslink = 1, &scenario.LinkConditions{}
			shape.Fleet.BackplaneBitsPerSecond = 100e6 // A cell without heat would need minutes.
			c := faultyCluster{clustertest.Start(t, shape), t}
			content := make([]byte, test.sizeBytes)
			rand.Read(content)
			digest := sha256.Sum256(content)
			request := &umbrav1.CreateArtifactRequest{Name: "scene", SizeBytes: int64(len(content)), Sha256: hex.EncodeToString(digest[:])}
			require.Value(umbrav1.NewArtifactServiceClient(c.Tenant).CreateArtifact(t.Context(), request))
			var holder string
			for _, cell := range require.Value(c.Operator.Fleet.ListCells(t.Context(), &umbrav1.ListCellsRequest{})).Cells {
				if cell.CopyCount > 0 {
					holder = cell.Name
				}
			}
			test.disturb(c, holder)

			if holders := c.uploadScene(content); len(holders) != 3 || slices.Contains(holders, holder) {
				t.Errorf("holders = %v, expected three without %s", holders, holder)
			}
		})
	}
}

func TestCellWithoutHeatStoresTheThirdCopyOfThreeCells(t *testing.T) {
	t.Parallel()
	shape := devcluster.NewShape(3, 1)
	shape.ServerCount = 1
	c := faultyCluster{clustertest.Start(t, shape), t}
	content := make([]byte, 200_000)
	rand.Read(content)
	c.cutHeat(victim)

	if holders := c.uploadScene(content); len(holders) != 3 {
		t.Errorf("holders = %v, expected three", holders)
	}
}
