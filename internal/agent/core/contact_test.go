package core_test

import (
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/driver"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestResultWithAGroundReplicaReachesItsPartnerOutOfContact(t *testing.T) {
	h, task, _ := startGrantedJob(t)
	object := newObject(1, nil)
	object.Replicas[2].IsGround = true
	h.connect(task, object)
	h.disconnect()
	h.cell.NotifyExit(h.now, 1, 1, driver.Exit{})
	h.cell.Advance(h.now)
	h.capture(core.PurposeResult)

	if operation := h.findOperation(core.OperationReplicate); operation == nil || !slices.Equal(operation.Cells, []string{"a"}) {
		t.Fatalf("replication = %+v, expected one to the partner alone", operation)
	}
	h.replicate("a")
	h.degrade()
	h.complete(core.OperationOffer, core.Result{})

	h.connect(task, object)
	h.replicate("a", "b")
	if exit := takeReport(h, (*pb.Report).GetExit); len(exit.Receipts) != 3 {
		t.Errorf("exit = %v, expected three receipts", exit)
	}
}
