package store

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func (f *fixture) expectFullTenants(stage string, expected ...string) {
	f.t.Helper()
	f.waitUntilWritten()
	if actual := slices.Sorted(maps.Keys(f.ListFullTenants())); !slices.Equal(actual, expected) {
		f.t.Fatalf("full tenants %s = %q, expected %q", stage, actual, expected)
	}
}

func TestTenantIsFullUntilItsHistoryExpires(t *testing.T) {
	const retention = 80_000
	fs := vfs.NewCrashableMem()
	f := openFixture(t, Config{FS: fs})
	f.commit(&ledgerpb.Transaction{Policy: &ledgerpb.Policy{TaskRetention: retention, HistoryLimit: 10_000}})
	for index := range 100 {
		f.now += retention / 10
		f.putTask("steady", fmt.Sprint(index), succeeded)
	}
	f.expectFullTenants("at a low rate")
	for index := range 100 {
		f.putTask("flooding", fmt.Sprint(index), succeeded)
	}
	f.expectFullTenants("after the flood", "flooding")
	if err := f.Flush(); err != nil {
		t.Fatal(err)
	}

	restarted := openFixture(t, Config{FS: fs.CrashClone(vfs.CrashCloneCfg{})})
	restarted.expectFullTenants("after a restart", "flooding")
	restarted.now = f.now + retention + 1
	restarted.commit(&ledgerpb.Transaction{})
	restarted.expectFullTenants("after the retention")
}

func TestVersionsThatARestoreHasSkippedAreNotCountedAsHistory(t *testing.T) {
	f := openFixture(t, Config{FS: vfs.NewMem()})
	f.commit(&ledgerpb.Transaction{Policy: &ledgerpb.Policy{HistoryLimit: 10_000}})
	task := ledger.CopyMessage(f.putTask("restored", "task", pending))
	task.Status, task.Decision = succeeded, &ledgerpb.Decision{Version: 3_600_000*ledger.DecisionVersionStride + 2}
	f.commit(&ledgerpb.Transaction{Tasks: []*ledgerpb.Task{task}})
	f.expectFullTenants("after a task with two decisions")
}
