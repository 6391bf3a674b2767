package ledger

import (
	"slices"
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

// Each prefix of an encoding is either a shorter transaction or malformed.
func TestDecodeTransactionAgreesWithUnmarshal(t *testing.T) {
	spec, decision := &pb.Spec{Power: 1}, &pb.Decision{Version: 1}
	transaction := &pb.Transaction{Sequence: 7, Time: 9, Cells: []*pb.Cell{{Name: "c"}}, Tasks: []*pb.Task{
		{Id: 1, Spec: spec, Status: pb.Status_STATUS_FORWARDED},
		{Id: 2, Spec: spec, Status: pb.Status_STATUS_STARTED, Decision: decision, Cell: "c", Reservation: []*pb.Segment{{End: 1}, {End: 2}}},
		{Id: 3, Spec: spec, Status: pb.Status_STATUS_SUCCEEDED, Decision: decision},
	}}
	encoded := make([]byte, transaction.SizeVT())
	encodeTransaction(transaction, encoded)
	for length := range len(encoded) + 1 {
		expected := &pb.Transaction{}
		expectedErr := proto.Unmarshal(encoded[:length], expected)
		actual, liveTasks, err := NewState().DecodeTransaction(encoded[:length], nil)
		if (err == nil) != (expectedErr == nil) || err == nil && !proto.Equal(actual, expected) {
			t.Fatalf("%d bytes: transaction = %v, error = %v, expected %v and %v", length, actual, err, expected, expectedErr)
		}
		if length == len(encoded) && !slices.Equal(liveTasks, []EncodedTask{encodeTask(actual.Tasks[1])}) {
			t.Errorf("liveTasks = %v, expected only the started task", liveTasks)
		}
	}
}
