package checkpoint

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/google/go-cmp/cmp"
	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/cpulimit"
	"github.com/kobalt-orbital/umbra/internal/base/filetree"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// describeTree describes each entry by a route that shares no code with the store: an
// open descriptor for each ancestor. An inode is described by its first path.
func describeTree(t *testing.T, directory string) (descriptions []string) {
	firstPaths := map[uint64]string{}
	var describe func(parent *os.File, prefix string)
	describe = func(parent *os.File, prefix string) {
		defer parent.Close()
		names, err := parent.Readdirnames(-1)
		require.NoError(t, err)
		slices.Sort(names)
		for _, name := range names {
			path := fmt.Sprintf("/proc/self/fd/%d/%s", parent.Fd(), name)
			var status unix.Stat_t
			require.NoError(t, unix.Lstat(path, &status))
			if firstPaths[status.Ino] == "" {
				firstPaths[status.Ino] = prefix + name
			}
			target, _ := os.Readlink(path)
			descriptions = append(descriptions, fmt.Sprintf("%q %o %v links=%d %q %q", prefix+name, status.Mode, status.Mtim, status.Nlink, firstPaths[status.Ino], target))
			if fileType := status.Mode & unix.S_IFMT; fileType == unix.S_IFDIR || fileType == unix.S_IFREG {
				file, err := os.Open(path)
				if require.NoError(t, err); fileType == unix.S_IFDIR {
					describe(file, prefix+name+"/")
				} else {
					descriptions = append(descriptions, describeContent(t, file, status.Size))
				}
			}
		}
	}
	root, err := os.Open(directory)
	require.NoError(t, err)
	describe(root, "")
	return descriptions
}

// describeContent hashes the offset and the bytes of each page that is not zero, and closes file.
func describeContent(t *testing.T, file *os.File, size int64) string {
	defer file.Close()
	hasher, page := sha256.New(), make([]byte, 4096)
	for offset, err := file.Seek(0, unix.SEEK_DATA); !errors.Is(err, unix.ENXIO); offset, err = file.Seek(offset+4096, unix.SEEK_DATA) {
		require.NoError(t, err)
		count, _ := file.ReadAt(page, offset)
		if slices.Max(page[:count]) != 0 {
			hasher.Write(binary.AppendVarint(slices.Clone(page[:count]), offset))
		}
	}
	return fmt.Sprintf("size=%d %x", size, hasher.Sum(nil))
}

func requireIdenticalTree(t *testing.T, actual, expected string) {
	t.Helper()
	if difference := cmp.Diff(describeTree(t, expected), describeTree(t, actual)); difference != "" {
		t.Fatalf("tree differs (-expected +actual):\n%.3000s", difference)
	}
}

// changeOddTree makes one random change. Errors are expected, because a path may have the wrong kind for it.
func changeOddTree(random *rand.Rand, directory string) {
	choosePath := func() string {
		names := []string{"a", "b", "\xff\n ", "...", strings.Repeat("n", 255)}
		path := directory
		for range 1 + random.IntN(5)/2 {
			path += "/" + names[random.IntN(len(names))]
		}
		return path
	}
	chooseOffset := func() int64 {
		boundaries := []int64{0, 0, minChunkSize, blockBytes, segmentSize, 5 * segmentSize, 100 << 30}
		return max(0, boundaries[random.IntN(len(boundaries))]+int64(random.IntN(9)-4)*minChunkSize+int64(random.IntN(3)-1))
	}
	path := choosePath()
	switch choice := random.IntN(20); choice {
	case 0:
		_ = filetree.Remove(path)
	case 1, 2, 3:
		_ = os.Mkdir(path, 0o755)
	case 4:
		_ = os.Symlink("/missing/"+strings.Repeat("\xfe", random.IntN(2)*4086), path)
	case 5:
		_ = unix.Mkfifo(path, 0o640)
	case 6, 7, 8, 9:
		_ = os.Link(choosePath(), path)
	case 10:
		_ = os.Rename(choosePath(), path)
	case 11:
		_ = unix.Chmod(path, 0o700|random.Uint32()&0o1077)
	case 12:
		modified := unix.NsecToTimespec(random.Int64N(4e18) - 2e18)
		_ = unix.UtimesNanoAt(unix.AT_FDCWD, path, []unix.Timespec{modified, modified}, unix.AT_SYMLINK_NOFOLLOW)
	default:
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|unix.O_NONBLOCK|unix.O_NOFOLLOW, 0o644)
		if err != nil {
			return
		}
		defer file.Close()
		switch size := 1 + random.IntN(1<<random.IntN(23)); choice {
		case 13:
			_ = file.Truncate(chooseOffset())
		case 14:
			_ = punchHole(file, chooseOffset(), size)
		case 15:
			_, _ = file.WriteAt(make([]byte, size), chooseOffset())
		default:
			_, _ = file.WriteAt(generateBytes(byte(random.IntN(4)), size), chooseOffset())
		}
	}
}

