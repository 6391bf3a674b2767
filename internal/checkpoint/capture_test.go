package checkpoint

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	pb "github.com/kobalt-orbital/umbra/internal/checkpoint/checkpointpb"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
)

func TestRestorePreservesEveryKindOfEntry(t *testing.T) {
	source, store := createSource(t, 5*segmentSize/2), NewStore(t.TempDir())
	join := func(name string) string { return filepath.Join(source.directory, name) }
	writeFileAt(t, join("empty"), 0, nil)
	writeFileAt(t, join("sparse"), 20<<20, []byte("end"))
	writeFileAt(t, join("read-only/\xff not utf-8\n"), 0, []byte("x"))
	for index := range 2000 {
		writeFileAt(t, join(fmt.Sprintf("many/%d/%d", index%10, index)), 0, fmt.Append(nil, index))
	}
	require.NoError(t, errors.Join(
		os.Mkdir(join("empty-directory"), 0o750), os.Chmod(join("empty-directory"), 0o770|os.ModeSticky|os.ModeSetgid),
		os.Symlink("/outside/target", join("absolute-link")), os.Symlink("../..", join("many/escaping-link")),
		os.Link(join("state"), join("hard-link")), unix.Mkfifo(join("fifo"), 0o640),
		os.Chmod(join("state"), 0o555), os.Chmod(join("read-only"), 0o500),
	))
	snapshot := captureState(t, store, source, 1)

	restored := createDirectory(t)
	writeFileAt(t, filepath.Join(restored, "stale"), 0, []byte("x"))
	require.NoError(t, store.NewRestorer(testObject, StateTree, restored).Restore(t.Context(), snapshot.Version))

	requireSameDirectory(t, restored, source.directory)
	var status syscall.Stat_t
	require.NoError(t, syscall.Stat(filepath.Join(restored, "sparse"), &status))
	if allocated := status.Blocks * 512; allocated > 1<<20 {
		t.Errorf("sparse file has %d bytes allocated, expected at most 1 MiB", allocated)
	}
}

func TestScatteredBlocksStaySparse(t *testing.T) {
	const blockSize, blockCount, stride = 4096, 200, 2 << 20
	source, store, restored := NewSource(createDirectory(t)), NewStore(t.TempDir()), createDirectory(t)
	restorer, path := store.NewRestorer(testObject, StateTree, restored), filepath.Join(source.directory, "state")
	var version Version
	for sequence := range int64(2) { // the second version has its data in other blocks of the same chunks
		require.NoError(t, os.RemoveAll(path))
		for index := range int64(blockCount) {
			writeFileAt(t, path, index*stride+sequence*blockSize, generateBytes(byte(index), blockSize))
		}
		snapshot := captureState(t, store, source, uint64(sequence))
		if version = snapshot.Version; snapshot.State.Bytes > 2*blockCount*blockSize {
			t.Errorf("version %s stores %d bytes for %d blocks", version, snapshot.State.Bytes, blockCount)
		}
		require.NoError(t, restorer.Prepare(t.Context(), version))
	}
	require.NoError(t, restorer.Restore(t.Context(), version))
	requireSameDirectory(t, restored, source.directory)
	var status syscall.Stat_t
	require.NoError(t, syscall.Stat(filepath.Join(restored, "state"), &status))
	if allocated := status.Blocks * 512; allocated > blockCount*blockSize*11/10 {
		t.Errorf("restored file has %d bytes allocated for %d blocks", allocated, blockCount)
	}
}

func TestRestoreClearsSetuidBit(t *testing.T) {
	source, store, restored := createSource(t, 10), NewStore(t.TempDir()), createDirectory(t)
	require.NoError(t, os.Chmod(filepath.Join(source.directory, "state"), 0o755|os.ModeSetuid|os.ModeSetgid))
	require.NoError(t, store.NewRestorer(testObject, StateTree, restored).Restore(t.Context(), captureState(t, store, source, 1).Version))
	info, err := os.Stat(filepath.Join(restored, "state"))
	require.NoError(t, err)
	if info.Mode() != 0o755 {
		t.Errorf("mode = %v, expected -rwxr-xr-x", info.Mode())
	}
}

