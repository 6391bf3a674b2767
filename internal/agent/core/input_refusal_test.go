package core_test

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestHandoffReportsTheInputRefusalOfItsTarget(t *testing.T) {
	h := newHarness(t)
	h.pauseForMove()
	h.complete(core.OperationReplicate, core.Result{Receipts: []*pb.Receipt{{Cell: "a"}, {Cell: "b"}}, InputRefusal: "no space"})
	if report := takeReport(h, (*pb.Report).GetCheckpoint); report.InputRefusal != "no space" {
		t.Errorf("report = %v, expected input_refusal", report)
	}
}
