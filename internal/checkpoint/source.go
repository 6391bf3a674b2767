package checkpoint

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// defaultRacyWindow exceeds the coarsest timestamp granularity of the supported
// file systems (1 s) plus a clock tick.
const defaultRacyWindow = 1100 * time.Millisecond

// Source is a directory that is captured repeatedly. It remembers the chunks of
// files that are known not to have changed, so that they are not read again.
//
// An unchanged fingerprint does not by itself prove unchanged content:
//
//   - A write in the same timestamp tick as the previous one leaves the change
//     time as it was. So a file changed within the racy window is never cached.
//   - write(2) sets the change time before it copies. So the capture first
//     waits for the inode lock that the write holds.
//   - A store through mmap sets the change time only when it faults on a clean
//     page. So the capture writes the file's dirty pages back before reading,
//     which write-protects them: every later store faults.
//
// The last two rely on the file system, so files are cached only on ext4, XFS
// and Btrfs. Elsewhere (tmpfs, overlayfs) every capture reads every file.
type Source struct {
	directory  string
	racyWindow time.Duration
	// Caching a file costs its writeback. That does not pay in a tree of up to this
	// many files whose stored chunks are all read again anyway.
	maxUncachedFileCount int
	// isDense makes the manifest independent of how the file system allocates the files.
	isDense bool

	digests *digestCache

	mutex sync.Mutex
	cache *fileCache
}

// fileCache describes the last capture.
type fileCache struct {
	chunkSize int64
	// unchangedFiles holds the files whose content is the same as long as their fingerprint is.
	unchangedFiles map[fingerprint]fileContent
	// alignedFiles is a result of indexAlignedFiles.
	alignedFiles map[string]fileContent
}

// NewSource returns a Source for directory. Keep it as long as the job runs.
func NewSource(directory string) *Source {
	return &Source{directory: directory, racyWindow: defaultRacyWindow, maxUncachedFileCount: 64, cache: &fileCache{}, digests: newDigestCache()}
}

// getCache returns the current cache, which is immutable.
func (s *Source) getCache() *fileCache {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.cache
}

func (s *Source) setCache(cache *fileCache) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cache = cache
}

// hasReliableChangeTimes reports whether the directory's file system is one on
// which files may be cached.
func (s *Source) hasReliableChangeTimes() (bool, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(s.directory, &status); err != nil {
		return false, &os.PathError{Op: "statfs", Path: s.directory, Err: err}
	}
	switch status.Type {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC:
		return true, nil
	}
	return false, nil
}

// waitForWrites returns once the writes to file that are in progress have ended. An O_DIRECT overwrite holds the
// inode lock only shared. removexattr(2) takes it exclusively before any check, and changes nothing for an absent name.
func waitForWrites(file *os.File) {
	_ = unix.Fremovexattr(int(file.Fd()), "user.umbra.absent") // It always fails.
}

// writeBackRange writes back the dirty pages of a range of file.
func writeBackRange(file *os.File, offset, length int64) error {
	return os.NewSyscallError("sync_file_range",
		unix.SyncFileRange(int(file.Fd()), offset, length, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT))
}
