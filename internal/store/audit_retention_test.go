package store

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestAuditRecordsExpire(t *testing.T) {
	f := openFixture(t, Config{})
	f.commitAfter(0, &ledgerpb.Transaction{Audit: &ledgerpb.AuditRecord{Target: "cell"}})
	f.finishTask("task", &ledgerpb.Spec{})

	for range 100 {
		f.commitAfter(ledger.DefaultTaskRetention, &ledgerpb.Transaction{})
	}

	f.expectTaskCount("after 100 retentions", 0)
	entries, _, err := f.ListAudit(0, Page{Size: 1})
	require.NoError(t, err)
	var violation error
	if len(entries) > 0 {
		violation = fmt.Errorf("audit = %v after 100 retentions, expected no record", entries)
	}
	require.ExpectedFailure(t, "audit-records-never-expire", violation)
}