// mutateDirectory makes one random change. Errors are expected, because a path
// may have the wrong kind for the change.
func mutateDirectory(random *rand.Rand, directory string) {
	choosePath := func() string {
		return filepath.Join(directory, []string{"a", "b", "c", "a/a", "a/b", "b/a"}[random.IntN(6)])
	}
	path := choosePath()
	switch choice := random.IntN(10); choice {
	case 0:
		_ = os.RemoveAll(path)
	case 1:
		_ = os.Mkdir(path, 0o755)
	case 2:
		_ = os.Symlink("missing/target", path)
	case 3:
		_ = os.Rename(choosePath(), path)
	case 4:
		_ = os.Truncate(path, random.Int64N(6*minChunkSize))
	case 5:
		_ = os.Link(choosePath(), path)
	default:
		data := generateBytes(byte(random.IntN(4)), random.IntN(3*minChunkSize))
		if choice == 6 {
			clear(data)
		}
		if file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644); err == nil {
			_, _ = file.WriteAt(data, random.Int64N(4)*minChunkSize)
			file.Close()
		}
	}
}

func TestPreparedRestoreEqualsSourceAfterRandomChanges(t *testing.T) {
	for seed := range uint64(15) {
		random := rand.New(rand.NewPCG(seed, 0))
		source, store, restored := NewSource(createDirectory(t)), NewStore(t.TempDir()), createDirectory(t)
		restorer := store.NewRestorer(testObject, StateTree, restored)
		var version Version
		for sequence := range uint64(5) {
			for range 12 {
				mutateDirectory(random, source.directory)
			}
			version = captureState(t, store, source, sequence).Version
			require.NoError(t, store.ReleaseBefore(t.Context(), testObject, version))
			require.NoError(t, restorer.Prepare(t.Context(), version))
		}
		require.NoError(t, restorer.Restore(t.Context(), version))
		requireSameDirectory(t, restored, source.directory)
	}
}

func TestPreCopyToleratesConcurrentChanges(t *testing.T) {
	source, store := NewSource(createDirectory(t)), NewStore(t.TempDir())
	ctx, stop := context.WithCancel(t.Context())
	var mutating sync.WaitGroup
	defer mutating.Wait()
	defer stop()
	mutating.Go(func() {
		for random := rand.New(rand.NewPCG(1, 0)); ctx.Err() == nil; {
			mutateDirectory(random, source.directory)
		}
	})
	for sequence := range uint64(100) {
		version := captureState(t, store, source, sequence).Version
		require.NoError(t, store.NewRestorer(testObject, StateTree, createDirectory(t)).Restore(ctx, version))
	}
	stop()
	mutating.Wait()
	requireRestores(t, store, captureState(t, store, source, 100).Version, source)
}

func TestCaptureStoresOnlyChangedChunks(t *testing.T) {
	const stateBytes, extentBytes = 20_000_000, 20_000_000 / 64
	source, store := createSource(t, stateBytes), NewStore(t.TempDir())
	captureState(t, store, source, 1)
	before := sumPackBytes(t, store)
	for extent := range 6 {
		writeFileAt(t, filepath.Join(source.directory, "state"), int64(extent*10*extentBytes), generateBytes(byte(10+extent), extentBytes))
	}
	requireRestores(t, store, captureState(t, store, source, 2).Version, source)
	if added, limit := sumPackBytes(t, store)-before, int64(6*extentBytes*11/10); added > limit {
		t.Errorf("second capture stored %d bytes, expected at most %d", added, limit)
	}
}

// captureIntoCache captures source once its file is old enough to be cached.
func captureIntoCache(t *testing.T, store *Store, source *Source) {
	if isReliable, _ := source.hasReliableChangeTimes(); !isReliable {
		sandboxtest.SkipIfUnavailable(t, errors.New("the temporary directory's file system disables the cache"))
	}
	source.racyWindow, source.maxUncachedFileCount = 20*time.Millisecond, 0
	time.Sleep(2 * source.racyWindow)
	captureState(t, store, source, 1)
	if cachedCount := len(source.getCache().unchangedFiles); cachedCount != 1 {
		t.Fatalf("cache has %d files, expected 1", cachedCount)
	}
}

