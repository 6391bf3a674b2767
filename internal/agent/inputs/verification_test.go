package inputs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// stageFile returns a Staging whose only input is a file of sizeBytes, and that file.
func stageFile(t *testing.T, sizeBytes int64) (*Staging, *os.File) {
	var file *os.File
	s := NewStaging(NewCache(t.TempDir(), &testBudget{}), nil)
	s.entries = []*entry{require.Value(s.cache.acquire(t.Context(), "key", func(e *entry) error {
		file = require.Value(os.Create(filepath.Join(e.directory, "file")))
		return file.Truncate(sizeBytes)
	}))}
	t.Cleanup(func() { file.Close() })
	require.NoError(t, s.VerifyEntries(t.Context(), CheckContent))
	return s, file
}

// damageSilently changes file as a fault below the file system would, for which its inode gives no evidence.
func damageSilently(t *testing.T, e *entry, file *os.File) {
	require.Value(file.WriteAt([]byte{1}, 0))
	e.lastVerification.inodeChecksum = require.Value(computeInodeChecksum(t.Context(), e.directory))
}

func TestEveryCheckFindsAWriteToALargeInput(t *testing.T) {
	s, file := stageFile(t, maxAlwaysReadBytes+1)
	require.WaitUntil(t, "a write has changed the inode", func() bool { // Its times have the resolution of a clock tick.
		require.Value(file.WriteAt([]byte{1}, 0))
		return require.Value(computeInodeChecksum(t.Context(), s.entries[0].directory)) != s.entries[0].lastVerification.inodeChecksum
	})
	if err := s.VerifyEntries(t.Context(), CheckInodes); !errors.Is(err, ErrDamaged) {
		t.Errorf("error = %v, expected %v", err, ErrDamaged)
	}
	require.Value(file.WriteAt([]byte{0}, 0))
	if err := s.VerifyEntries(t.Context(), CheckContent); !errors.Is(err, ErrDamaged) {
		t.Errorf("error after a repair = %v, expected %v", err, ErrDamaged)
	}
}

func TestChecksFindSilentDamage(t *testing.T) {
	for name, test := range map[string]struct {
		sizeBytes int64
		depth     CheckDepth
	}{
		"small input":               {maxAlwaysReadBytes / 2, CheckInodes},
		"large input that is due":   {maxAlwaysReadBytes + 1, CheckContentIfDue},
		"large input at the result": {maxAlwaysReadBytes + 1, CheckContent},
	} {
		s, file := stageFile(t, test.sizeBytes)
		damageSilently(t, s.entries[0], file)
		if last := &s.entries[0].lastVerification; test.depth == CheckContentIfDue {
			last.startedAt = last.startedAt.Add(-contentCheckCostRatio * last.duration)
		}
		if err := s.VerifyEntries(t.Context(), test.depth); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: error = %v, expected %v", name, err, ErrDamaged)
		}
	}
}

func TestCheckpointSoonAfterAPassFindsSilentDamageOfALargeInput(t *testing.T) {
	s, file := stageFile(t, maxAlwaysReadBytes+1)
	s.entries[0].lastVerification.duration = time.Minute
	damageSilently(t, s.entries[0], file)
	var violation error
	if err := s.VerifyEntries(t.Context(), CheckContentIfDue); !errors.Is(err, ErrDamaged) {
		violation = fmt.Errorf("error = %v, expected %v", err, ErrDamaged) //nolint:errorlint // err is nil.
	}
	require.ExpectedFailure(t, "large-input-decays-between-checks", violation)
}

func TestCheckOfInodesReadsABoundedTotal(t *testing.T) {
	s, _ := stageFile(t, maxAlwaysReadBytes*2/3)
	other, _ := stageFile(t, maxAlwaysReadBytes*2/3)
	s.entries = append(s.entries, other.entries...)
	startedAt := time.Now()

	require.NoError(t, s.VerifyEntries(t.Context(), CheckInodes))

	for index, e := range s.entries {
		if wasRead := !e.lastVerification.startedAt.Before(startedAt); wasRead != (index == 0) {
			t.Errorf("entry %d: wasRead = %t, expected a read of the first entry only", index, wasRead)
		}
	}
}
