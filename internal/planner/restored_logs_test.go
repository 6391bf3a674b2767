package planner

import (
	"slices"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestRestoreReportsLogsThatWereLostWithTheirCells(t *testing.T) {
	for _, disks := range []string{"intact", "replaced", "missing"} {
		t.Run(disks, func(t *testing.T) {
			s := newTestShard(t, len(restoredCells), 1)
			task := s.submit("job", 100, minute, 10*hour, asProgram, func(spec *pb.Spec) { spec.EarliestStart = s.now + hour })
			s.submit("not due", 100, minute, 10*hour, asProgram, func(spec *pb.Spec) { spec.EarliestStart = s.now + 3*hour })
			s.expectStatus("job", pb.Status_STATUS_PENDING)
			// The program runs and prints after the backup. Then the servers are lost.
			s.restore(2 * hour)
			for index, cell := range restoredCells {
				if disks == "replaced" {
					s.register(cell, &pb.Agent{DiskId: uint64(100 + index), BootId: 1})
				}
				if disks != "missing" {
					s.sendInventory(cell, &pb.InventoryReport{})
				}
			}

			s.execute(newFinishCommand(disks == "missing"))
			s.execute(&pb.Command{Kind: &pb.Command_Cancel{Cancel: &pb.TaskKey{Tenant: task.Tenant, RequestId: task.RequestId}}})
			s.submit("later", 100, minute, 10*hour, asProgram)

			lostDisks := slices.DeleteFunc(slices.Collect(s.state.Settings("")), func(setting *pb.Setting) bool { return !strings.HasPrefix(setting.Key, ledger.LostDiskPrefix) })
			for requestID, expected := range map[string]bool{"job": disks != "intact", "not due": false, "later": false} {
				expectEqual(t, requestID+" may have lost logs", ledger.FindRestoreWithLostLogs(s.tasks[requestID], lostDisks) != 0, expected)
			}
		})
	}
}