func TestCaptureDetectsStoreToAlreadyDirtyMappedPage(t *testing.T) {
	source, store := createSource(t, 1<<20), NewStore(t.TempDir())
	file, err := os.OpenFile(filepath.Join(source.directory, "state"), os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	mapped, err := unix.Mmap(int(file.Fd()), 0, 1<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapped)) }()
	mapped[0]++
	captureIntoCache(t, store, source)
	mapped[0]++
	requireRestores(t, store, captureState(t, store, source, 2).Version, source)
}

func TestCaptureDetectsWriteThatRestoresModificationTime(t *testing.T) {
	source, store := createSource(t, 1000), NewStore(t.TempDir())
	path, modifiedAt := filepath.Join(source.directory, "state"), time.Unix(1000, 0)
	require.NoError(t, os.Chtimes(path, modifiedAt, modifiedAt))
	captureIntoCache(t, store, source)
	writeFileAt(t, path, 0, []byte("changed"))
	require.NoError(t, os.Chtimes(path, modifiedAt, modifiedAt))
	requireRestores(t, store, captureState(t, store, source, 2).Version, source)
}

func TestCaptureDoesNotCacheRecentlyChangedFile(t *testing.T) {
	source := createSource(t, 1000)
	source.racyWindow, source.maxUncachedFileCount = time.Hour, 0
	captureState(t, NewStore(t.TempDir()), source, 1)
	if cachedCount := len(source.getCache().unchangedFiles); cachedCount != 0 {
		t.Errorf("cache has %d files, expected 0", cachedCount)
	}
}

func TestCaptureRereadsCachedFileAfterRelease(t *testing.T) {
	source, store := createSource(t, 100_000), NewStore(t.TempDir())
	captureIntoCache(t, store, source)
	require.NoError(t, store.ReleaseObject(testObject))
	requireRestores(t, store, captureState(t, store, source, 2).Version, source)
}

func TestCaptureRefusesDataOverQuota(t *testing.T) {
	source, store := createSource(t, 1000), NewStore(t.TempDir())
	request := CaptureRequest{Object: testObject, State: source, Result: source, MaxBytes: 1999}
	_, err := store.Capture(t.Context(), request)
	requireErrorIs(t, err, ErrTooLarge)
	request.MaxBytes++
	_, err = store.Capture(t.Context(), request)
	require.NoError(t, err)
}

func TestCaptureNeverReplacesVersion(t *testing.T) {
	source, store := createSource(t, 1000), NewStore(t.TempDir())
	first := captureState(t, store, source, 1)
	_, err := store.Capture(t.Context(), CaptureRequest{Object: testObject, Version: first.Version, State: createSource(t, 999)})
	requireErrorIs(t, err, ErrConflict)
	requireRestores(t, store, first.Version, source)
}

func TestCaptureRepeatsStateOfEarlierVersion(t *testing.T) {
	source, store := createSource(t, 100_000), NewStore(t.TempDir())
	first := captureState(t, store, source, 1).Version
	request := CaptureRequest{Object: testObject, Version: Version{1, 2}, State: createSource(t, 5), RepeatStateOf: &first}
	second, err := store.Capture(t.Context(), request)
	require.NoError(t, err)
	require.NoError(t, store.ReleaseBefore(t.Context(), testObject, second.Version))
	requireRestores(t, store, second.Version, source)

	writeFileAt(t, listFilesWithSuffix(t, store, packSuffix)[0], 0, []byte("damage"))
	request.Version, request.RepeatStateOf = Version{1, 3}, &second.Version
	_, err = store.Capture(t.Context(), request)
	requireErrorIs(t, err, ErrCorrupt)
}

