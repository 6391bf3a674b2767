package replication

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// A job that overruns copies a point to its partner although the interval exceeds its duration.
func TestPartnerPointOfOverrunningJobNeedsSuccessor(t *testing.T) {
	point := &ledgerpb.Content{Epoch: 1, Sequence: 1}
	task := &ledgerpb.Task{
		Status: ledgerpb.Status_STATUS_STARTED, Cell: "own", Spec: &ledgerpb.Spec{Duration: 1_000},
		Recovery: &ledgerpb.Recovery{PartnerInterval: 1_500, Points: []*ledgerpb.Checkpoint{{Content: point}}},
	}
	drained := &ledgerpb.Replica{Cell: "drained", Point: point, Retiring: true}
	object := &ledgerpb.Object{Replicas: []*ledgerpb.Replica{{Cell: "own", Point: point}, drained, {Cell: "successor"}}}

	if count := countMissingSpares(object, task, point, drained); count != 1 {
		t.Errorf("missing spares = %d, expected 1", count)
	}
}
