package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestTenantWithExcessPointersIsFullAcrossARestart(t *testing.T) {
	// The estimate of a record's size grows with its decisions, so these pointers count as much as millions of real ones.
	const retention, decisionCount = 80_000, ledger.DecisionVersionStride
	fs := vfs.NewCrashableMem()
	f := openFixture(t, Config{FS: fs})
	f.commit(&ledgerpb.Transaction{Policy: &ledgerpb.Policy{TaskRetention: retention, HistoryLimit: 10_000}})
	for index := range ledger.DefaultLiveTasks * pointerBytesPerLiveTask / (decisionCount * decisionBytes) {
		f.commit(&ledgerpb.Transaction{Tasks: []*ledgerpb.Task{{
			Id: f.state.Sequence() + 1, Tenant: "forwarded", RequestId: fmt.Sprint(index), Spec: &ledgerpb.Spec{},
			Status: ledgerpb.Status_STATUS_FORWARDED, Decision: &ledgerpb.Decision{Version: decisionCount},
		}}})
	}
	f.expectFullTenants("after the flood", "forwarded")
	require.NoError(t, f.Flush())

	restarted := openFixture(t, Config{FS: fs.CrashClone(vfs.CrashCloneCfg{})})
	restarted.expectFullTenants("after a restart", "forwarded")
	restarted.now = f.now + 2*retention
	restarted.commit(&ledgerpb.Transaction{})
	restarted.expectFullTenants("after the retention")
}
