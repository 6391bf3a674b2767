package inputs

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

type testBudget struct{ unreservedBytes int64 }

func (b *testBudget) GetUnreservedBytes() int64 { return b.unreservedBytes }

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

func TestEntryOfAnEarlierProcessExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := NewCache(t.TempDir(), &testBudget{unreservedBytes: 1 << 20})
		require.NoError(t, cache.Reopen([]*agentpb.CachedInput{{Key: "key", Number: 1}}))

		time.Sleep(maxIdleTime + 2*trimInterval)

		if index := cache.ListEntries(); len(index) != 0 {
			t.Errorf("entries = %v, expected none", index)
		}
	})
}
