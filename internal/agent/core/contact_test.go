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

func TestHolderOutOfContactTakesTheNewerRecordOfAPush(t *testing.T) {
	for name, test := range map[string]struct {
		isInContact   bool
		grant         uint64
		expectedToken uint64
	}{
		"newer than the schedule": {grant: 50, expectedToken: 50},
		"older than the schedule": {grant: 1},
		"in contact":              {isInContact: true, grant: 50},
	} {
		t.Run(name, func(t *testing.T) {
			h, record := newHarness(t), newObject(7, nil)
			for _, replica := range record.Replicas {
				replica.Grant = test.grant
			}
			if !test.isInContact {
				h.disconnect()
			}
			h.elapse(5 * second)

			h.cell.ApplyPeerRecord(h.now, record)

			if token := h.cell.BeginPush(record.Id, "a"); token != test.expectedToken {
				t.Errorf("BeginPush() = %d, expected %d", token, test.expectedToken)
			}
		})
	}
}

func TestCopyWithThePeersRecordOutlastsAnEarlierFullSchedule(t *testing.T) {
	h, record := newHarness(t), newObject(7, nil)
	record.Replicas[0].Grant = 50
	h.disconnect()
	h.elapse(5 * second)
	h.cell.ApplyPeerRecord(h.now, record)
	h.cell.BeginPush(record.Id, "a")
	h.cell.EndPush(record.Id)

	h.register()
	h.put(record)
	h.cell.ApplyResult(h.now, h.lastNumber)
	h.elapse(second)

	h.expectNoOperation(core.OperationDelete)
}
