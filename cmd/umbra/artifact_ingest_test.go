package main

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/spool"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

func TestIngestSurvivesAbsentServersAndAnAgentsCrash(t *testing.T) {
	shape := devcluster.NewShape(2, 3)
	shape.ServerCount = 1
	cluster := clustertest.Start(t, shape)
	t.Setenv("UMBRA_CONFIG", cluster.ConfigPath)
	t.Setenv("UMBRA_TOKEN", "")
	t.Setenv("UMBRA_TENANT", "")
	server, agent := cluster.FindProcess("server-0"), cluster.FindProcess("p1-c1")
	scene := make([]byte, 5<<20)
	rand.Read(scene)
	path := writeTestFile(t, "scene", string(scene))
	ingest := "artifact ingest --agent-dir " + agent.DataDirectory + " "
	getArtifact := func(name string) *umbrav1.Artifact {
		response, _ := umbrav1.NewArtifactServiceClient(cluster.Operator).GetArtifact(t.Context(), &umbrav1.GetArtifactRequest{Tenant: developmentTenant, Name: name})
		return response.GetArtifact()
	}
	countOnOrigin := func(artifact *umbrav1.Artifact) int {
		return len(slices.DeleteFunc(slices.Clone(artifact.Holders), func(cell string) bool { return !strings.HasPrefix(cell, "p1-") }))
	}

	server.Kill()
	expectCommand(t, ingest+path, 0, "Staged scene")
	agent.Kill()
	require.NoError(t, os.Remove(path))
	entryPath, savedEntryPath := string(require.Value(spool.ListEntries(agent.DataDirectory, "p1-c1"))[0]), filepath.Join(agent.DataDirectory, "saved-entry")
	require.NoError(t, os.CopyFS(savedEntryPath, os.DirFS(entryPath)))
	require.NoError(t, agent.Start(t.Context()))
	require.NoError(t, server.Start(t.Context()))
	require.WaitUntil(t, "the spool is empty", func() bool { return len(require.Value(spool.ListEntries(agent.DataDirectory, "p1-c1"))) == 0 })
	if artifact := getArtifact("scene"); len(artifact.GetHolders()) != 3 || !slices.Contains(artifact.Holders, "p1-c1") || countOnOrigin(artifact) == 3 {
		t.Errorf("artifact = %v, expected three copies on two platforms, one of them on p1-c1", artifact)
	}
	downloaded := filepath.Join(t.TempDir(), "scene")
	expectCommand(t, "artifact download scene --output "+downloaded, 0)
	if !bytes.Equal(require.Value(os.ReadFile(downloaded)), scene) {
		t.Error("the download differs from the ingested file")
	}

	expectCommand(t, ingest+"--wait --platform-only --name raw "+downloaded, 0, "COMPLETE", "Only on platform: p1")
	if artifact := getArtifact("raw"); len(artifact.Holders) != 3 || countOnOrigin(artifact) != 3 {
		t.Errorf("holders = %v, expected the three cells of p1", artifact.Holders)
	}
	expectCommand(t, "artifact upload --name raw "+downloaded, exitFailure, `on platform "p1" only`)
	expectCommand(t, ingest+"--wait --name empty "+writeTestFile(t, "empty", ""), 0, "COMPLETE")

	expectCommand(t, ingest+"--wait "+writeTestFile(t, "scene", "other"), exitFailure, "exists with other content")
	entries := require.Value(spool.ListEntries(agent.DataDirectory, "p1-c1"))
	if len(entries) != 1 || string(require.Value(os.ReadFile(entries[0].GetContentPath()))) != "other" {
		t.Errorf("spool = %v, expected the refused file", entries)
	}
	require.NoError(t, os.RemoveAll(string(entries[0])))

	// The agent of this entry has missed the last response of its ingest.
	expectCommand(t, "artifact delete scene", 0)
	require.NoError(t, os.Rename(savedEntryPath, entryPath))
	require.NoError(t, spool.Entry(entryPath).Wait(t.Context()))
	if artifact := getArtifact("scene"); artifact != nil {
		t.Errorf("artifact = %v, expected it to stay deleted", artifact)
	}
	expectCommand(t, ingest+"--wait "+downloaded, 0, "COMPLETE")

	expectCommand(t, ingest+"--label "+strings.Repeat("k", 1000)+"=v "+downloaded, exitUsage, "labels")
	expectCommand(t, "artifact ingest --agent-dir "+t.TempDir()+" "+downloaded, exitUsage, "not the data directory of an agent")
}

func TestDrainAndRetirementWaitForAStagedFile(t *testing.T) {
	shape := devcluster.NewShape(2, 3)
	shape.ServerCount = 1
	cluster := clustertest.Start(t, shape)
	t.Setenv("UMBRA_CONFIG", cluster.ConfigPath)
	t.Setenv("UMBRA_TOKEN", "")
	t.Setenv("UMBRA_TENANT", "")
	agent := cluster.FindProcess("p1-c1")
	getCell := func() *umbrav1.Cell {
		return require.Value(cluster.Operator.Fleet.GetCell(t.Context(), &umbrav1.GetCellRequest{Cell: "p1-c1"})).Cell
	}
	ingestRefusedFile := func(name string) {
		expectCommand(t, "artifact ingest --agent-dir "+agent.DataDirectory+" "+writeTestFile(t, name, strings.Repeat("x", 2_000)), 0, "Staged")
		expectCommand(t, "cell drain p1-c1", 0, "is draining")
		require.WaitUntil(t, "the drain names the file", func() bool {
			cell := getCell()
			if cell.SafeToSwitchOff {
				t.Fatalf("cell = %v, expected it to keep the staged file", cell)
			}
			return slices.ContainsFunc(cell.DrainBlockers, func(blocker string) bool { return strings.HasPrefix(blocker, "1 files in cells/p1-c1/ingest") })
		})
	}
	expectCommand(t, "tenant set-quota "+developmentTenant+" --storage 1kB", 0)

	ingestRefusedFile("first")
	require.NoError(t, os.RemoveAll(string(require.Value(spool.ListEntries(agent.DataDirectory, "p1-c1"))[0])))
	expectCommand(t, "cell drain p1-c1 --wait", 0, "is drained")
	ingestRefusedFile("second")

	agent.Kill()
	require.WaitUntil(t, "the cell is lost", func() bool { return getCell().State == umbrav1.CellState_CELL_STATE_LOST })
	expectCommand(t, "cell retire p1-c1", exitFailure, "not artifacts yet")
	expectCommand(t, "cell retire p1-c1 --discard-staged-files", 0, "is retired")
}
