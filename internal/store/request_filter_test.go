package store

import (
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// waitForFilter waits until readers use a filter other than previous, and returns it.
func (f *fixture) waitForFilter(previous *requestFilter) *requestFilter {
	for f.filter.Load() == previous {
		f.wakeWriter.Notify()
		time.Sleep(time.Millisecond)
	}
	return f.filter.Load()
}

func TestFullFilterPassesEveryAddedKeyAndFewOthers(t *testing.T) {
	filter := newRequestFilter(0)
	keyCount := int(filter.remainingKeyCount.Load())
	for index := range keyCount {
		filter.add(appendRequestKey(nil, &ledgerpb.Task{Tenant: "a", RequestId: strconv.Itoa(index)}))
	}
	falsePositiveCount := 0
	for index := range keyCount {
		if !filter.mayContain(appendRequestPrefix(nil, "a", strconv.Itoa(index))) {
			t.Fatalf("request_id=%d was added, and does not pass", index)
		}
		if filter.mayContain(appendRequestPrefix(nil, "b", strconv.Itoa(index))) {
			falsePositiveCount++
		}
	}
	if falsePositiveCount > keyCount/100 {
		t.Errorf("%d of %d absent keys pass, expected at most 1%%", falsePositiveCount, keyCount)
	}
}

func TestLookupFindsEveryTaskAcrossFilterRebuilds(t *testing.T) {
	fs := vfs.NewMem()
	f := openFixture(t, Config{FS: fs})
	var keys []RequestKey
	checkLookup := func() {
		t.Helper()
		f.waitUntilWritten()
		for index, task := range require.Value(f.FindFinishedTasks(keys)).Tasks {
			if task == nil {
				t.Fatalf("lookup misses request %d of %d", index, len(keys))
			}
		}
	}
	// Writes go on during each rebuild.
	for filter := f.waitForFilter(nil); len(keys) < 2000; filter = f.filter.Load() {
		for filter.remainingKeyCount.Store(0); f.filter.Load() == filter; f.waitUntilWritten() {
			keys = append(keys, RequestKey{"a", strconv.Itoa(len(keys))})
			f.putTask("a", keys[len(keys)-1].RequestID, succeeded)
		}
		if len(keys)%4 == 0 {
			checkLookup()
		}
	}
	checkLookup()
	f.close()
	f = openFixture(t, Config{FS: fs})
	checkLookup()
	f.waitForFilter(nil)
	checkLookup()
}