func TestRestoreOfOddTreeIsIdenticalToItsSource(t *testing.T) {
	formatCounts := map[uint32]int{}
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 1))
		source, store, prepared, fresh := NewSource(createDirectory(t)), NewStore(t.TempDir()), createDirectory(t), createDirectory(t)
		store.sync = func(*os.File) error { return nil }
		restorer := store.NewRestorer(testObject, StateTree, prepared)
		request := CaptureRequest{Object: testObject, State: source, RequiresUnchangedState: true}
		for ; request.Version.Sequence < 4; request.Version.Sequence++ {
			for range 40 {
				changeOddTree(random, source.directory)
			}
			source.setCache(&fileCache{chunkSize: minChunkSize << random.IntN(9)})
			_, err := store.Capture(t.Context(), request)
			require.NoError(t, errors.Join(err, restorer.Prepare(t.Context(), request.Version)))
			formatCounts[restorer.prepared.format]++
		}
		last := Version{Sequence: 3}
		require.NoError(t, errors.Join(restorer.Restore(t.Context(), last), store.NewRestorer(testObject, StateTree, fresh).Restore(t.Context(), last)))
		requireIdenticalTree(t, prepared, source.directory)
		requireIdenticalTree(t, fresh, source.directory)
	}
	if formatCounts[pathFormat] == 0 || formatCounts[compactFormat] == 0 {
		t.Errorf("manifests by format = %v, expected both formats", formatCounts)
	}
}

// captureAndRestore requires an identical restore of source, and returns its snapshot and its version file.
func captureAndRestore(t *testing.T, source *Source) (Snapshot, []byte) {
	store, restored := NewStore(t.TempDir()), createDirectory(t)
	snapshot := captureState(t, store, source, 1)
	require.NoError(t, store.NewRestorer(testObject, StateTree, restored).Restore(t.Context(), snapshot.Version))
	requireIdenticalTree(t, restored, source.directory)
	encoded, err := os.ReadFile(store.getVersionPath(testObject, snapshot.Version))
	require.NoError(t, err)
	return snapshot, encoded
}

func TestSparseFileCostsItsData(t *testing.T) {
	const pageCount = 1000
	source := NewSource(createDirectory(t))
	for index := range int64(pageCount) {
		writeFileAt(t, filepath.Join(source.directory, "sparse"), index<<30, generateBytes(byte(index), minChunkSize))
	}
	if snapshot, record := captureAndRestore(t, source); snapshot.State.Bytes != pageCount*minChunkSize || len(record) > 64*pageCount {
		t.Errorf("%d pages are stored as %d bytes, with a record of %d", pageCount, snapshot.State.Bytes, len(record))
	}
}

func TestReadingHolesWaitsForCPUTime(t *testing.T) {
	const holeMiB = 16
	file := &entry{}
	file.size = holeMiB << 20
	var admissionCount atomic.Int64
	cpulimit.Process.SetRate(func() float64 { admissionCount.Add(1); return 1000 })
	defer cpulimit.Process.SetRate(nil)

	require.NoError(t, (&storedTree{}).copyFile(t.Context(), file, 0, io.Discard))

	if count := admissionCount.Load(); count < holeMiB {
		t.Errorf("the limiter was asked %d times, expected once for each of %d MiB", count, holeMiB)
	}
}

// Release 0.1.0 accepts only the magic UMBRAVR1.
func TestRecordHasFormatOneUnlessItNeedsTwo(t *testing.T) {
	source := createSource(t, 100_000)
	join := func(name string) string { return filepath.Join(source.directory, name) }
	expectMagic := func(expected string) {
		t.Helper()
		if _, record := captureAndRestore(t, source); string(record[:recordMagicSize]) != expected {
			t.Errorf("magic = %q, expected %q", record[:recordMagicSize], expected)
		}
	}
	writeFileAt(t, join("directory/sparse"), 1<<20, []byte("end"))
	require.NoError(t, errors.Join(os.Link(join("state"), join("directory/link")), unix.Mkfifo(join("fifo"), 0o600), os.Symlink("state", join("symlink"))))
	expectMagic("UMBRAVR1")
	require.NoError(t, errors.Join(os.Link(join("fifo"), join("directory/fifo")), os.Link(join("symlink"), join("directory/symlink"))))
	expectMagic("UMBRAVR2")
}

