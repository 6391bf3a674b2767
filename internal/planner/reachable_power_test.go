package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestTaskThatNoSingleCellCanRunIsUnlikely(t *testing.T) {
	for name, test := range map[string]struct {
		restrictCell func(s *testShard, cell string)
		isUnlikely   bool
	}{
		"lasting cut": {func(s *testShard, cell string) { s.publish(cell, 1300) }, true},
		"late rise":   {func(s *testShard, cell string) { s.publish(cell, 1300, s.newStep(3*hour, 2000)) }, true},
		"timely rise": {func(s *testShard, cell string) { s.publish(cell, 1300, s.newStep(hour, 2000)) }, false},
		"cordon": {func(s *testShard, cell string) {
			s.execute(&pb.Command{Kind: &pb.Command_CordonCell{CordonCell: cell}})
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 2, 4)
			for _, cell := range []string{"p0-c0", "p0-c1", "p0-c2", "p0-c3"} {
				test.restrictCell(s, cell)
			}

			task := s.submit("large", 1500, minute, 2*hour, func(spec *pb.Spec) { spec.Platforms = []string{"p0"} })

			outlook := s.tryCommand(&pb.Command{Kind: &pb.Command_Explain{Explain: &pb.TaskKey{Tenant: task.Tenant, RequestId: "large"}}}).Task
			expectEqual(t, "unlikely in the decision", task.Decision.WindowUnlikely, test.isUnlikely)
			expectEqual(t, "unlikely in the outlook", outlook.Decision.WindowUnlikely, test.isUnlikely)
		})
	}
}
