package checkpoint

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestReleaseBoundsSpaceAndPackCount(t *testing.T) {
	const stateBytes, extentBytes = 64 * minChunkSize, 8 * minChunkSize
	source, store := createSource(t, stateBytes), NewStore(t.TempDir())
	var version Version
	for sequence := range 50 {
		// Each pack keeps one live chunk, so only compaction can free it.
		writeFileAt(t, filepath.Join(source.directory, "state"), int64(sequence*minChunkSize), generateBytes(byte(2+sequence), extentBytes))
		version = captureState(t, store, source, uint64(sequence)).Version
		require.NoError(t, store.ReleaseBefore(t.Context(), testObject, version))
		packCount, packBytes := len(listFilesWithSuffix(t, store, packSuffix)), sumPackBytes(t, store)
		if packCount > maxSmallPackCount+1 || packBytes > stateBytes*21/10 {
			t.Fatalf("version %d is stored in %d packs of %d bytes", sequence, packCount, packBytes)
		}
	}
	snapshots, err := store.ListSnapshots(testObject)
	require.NoError(t, err)
	if len(snapshots) != 1 || snapshots[0].Version != version {
		t.Errorf("snapshots = %v, expected only %v", snapshots, version)
	}
	requireRestores(t, NewStore(store.directory), version, source)
}

func TestReleaseStateKeepsResultAndMetadata(t *testing.T) {
	store, result, restored := NewStore(t.TempDir()), createSource(t, 100), createDirectory(t)
	before, err := store.Capture(t.Context(), CaptureRequest{Object: testObject, State: createSource(t, 1<<20), Result: result, Metadata: []byte("m")})
	require.NoError(t, err)
	require.NoError(t, store.ReleaseState(t.Context(), testObject))
	after, err := store.GetSnapshot(testObject, before.Version)
	require.NoError(t, err)
	if after.State.Exists() || after.Result != before.Result || string(after.Metadata) != "m" {
		t.Errorf("snapshot = %+v, expected %+v without its state", after, before)
	}
	if packBytes := sumPackBytes(t, store); packBytes > 1000 {
		t.Errorf("packs hold %d bytes, expected only the result", packBytes)
	}
	require.NoError(t, store.NewRestorer(testObject, ResultTree, restored).Restore(t.Context(), before.Version))
	requireSameDirectory(t, restored, result.directory)
}

func TestReleaseDoesNotDisturbOpenReader(t *testing.T) {
	store := NewStore(t.TempDir())
	tree, err := store.openTree(testObject, captureState(t, store, createSource(t, 100_000), 1).Version, StateTree)
	require.NoError(t, err)
	require.NoError(t, store.ReleaseObject(testObject))
	var content bytes.Buffer
	require.NoError(t, tree.readFile(t.Context(), "state", 0, &content))
	tree.close()
	if !bytes.Equal(content.Bytes(), generateBytes(1, 100_000)) {
		t.Error("content differs")
	}
	if ids, err := store.ListObjects(); err != nil || len(ids) != 0 || len(store.objects) != 0 {
		t.Errorf("after the reader closed: objects = %v, %d open, error = %v", ids, len(store.objects), err)
	}
}

func TestStoreIgnoresAndSweepsFilesOfInterruptedWrite(t *testing.T) {
	source, store := createSource(t, 1000), NewStore(t.TempDir())
	captureState(t, store, source, 1)
	writeFileAt(t, filepath.Join(store.getObjectDirectory(testObject), "123"+temporarySuffix), 0, []byte("torn"))
	store = NewStore(store.directory)
	version := captureState(t, store, source, 2).Version
	require.NoError(t, store.ReleaseBefore(t.Context(), testObject, version))
	if paths := listFilesWithSuffix(t, store, temporarySuffix); len(paths) != 0 {
		t.Errorf("temporary files remain: %v", paths)
	}
	requireRestores(t, store, version, source)
}

func TestScrubReportsDamageAndFetchRepairsIt(t *testing.T) {
	overwriteAt := func(fraction float64) func(string) error {
		return func(path string) error {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			content[int(fraction*float64(len(content)-1))]++
			return os.WriteFile(path, content, 0o600)
		}
	}
	damages := map[string]func(string) error{
		"first byte": overwriteAt(0), "middle byte": overwriteAt(0.5), "last byte": overwriteAt(1),
		"truncation": func(path string) error { return os.Truncate(path, 10) },
	}
	holder, source := startCell(t, "holder", nil), createSource(t, 200_000)
	version := captureState(t, holder.store, source, 1).Version
	for _, suffix := range []string{packSuffix, versionSuffix} {
		for name, damage := range damages {
			t.Run(suffix+" "+name, func(t *testing.T) {
				cell := startCell(t, "cell", nil)
				require.NoError(t, replicate(t, holder, version, cell)[0].Err)
				require.NoError(t, cell.store.Scrub(t.Context(), testObject))
				require.NoError(t, damage(slices.Min(listFilesWithSuffix(t, cell.store, suffix))))

				requireErrorIs(t, cell.store.Scrub(t.Context(), testObject), ErrCorrupt)
				requireErrorIs(t, cell.store.NewRestorer(testObject, StateTree, createDirectory(t)).Restore(t.Context(), version), ErrCorrupt)
				_, err := cell.Fetch(t.Context(), holder.peer, testObject, version, 0)
				require.NoError(t, err)
				require.NoError(t, NewStore(cell.store.directory).Scrub(t.Context(), testObject))
				requireRestores(t, cell.store, version, source)
			})
		}
	}
}

func TestKeptLogsOutliveVersionsButNotTheObject(t *testing.T) {
	store, source := NewStore(t.TempDir()), createSource(t, 10_000)
	captureState(t, store, source, 1)
	require.NoError(t, errors.Join(store.KeepLogs(testObject, source.directory), store.ReleaseAllButLogs(testObject)))
	requireSameDirectory(t, store.GetLogDirectory(testObject), source.directory)
	if names := listFilesWithSuffix(t, store, ""); len(names) != 1 {
		t.Errorf("files = %v, expected only the logs", names)
	}
	require.NoError(t, store.ReleaseObject(testObject))
	if ids, err := store.ListObjects(); len(ids) != 0 || err != nil {
		t.Errorf("objects = %v, error = %v, expected none", ids, err)
	}
}
