package ledger

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// transactionTasksField is the number of ledgerpb.Transaction.Tasks.
const transactionTasksField protowire.Number = 3

const encodingBufferBytes = 16 << 10

// FieldScanner finds the encodings of the elements of a repeated message field
// in the encoding of their parent, which saves encoding them again.
type FieldScanner struct {
	// Data is what remains of a valid encoding.
	Data   []byte
	Number protowire.Number
}

// ScanNext returns the encoding of the next element, or nil after the last.
func (f *FieldScanner) ScanNext() []byte {
	for {
		number, wireType, tagLength := protowire.ConsumeTag(f.Data)
		if tagLength < 0 {
			return nil
		}
		value := f.Data[tagLength:]
		valueLength := protowire.ConsumeFieldValue(number, wireType, value)
		if valueLength < 0 {
			return nil
		}
		if f.Data = value[valueLength:]; number == f.Number && wireType == protowire.BytesType {
			element, _ := protowire.ConsumeBytes(value)
			return element
		}
	}
}

// ScanTasks returns a scanner of the encodings of c.Transaction.Tasks.
func (c *Change) ScanTasks() FieldScanner { return FieldScanner{c.Encoded, transactionTasksField} }

// encodeTransaction returns an encoding that shares one allocation with those of its neighbors.
func (s *State) encodeTransaction(transaction *ledgerpb.Transaction) []byte {
	if slices.ContainsFunc(transaction.Tasks, hasUnorderedEntries) {
		// Only a string that is not UTF-8 fails, and the generated code accepts that.
		if encoded, err := (proto.MarshalOptions{Deterministic: true}).Marshal(transaction); err == nil {
			return encoded
		}
	}
	size := transaction.SizeVT()
	if size > len(s.encodingBuffer) {
		s.encodingBuffer = make([]byte, max(size, encodingBufferBytes))
	}
	encoded := s.encodingBuffer[:size:size]
	s.encodingBuffer = s.encodingBuffer[size:]
	if _, err := transaction.MarshalToSizedBufferVT(encoded); err != nil {
		// The generated code has no check that could fail.
		panic(fmt.Sprintf("encode transaction %d: %v", transaction.Sequence, err))
	}
	return encoded
}

// hasUnorderedEntries reports whether the generated code would encode task in map order.
func hasUnorderedEntries(task *ledgerpb.Task) bool {
	return len(task.Spec.GetLabels()) > 1 || len(task.Spec.GetExec().GetEnv()) > 1
}
