package checkpoint

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/durable/powerloss"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// storePath has ancestors that the store must create, and make durable.
const storePath = "cells/c0/store"

// durabilityOracle knows what a store has acknowledged. Only the test's goroutine changes it, between calls of the store.
type durabilityOracle struct {
	t *testing.T
	// contents holds the file "state" of every version that has been offered to the store.
	contents     map[Version][]byte
	acknowledged map[Version]bool
	keptLog      []byte
}

// checkStore requires that every acknowledged version is listed, and that every listed one is whole.
func (o *durabilityOracle) checkStore(root string) error {
	store := NewStore(filepath.Join(root, storePath))
	versions, err := store.listVersions(testObject)
	if err != nil {
		return err
	}
	for version := range o.acknowledged {
		if !slices.Contains(versions, version) {
			return fmt.Errorf("versions = %v, expected the acknowledged %v", versions, version)
		}
	}
	for _, version := range versions {
		if err := o.checkVersion(store, version); err != nil {
			return fmt.Errorf("expected the listed version %v to be whole: %w", version, err)
		}
	}
	if log, _ := os.ReadFile(filepath.Join(store.GetLogDirectory(testObject), "state")); o.keptLog != nil && !bytes.Equal(log, o.keptLog) {
		return fmt.Errorf("the kept log has %d bytes, expected %d", len(log), len(o.keptLog))
	}
	return nil
}

func (o *durabilityOracle) checkVersion(store *Store, version Version) error {
	for _, kind := range []TreeKind{StateTree, ResultTree} {
		tree, err := store.openTree(testObject, version, kind)
		if err != nil {
			return err
		}
		var content bytes.Buffer
		if tree.manifest != nil {
			err = tree.readFile(o.t.Context(), "state", 0, &content)
		}
		tree.close()
		if err != nil {
			return err
		} else if kind == StateTree && tree.manifest != nil && !bytes.Equal(content.Bytes(), o.contents[version]) {
			return errors.New("its content differs")
		}
	}
	return nil
}

func newOracleStore(t *testing.T) (*durabilityOracle, *Store, *powerloss.Disk) {
	oracle, root := &durabilityOracle{t: t, contents: map[Version][]byte{}, acknowledged: map[Version]bool{}}, t.TempDir()
	disk, store := powerloss.NewDisk(t, root, oracle.checkStore), NewStore(filepath.Join(root, storePath))
	store.sync = disk.Sync
	return oracle, store, disk
}

func TestPowerLossAtEverySyncKeepsAcknowledgedVersionsWhole(t *testing.T) {
	const stateBytes = 8 * minChunkSize
	oracle, store, disk := newOracleStore(t)
	cell, sender := startCell(t, "cell", nil, func(config *TransportConfig) { config.Store = store }), startCell(t, "sender", nil)
	source, result := createSource(t, stateBytes), createSource(t, 100)
	// Each version keeps only the first chunk of the one before, so a release leaves packs to compact.
	storeVersion := func(sequence uint64, isReceived bool) Version {
		path, request := filepath.Join(source.directory, "state"), CaptureRequest{Object: testObject, Version: Version{1, sequence}, State: source, Result: result}
		writeFileAt(t, path, minChunkSize, generateBytes(byte(1+sequence), stateBytes-minChunkSize))
		var err error
		oracle.contents[request.Version], err = os.ReadFile(path)
		require.NoError(t, err)
		if isReceived {
			_, err = sender.store.Capture(t.Context(), request)
			require.NoError(t, errors.Join(err, replicate(t, sender, request.Version, cell)[0].Err))
		} else {
			_, err = store.Capture(t.Context(), request)
			require.NoError(t, err)
		}
		oracle.acknowledged[request.Version] = true
		disk.CheckPowerLoss("after the acknowledgment of " + request.Version.String())
		return request.Version
	}

	storeVersion(1, false)
	storeVersion(2, true)
	last := storeVersion(3, false)
	maps.DeleteFunc(oracle.acknowledged, func(version Version, _ bool) bool { return version != last })
	require.NoError(t, store.ReleaseBefore(t.Context(), testObject, last))
	disk.CheckPowerLoss("after ReleaseBefore")
	require.NoError(t, store.ReleaseState(t.Context(), testObject))
	disk.CheckPowerLoss("after ReleaseState")
	if packBytes := sumPackBytes(t, store); packBytes > minChunkSize {
		t.Errorf("packs hold %d bytes, expected a compaction to leave only the result", packBytes)
	}
	storeVersion(4, false) // Only one pack has its chunks.
	clear(oracle.acknowledged)
	require.NoError(t, store.ReleaseObject(testObject))
	disk.CheckPowerLoss("after ReleaseObject")
}

func TestPowerLossKeepsTheFirstVersionOfALaterObject(t *testing.T) {
	oracle, store, disk := newOracleStore(t)
	source, version := createSource(t, 100), Version{1, 1}
	oracle.contents[version] = generateBytes(1, 100)
	for _, id := range []ObjectID{testObject + 1, testObject} {
		require.Value(store.Capture(t.Context(), CaptureRequest{Object: id, Version: version, State: source}))
	}
	oracle.acknowledged[version] = true
	disk.CheckPowerLoss("after the second object's capture")
}

func TestPowerLossKeepsLogsThatWereKept(t *testing.T) {
	oracle, store, disk := newOracleStore(t)
	require.NoError(t, store.KeepLogs(testObject, createSource(t, 100).directory))
	oracle.keptLog = generateBytes(1, 100)
	disk.CheckPowerLoss("after KeepLogs")
}
