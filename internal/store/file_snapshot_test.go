package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestCrashDuringInstallationOfFilesLeavesEitherStore(t *testing.T) {
	source := openFixture(t, Config{})
	source.putTask("a", "new", pending)
	source.putTask("a", "finished", succeeded)
	view := require.Value(source.OpenFileSnapshot())
	var stream bytes.Buffer
	require.Value(view.WriteTo(&stream))
	require.NoError(t, view.Close())

	fs, crashes := vfs.NewCrashableMem(), make(chan *vfs.MemFS, 1<<12)
	target := openFixture(t, Config{FS: errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashes <- fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * (len(crashes) % 2), RNG: rand.New(rand.NewPCG(1, 1))})
		}
		return nil
	}))})
	target.putTask("b", "old", pending)
	require.NoError(t, target.Flush())
	for range len(crashes) {
		<-crashes
	}
	require.NoError(t, target.StageSnapshot(view.Position(), &stream))
	require.NoError(t, target.InstallSnapshot(view.Position()))

	countsByIsNew := map[bool]int{}
	for index := range len(crashes) {
		f := openFixture(t, Config{FS: <-crashes})
		isNew := f.loadState() == view.Position()
		if hasNew, hasOld := f.findTask("a", "finished") != nil, f.findTask("b", "old") != nil; hasNew != isNew || hasOld == isNew {
			t.Fatalf("after crash %d: isNew=%v, hasNew=%v, hasOld=%v, expected exactly one store's tasks", index, isNew, hasNew, hasOld)
		}
		countsByIsNew[isNew]++
		f.close()
	}
	if len(countsByIsNew) != 2 {
		t.Errorf("crashes by whether they left the new store = %v, expected both kinds", countsByIsNew)
	}
}

func TestFileSnapshotOfDamagedTableFailsAndStopsTheSender(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "store")
	source := openFixture(t, Config{FS: vfs.Default, Directory: directory})
	for index := range 100 {
		source.putTask("a", fmt.Sprint(index), succeeded)
	}
	view := require.Value(source.OpenFileSnapshot())
	defer view.Close()
	table := require.Value(os.OpenFile(require.Value(filepath.Glob(directory + "/*.sst"))[0], os.O_WRONLY, 0))
	require.Value(table.WriteAt([]byte("damage"), 20))
	require.NoError(t, table.Close())

	if _, err := view.WriteTo(io.Discard); !errors.Is(err, ErrCorrupt) || !errors.Is(source.Err(), ErrCorrupt) {
		t.Errorf("error = %v, and the store's is %v, expected ErrCorrupt for both", err, source.Err())
	}
}
