package ledger

import (
	"testing"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestEncodingDoesNotDependOnMapOrder(t *testing.T) {
	entries := map[string]string{"a": "1", "b": "", "c": "3"}
	for _, spec := range []*pb.Spec{{Labels: entries}, {Exec: &umbrav1.ExecJob{Env: entries}}} {
		task := &pb.Task{Spec: spec}
		for expected, count := encodeTask(task).encoded, 0; count < 100; count++ {
			if actual := encodeTask(task).encoded; actual != expected {
				t.Fatalf("encoding = %x, expected %x as before", actual, expected)
			}
		}
	}
}

func TestScanTasksFindsEachTask(t *testing.T) {
	transaction := &pb.Transaction{Sequence: 7, Tasks: []*pb.Task{{Id: 1}, {}, {Id: 3, Cell: "c"}}, Cells: []*pb.Cell{{Name: "c"}}}
	change := &Change{Transaction: transaction}
	change.Encode(make([]byte, transaction.SizeVT()))
	scanner := change.ScanTasks()
	for _, expected := range transaction.Tasks {
		if actual := (&pb.Task{}); proto.Unmarshal(scanner.ScanNext(), actual) != nil || !proto.Equal(actual, expected) {
			t.Errorf("task = %v, expected %v", actual, expected)
		}
	}
	if rest := scanner.ScanNext(); rest != nil {
		t.Errorf("ScanNext after the last task = %x, expected nil", rest)
	}
}