func TestReadFileStartsAtOffset(t *testing.T) {
	source, store := createSource(t, 3*minChunkSize), NewStore(t.TempDir())
	path := filepath.Join(source.directory, "state")
	writeFileAt(t, path, 6*minChunkSize, []byte("after a hole"))
	require.NoError(t, os.Symlink("state", filepath.Join(source.directory, "link")))
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	tree, err := store.openTree(testObject, captureState(t, store, source, 1).Version, StateTree)
	require.NoError(t, err)
	defer tree.close()
	for _, offset := range []int{0, 1, minChunkSize, 4*minChunkSize + 5, len(expected)} {
		var actual bytes.Buffer
		require.NoError(t, tree.readFile(t.Context(), "state", int64(offset), &actual))
		if !bytes.Equal(actual.Bytes(), expected[offset:]) {
			t.Errorf("content from offset %d differs", offset)
		}
	}
	requireErrorIs(t, tree.readFile(t.Context(), "link", 0, &bytes.Buffer{}), ErrNotFound)
}

func TestDecodeManifestRefusesUnsafeEntries(t *testing.T) {
	symlink := &pb.Entry{Path: []byte("link"), Kind: pb.EntryKind_ENTRY_KIND_SYMLINK, Target: []byte("..")}
	for name, entry := range map[string]*pb.Entry{
		"parent path":          {Path: []byte("../file")},
		"absolute path":        {Path: []byte("/file")},
		"root path":            {Path: []byte(".")},
		"empty path":           {},
		"path through symlink": {Path: []byte("link/file")},
		"missing parent":       {Path: []byte("directory/file")},
		"duplicate path":       {Path: []byte("link")},
		"missing chunks":       {Path: []byte("file"), Size: 1},
		"hard link to outside": {Path: []byte("file"), Kind: pb.EntryKind_ENTRY_KIND_HARD_LINK, Target: []byte("../file")},
		"hard link to symlink": {Path: []byte("file"), Kind: pb.EntryKind_ENTRY_KIND_HARD_LINK, Target: []byte("link")},
	} {
		encoded, err := proto.Marshal(&pb.Manifest{ChunkSize: minChunkSize, Entries: []*pb.Entry{symlink, entry}})
		require.NoError(t, err)
		if _, err := decodeManifest(encoded); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: error = %v, expected %v", name, err, ErrCorrupt)
		}
	}
}

func FuzzDecodeManifest(f *testing.F) {
	seed, err := proto.Marshal(&pb.Manifest{ChunkSize: minChunkSize, Entries: []*pb.Entry{
		{Path: []byte("a"), Kind: pb.EntryKind_ENTRY_KIND_DIRECTORY},
		{Path: []byte("a/b"), Size: 5, ChunkDigests: generateBytes(1, digestSize)},
	}})
	require.NoError(f, err)
	f.Add(seed)
	seed, err = proto.Marshal(&pb.Manifest{ChunkSize: 2 * minChunkSize, IsCompact: true, Entries: []*pb.Entry{
		{Path: []byte("a"), Kind: kindDirectory},
		{Path: []byte("b"), ParentNumber: 1, Size: 5000, ChunkDigests: generateBytes(1, digestSize), HoleSizes: []int64{4096}, ChunkSizes: []int64{904}},
		{Path: []byte("c"), Kind: kindHardLink, OriginalNumber: 2},
	}})
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		manifest, err := decodeManifest(encoded)
		if err != nil {
			return
		}
		for _, e := range manifest.entries {
			if !filepath.IsLocal(e.getPath()) {
				t.Errorf("accepted path %q", e.getPath())
			}
		}
		for c := range manifest.iterateChunks() {
			if c.size <= 0 || c.size > maxChunkSize {
				t.Errorf("accepted a chunk of %d bytes", c.size)
			}
		}
	})
}

func TestRestoreSetsModeOfRoot(t *testing.T) {
	store, source, directory := NewStore(t.TempDir()), createSource(t, 100), filepath.Join(t.TempDir(), "restored")
	const expected = os.ModeDir | os.ModeSetgid | 0o751
	require.NoError(t, os.Chmod(source.directory, expected))

	require.NoError(t, store.NewRestorer(testObject, StateTree, directory).Restore(t.Context(), captureState(t, store, source, 1).Version))

	info, err := os.Stat(directory)
	if require.NoError(t, err); info.Mode() != expected {
		t.Errorf("mode = %v, expected %v", info.Mode(), expected)
	}
}
