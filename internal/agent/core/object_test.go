package core_test

import (
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestUnlistedObjectIsDeletedOnlyAfterFullSchedule(t *testing.T) {
	h := newDisconnectedHarness(t, core.Config{StoredObjects: []uint64{1, 2}})
	h.put()
	h.elapse(hour)
	h.expectNoOperation(core.OperationDelete)
	h.connect(newObject(1, nil))
	if operation := h.complete(core.OperationDelete, core.Result{}); operation.ID != 2 || len(h.operations) != 0 {
		t.Errorf("operations = %+v and %v, expected only the deletion of object 2", operation, h.operations)
	}
}

func TestPushAndDeletionExcludeEachOther(t *testing.T) {
	object := newObject(1, nil)
	h := newHarness(t, object)
	for _, access := range []struct {
		id            uint64
		peer          string
		expectedGrant uint64
	}{{2, "a", 0}, {2, "", 0}, {1, "stranger", 0}, {1, "a", 1}} {
		if grant := h.cell.BeginPush(access.id, access.peer); grant != access.expectedGrant {
			t.Fatalf("grant for %+v = %d", access, grant)
		}
	}
	h.apply(&agentpb.ScheduleUpdate{RemovedObjectIds: []uint64{1}})
	h.expectNoOperation(core.OperationDelete)
	h.cell.EndPush(1)
	h.cell.Advance(h.now)
	object.Replicas[0].Grant = 9
	h.put(object)
	if grant := h.cell.BeginPush(1, "a"); grant != 0 {
		t.Fatalf("grant during the deletion = %d, expected 0", grant)
	}
	h.complete(core.OperationDelete, core.Result{})
	if grant := h.cell.BeginPush(1, "a"); grant != 9 {
		t.Errorf("grant after the deletion = %d, expected 9", grant)
	}
}

func TestScrubReportsLossAndFetchRepairsIt(t *testing.T) {
	object := newObject(1, newContent(1, 3))
	h := newDisconnectedHarness(t, core.Config{ScrubInterval: hour})
	h.connect(object)
	h.complete(core.OperationCheck, core.Result{})
	h.elapse(hour)
	if operation := h.complete(core.OperationCheck, core.Result{Status: core.StatusLost}); !operation.Scrub {
		t.Fatalf("check = %+v, expected a scrub", operation)
	}
	if report := takeReport(h, (*pb.Report).GetCopy); report.Verified || report.Sequence != 3 {
		t.Fatalf("report = %v, expected the loss of sequence 3", report)
	}
	object.Replicas[0].Verified, object.Replicas[2].Retiring = false, true
	h.put(object)
	h.expectNoOperation(core.OperationFetch)
	object.Replicas[0].Fetching = true
	h.put(object)
	if operation := h.complete(core.OperationFetch, core.Result{}); !slices.Equal(operation.Cells, []string{"a", "b"}) {
		t.Errorf("holders = %v, expected the retiring one last", operation.Cells)
	}
	if report := takeReport(h, (*pb.Report).GetCopy); !report.Verified {
		t.Errorf("report = %v, expected a verified copy", report)
	}
}

func TestCorruptCheckpointIsFetchedBeforeStart(t *testing.T) {
	task, object := newTask(1, watt, hour), newObject(1, newContent(1, 3))
	task.Spec.StateBytes, task.Epoch, task.Checkpoint = 1, 2, &pb.Checkpoint{Content: object.Content}
	h := newHarness(t, task, object)
	h.complete(core.OperationStart, core.Result{Status: core.StatusLost})
	h.complete(core.OperationCheck, core.Result{}) // It began earlier, and read no chunk.
	if report := takeReport(h, (*pb.Report).GetCopy); report.Verified {
		t.Fatalf("report = %v, expected a loss", report)
	}
	object.Replicas[0].Verified, object.Replicas[0].Fetching = false, true
	h.put(object)
	h.expectNoOperation(core.OperationStart)
	h.complete(core.OperationFetch, core.Result{})
	h.complete(core.OperationStart, core.Result{})
	h.expectPower(watt)
}

func TestReconciliationDeletesNothingAndListsEverything(t *testing.T) {
	h := newDisconnectedHarness(t, core.Config{StoredObjects: []uint64{1, 2}})
	h.connect(&pb.Cell{Reconciliation: pb.Reconciliation_RECONCILIATION_INVENTORY_DUE}, newObject(1, newContent(1, 1)))
	if operation := h.complete(core.OperationCheck, core.Result{}); !operation.KeepsVersions {
		t.Errorf("check = %+v, expected it to keep older versions", operation)
	}
	h.expectNoOperation(core.OperationList)
	h.cell.SetSensorLost(false)
	h.cell.Advance(h.now)
	versions := make([]*pb.StoredVersion, 1_500)
	h.complete(core.OperationList, core.Result{Versions: versions})
	takeReport(h, (*pb.Report).GetInventory)
	h.refuseLastReport()
	h.elapse(second)
	h.complete(core.OperationList, core.Result{Versions: versions})
	h.cell.ApplyResult(h.now, h.lastNumber)
	h.cell.Advance(h.now)
	if parts := takeReports(h, (*pb.Report).GetInventory); len(parts) != 2 || parts[0].IsLast || !parts[1].IsLast || len(parts[1].Versions) != 500 {
		t.Fatalf("part count = %d, expected one of 1000 versions and a last one of 500", len(parts))
	}
	h.put(&pb.Cell{Reconciliation: pb.Reconciliation_RECONCILIATION_INVENTORY_RECEIVED})
	h.expectNoOperation(core.OperationDelete)
	h.put(&pb.Cell{})
	if h.complete(core.OperationDelete, core.Result{}).ID != 2 || h.complete(core.OperationCheck, core.Result{}).KeepsVersions {
		t.Error("garbage is not collected after the reconciliation")
	}
}

func TestObjectOfTaskCancelledBeforeItsFirstCheckpointKeepsOnlyLogs(t *testing.T) {
	h := newHarness(t)
	task, object := h.startJob(1, hour)
	h.checkpoint()
	object.ExpiresAt = hour
	h.apply(&agentpb.ScheduleUpdate{RemovedTaskIds: []uint64{task.Id}, Objects: []*pb.Object{object}})
	h.expectNoOperation(core.OperationDelete)
	h.complete(core.OperationStop, core.Result{})
	first := h.complete(core.OperationDelete, core.Result{})
	h.expectNoOperation(core.OperationDelete)
	h.apply(&agentpb.ScheduleUpdate{RemovedObjectIds: []uint64{object.Id}})
	if last := h.complete(core.OperationDelete, core.Result{}); !first.KeepsLogs || last.KeepsLogs {
		t.Errorf("KeepsLogs = %t and then %t, expected the logs to go only with the object", first.KeepsLogs, last.KeepsLogs)
	}
}
