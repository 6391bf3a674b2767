package store

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestPointersToUnfinishedTasksAreNoHistory(t *testing.T) {
	f := openFixture(t, Config{FS: vfs.NewMem()})
	f.commit(&ledgerpb.Transaction{Policy: &ledgerpb.Policy{HistoryLimit: 1_000}})
	for index := range 20 {
		f.putTask("tenant", fmt.Sprint(index), ledgerpb.Status_STATUS_FORWARDED)
	}
	f.waitUntilWritten()

	var violation error
	if f.ListFullTenants()["tenant"] {
		violation = errors.New("a tenant without a finished task has reached the history limit")
	}
	require.ExpectedFailure(t, "pointers-count-as-history", violation)
}