// createNestedDirectories returns the innermost of depth directories called name.
func createNestedDirectories(t *testing.T, directory, name string, depth int) *os.Root {
	root, err := os.OpenRoot(directory)
	for ; err == nil && depth > 0; depth-- {
		parent := root
		require.NoError(t, parent.Mkdir(name, 0o755))
		root, err = parent.OpenRoot(name)
		parent.Close()
	}
	require.NoError(t, err)
	t.Cleanup(func() { root.Close() })
	return root
}

func TestLongestPathRestoresAndLongerOneIsRefused(t *testing.T) {
	source := NewSource(createDirectory(t))
	innermost := createNestedDirectories(t, source.directory, strings.Repeat("d", 88), 46) // 46 × 89 = 4094 bytes with separators
	require.NoError(t, innermost.WriteFile("f", []byte("content"), 0o644))
	captureAndRestore(t, source)

	require.NoError(t, innermost.Rename("f", "ff"))
	_, err := NewStore(t.TempDir()).Capture(t.Context(), CaptureRequest{State: source})
	requireErrorIs(t, err, ErrTooLarge)
}

func TestMemoryOfCaptureAndRestoreIsIndependentOfDepth(t *testing.T) {
	const depth, linkCount, maxBytesPerEntry = 2_000, 2_000, 8 << 10
	source, store, restored := NewSource(createDirectory(t)), NewStore(t.TempDir()), createDirectory(t)
	innermost := createNestedDirectories(t, source.directory, "d", depth)
	require.NoError(t, innermost.WriteFile("file", nil, 0o644))
	for index := range linkCount {
		require.NoError(t, innermost.Link("file", fmt.Sprint(index)))
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.NoError(t, store.NewRestorer(testObject, StateTree, restored).Restore(t.Context(), captureState(t, store, source, 1).Version))
	runtime.ReadMemStats(&after)
	if bytesPerEntry := (after.TotalAlloc - before.TotalAlloc) / (depth + linkCount); bytesPerEntry > maxBytesPerEntry {
		t.Errorf("allocated %d bytes for each entry, expected at most %d", bytesPerEntry, maxBytesPerEntry)
	}
}

func TestCaptureRefusesTooManyBytesOfNames(t *testing.T) {
	source, target := NewSource(createDirectory(t)), strings.Repeat("t", 4000)
	for index := range MaxTreeNameBytes/len(target) + 1 {
		require.NoError(t, os.Symlink(target, filepath.Join(source.directory, fmt.Sprint(index))))
	}
	_, err := NewStore(t.TempDir()).Capture(t.Context(), CaptureRequest{State: source})
	requireErrorIs(t, err, ErrTooLarge)
}

// changingFaults calls change during a capture, when it writes its first chunk.
type changingFaults struct {
	noFaults
	change func() error
}

func (f *changingFaults) CheckWrite() error {
	change := f.change
	f.change = func() error { return nil }
	return change()
}

func TestFinalCaptureFailsIfAnyPathChanges(t *testing.T) {
	for name, change := range map[string]func(root *os.Root) error{
		"creation at the end":   func(root *os.Root) error { return root.WriteFile("z", nil, 0o600) },
		"creation at the start": func(root *os.Root) error { return root.Mkdir("a", 0o700) },
		"removal":               func(root *os.Root) error { return root.Remove("x/empty") },
		"removal at the end":    func(root *os.Root) error { return root.Remove("y") },
		"rename":                func(root *os.Root) error { return root.Rename("x/empty", "x/renamed") },
		"replacement":           func(root *os.Root) error { return root.Rename("y", "x/empty") },
		"write":                 func(root *os.Root) error { return root.WriteFile("state", []byte("new"), 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			source, store := createSource(t, 1000), NewStore(t.TempDir())
			writeFileAt(t, filepath.Join(source.directory, "x/empty"), 0, nil)
			writeFileAt(t, filepath.Join(source.directory, "y"), 0, nil)
			root := createNestedDirectories(t, source.directory, "", 0)
			store.Faults = &changingFaults{change: func() error { return change(root) }}

			_, err := store.Capture(t.Context(), CaptureRequest{Object: testObject, State: source, RequiresUnchangedState: true})

			requireErrorIs(t, err, ErrChanged)
			if snapshots, _ := store.ListSnapshots(testObject); len(snapshots) > 0 {
				t.Errorf("snapshots = %v, expected none", snapshots)
			}
		})
	}
}
