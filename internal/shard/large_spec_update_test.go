package shard

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestUpdateDoesNotReplicateALargeSpecAgain(t *testing.T) {
	leader := newFollower(t)
	leader.isUpgraded = func() bool { return true }
	specCount := 0
	leader.log.onPropose = func(entry []byte) { specCount += bytes.Count(entry, []byte(largeLabels["large"])) }
	leader.leadCells(1)
	submit := makeLargeSubmit("task")
	update := &ledgerpb.AmendCommand{
		Key: &ledgerpb.TaskKey{Tenant: "a", RequestId: "task"}, Changes: &ledgerpb.Amendment{Deadline: submit.GetSubmit().Spec.Deadline + 1},
	}

	for _, command := range []*ledgerpb.Command{submit, {Kind: &ledgerpb.Command_Update{Update: update}}} {
		call := leader.submit(command)
		if leader.settle(); call.results[0].Refusal != ledgerpb.Refusal_REFUSAL_NONE {
			t.Fatalf("result = %.200v, expected no refusal", call.results[0])
		}
	}

	var violation error
	if specCount > 1 {
		violation = fmt.Errorf("the log has %d copies of the spec, expected 1", specCount)
	}
	require.ExpectedFailure(t, "updates-copy-large-spec", violation)
}
