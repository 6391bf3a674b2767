package core_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestScrubReadsEveryCopyAlthoughAgentKeepsRestarting(t *testing.T) {
	ids := []uint64{1, 2, 3}
	var scrubbedIDs []uint64
	var savedID uint64
	for range ids {
		h := newDisconnectedHarness(t, core.Config{ScrubInterval: 24 * hour, StoredObjects: ids, ScrubbedID: savedID})
		h.connect(newObject(1, newContent(1, 1)), newObject(2, newContent(1, 1)), newObject(3, newContent(1, 1)))
		for range ids {
			h.complete(core.OperationCheck, core.Result{})
		}
		h.elapse(30 * second)
		if operation := h.complete(core.OperationCheck, core.Result{}); operation.Scrub && operation.SavesScrubPosition {
			scrubbedIDs, savedID = append(scrubbedIDs, operation.ID), operation.ID
		}
	}
	if !slices.Equal(scrubbedIDs, ids) {
		t.Errorf("scrubbed objects = %v, expected %v", scrubbedIDs, ids)
	}
}

func TestScrubReportsDamageWhileReadersKeepMeetingIt(t *testing.T) {
	h := newHarness(t, newObject(1, newContent(1, 3)))
	h.complete(core.OperationCheck, core.Result{})
	for range 2 {
		h.cell.SuspectObject(1)
		h.cell.Advance(h.now)
	}

	h.complete(core.OperationCheck, core.Result{Status: core.StatusLost})

	if report := takeReport(h, (*pb.Report).GetCopy); report.Verified {
		t.Errorf("report = %v, expected a loss", report)
	}
}

func TestLossIsReportedAlthoughTheObjectIsSuspectedAgain(t *testing.T) {
	h := newHarness(t, newObject(1, newContent(1, 3)))
	h.complete(core.OperationCheck, core.Result{})
	h.cell.SuspectObject(1)
	h.cell.Advance(h.now)
	h.complete(core.OperationCheck, core.Result{Status: core.StatusLost})
	takeReport(h, (*pb.Report).GetCopy)

	h.cell.SuspectObject(1)
	h.elapse(2 * second)

	if report := takeReport(h, (*pb.Report).GetCopy); report.Verified {
		t.Errorf("report = %v, expected the loss again, without another scrub", report)
	}
}

func TestScrubReadsPointAndCheckpoint(t *testing.T) {
	object := newObject(1, newContent(1, 3))
	object.Replicas[0].Point = newContent(1, 4)
	h := newHarness(t, object)
	h.complete(core.OperationCheck, core.Result{})
	h.complete(core.OperationCheck, core.Result{})

	h.cell.SuspectObject(1)
	h.cell.Advance(h.now)

	for _, expectedSequence := range []uint64{4, 3} {
		if operation := h.complete(core.OperationCheck, core.Result{}); !operation.Scrub || operation.Content.Sequence != expectedSequence {
			t.Errorf("check = %+v, expected a scrub of sequence=%d", operation, expectedSequence)
		}
	}
}

func TestDamagedHoldersRepairEachOther(t *testing.T) {
	object := newObject(1, newContent(1, 3))
	for _, replica := range object.Replicas {
		replica.Verified, replica.HadCopy = false, true
	}
	object.Replicas = append(object.Replicas, &pb.Replica{Cell: "empty", Grant: 2})
	h := newDisconnectedHarness(t, core.Config{StoredObjects: []uint64{1}})
	h.connect(object)
	h.complete(core.OperationCheck, core.Result{Status: core.StatusLost})

	h.complete(core.OperationFetch, core.Result{Status: core.StatusLost})
	h.elapse(second)
	operation := h.complete(core.OperationFetch, core.Result{})

	if !operation.IsSalvage || !slices.Equal(operation.Cells, []string{"b", "a"}) || !takeReport(h, (*pb.Report).GetCopy).Verified {
		t.Errorf("fetch = %+v, expected a salvage from the two former holders, and then a verified copy", operation)
	}
}

func TestLossIsReportedAlthoughTheDiskIsSlowerThanTheScrub(t *testing.T) {
	const objectCount = 12
	h := newDisconnectedHarness(t, core.Config{ScrubInterval: objectCount * second})
	var records []proto.Message
	for id := range uint64(objectCount) {
		records = append(records, newObject(1+id, newContent(1, 1)))
	}
	h.connect(records...)
	h.elapse(objectCount * second / 2)
	lost := h.complete(core.OperationCheck, core.Result{Status: core.StatusLost})

	h.elapse(objectCount * second)
	for range objectCount - 1 {
		h.complete(core.OperationCheck, core.Result{})
	}

	if report := takeReport(h, (*pb.Report).GetCopy); report.ObjectId != lost.ID || report.Verified {
		t.Errorf("report = %v, expected the loss of object %d", report, lost.ID)
	}
}
