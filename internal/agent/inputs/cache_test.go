package inputs

import (
	"archive/tar"
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

type testBudget struct {
	unreservedBytes int64
	tenantBytes     map[string]int64
	unpackedBytes   atomic.Int64
}

func (b *testBudget) GetUnreservedBytes() int64 { return b.unreservedBytes }

func (b *testBudget) GetTenantBytes(tenant string) int64 { return b.tenantBytes[tenant] }

func (b *testBudget) SetUnpackedBytes(byteCount int64) { b.unpackedBytes.Store(byteCount) }

func TestUnpackedEntriesAreChargedOnceWhileTheyAreUsed(t *testing.T) {
	const fileBytes = 1 << 20
	budget := &testBudget{unreservedBytes: fileBytes * 3 / 2}
	cache, archive := NewCache(t.TempDir(), budget), buildTar(tar.Header{Name: "file", Size: fileBytes})
	unpack := func(key string) (*entry, error) {
		return cache.acquire(t.Context(), key, func(e *entry) error {
			require.NoError(t, e.beginUnpacking("", 0))
			return markUnusable(t.Context(), extractTar(t.Context(), bytes.NewReader(archive), e.directory, unpackLimit{10 * fileBytes, e.chargeBytes}))
		})
	}
	first, shared := require.Value(unpack("first")), require.Value(unpack("first"))
	if _, err := unpack("second"); !errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrUnusable) {
		t.Errorf("error = %v, expected ENOSPC, which is no fault of the input", err)
	}
	first.release()
	require.WaitUntil(t, "one entry is charged", func() bool { return budget.unpackedBytes.Load()/fileBytes == 1 })

	shared.release()
	require.WaitUntil(t, "nothing is charged", func() bool { return budget.unpackedBytes.Load() == 0 })
	require.Value(unpack("second"))
	require.WaitUntil(t, "the unused entry yields its storage", func() bool {
		_, err := os.Stat(first.directory)
		return err != nil
	})
}

func TestConcurrentJobsShareOneFillAndRepeatAFailedOne(t *testing.T) {
	cache := NewCache(t.TempDir(), &testBudget{})
	var fillCount, failureCount atomic.Int64
	var jobs sync.WaitGroup
	for range 20 {
		jobs.Go(func() {
			if _, err := cache.acquire(t.Context(), "key", func(*entry) error {
				if fillCount.Add(1) == 1 {
					return errors.New("the source has failed")
				}
				return nil
			}); err != nil {
				failureCount.Add(1)
			}
		})
	}
	jobs.Wait()
	if fillCount.Load() != 2 || failureCount.Load() != 1 {
		t.Errorf("fills = %d, failures = %d, expected 2 and 1", fillCount.Load(), failureCount.Load())
	}
}

func TestOnlyUnusedEntriesYieldToReservationsTheOldestFirst(t *testing.T) {
	const entryBytes = 1 << 20
	cache := NewCache(t.TempDir(), &testBudget{unreservedBytes: entryBytes * 3 / 2})
	directories := map[string]string{}
	for _, key := range []string{"used", "old", "new"} {
		e := require.Value(cache.acquire(t.Context(), key, func(e *entry) error {
			return os.WriteFile(filepath.Join(e.directory, "file"), make([]byte, entryBytes), 0o600)
		}))
		directories[key] = e.directory
		if key != "used" {
			e.release()
		}
	}

	require.WaitUntil(t, "the older unused entry is removed", func() bool {
		_, err := os.Stat(directories["old"])
		return err != nil
	})
	require.Value(os.Stat(directories["used"]))
	require.Value(os.Stat(directories["new"]))
}

func TestPeerDoesNotWaitForAFillThatWaitsForAPeer(t *testing.T) {
	cache := NewCache(t.TempDir(), &testBudget{})
	require.Value(cache.acquire(t.Context(), "key", func(e *entry) error {
		e.setDependsOnPeer(true)
		if _, _, err := cache.OpenForPeer(t.Context(), "key"); err == nil {
			t.Error("an incomplete entry was served")
		}
		return nil
	}))
	_, _, err := cache.OpenForPeer(t.Context(), "key")
	require.NoError(t, err)
}

func TestDamagedEntryReachesNeitherALaterJobNorAPeer(t *testing.T) {
	cache := NewCache(t.TempDir(), &testBudget{})
	acquireFile := func() string {
		return filepath.Join(require.Value(cache.acquire(t.Context(), "key", func(e *entry) error {
			return os.WriteFile(filepath.Join(e.directory, "file"), []byte("intact"), 0o600)
		})).directory, "file")
	}
	require.NoError(t, os.WriteFile(acquireFile(), []byte("broken"), 0o600))

	path := acquireFile()
	if content := string(require.Value(os.ReadFile(path))); content != "intact" || acquireFile() != path {
		t.Errorf("a later job reads %q, expected one new and intact entry", content)
	}
	require.NoError(t, os.WriteFile(path, []byte("broken"), 0o600))
	if _, _, err := cache.OpenForPeer(t.Context(), "key"); err == nil {
		t.Error("a damaged entry was served to a peer")
	}
}

func TestJobsOfOneArchiveUnpackItInTheirOwnReservations(t *testing.T) {
	const fileBytes = 1 << 20
	cache, archive := NewCache(t.TempDir(), &testBudget{}), buildTar(tar.Header{Name: "file", Size: fileBytes})
	var jobs sync.WaitGroup
	var awaitSecondJob sync.Once
	for range 2 {
		jobs.Go(func() {
			if _, err := cache.acquire(t.Context(), "key", func(e *entry) error {
				awaitSecondJob.Do(func() {
					require.WaitUntil(t, "both jobs use the entry", func() bool {
						cache.mutex.Lock()
						defer cache.mutex.Unlock()
						return e.userCount == 2
					})
				})
				return errors.Join(e.beginUnpacking("", int64(len(archive))), extractTar(t.Context(), bytes.NewReader(archive), e.directory, unpackLimit{10 * fileBytes, e.chargeBytes}))
			}); err != nil {
				t.Errorf("on a cell without unreserved storage: %v", err)
			}
		})
	}
	jobs.Wait()
}

func TestUnpackingBorrowsOnlyFromItsOwnTenant(t *testing.T) {
	const fileBytes = 1 << 20
	for tenant, expected := range map[string]error{"owner": nil, "other": syscall.ENOSPC} {
		cache := NewCache(t.TempDir(), &testBudget{tenantBytes: map[string]int64{"owner": 2 * fileBytes}})

		_, err := cache.acquire(t.Context(), "key", func(e *entry) error {
			return errors.Join(e.beginUnpacking(tenant, 1), e.chargeBytes(fileBytes), os.Mkdir(e.directory, 0o700))
		})

		if !errors.Is(err, expected) {
			t.Errorf("tenant=%s: error = %v, expected %v", tenant, err, expected)
		}
	}
}
