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

// Encode writes the transaction to buffer, whose length is its SizeVT, and sets Encoded.
// It may run on any goroutine, while the state goes on changing.
func (c *Change) Encode(buffer []byte) {
	c.Encoded = buffer
	if slices.ContainsFunc(c.Transaction.Tasks, hasUnorderedEntries) {
		// Only a string that is not UTF-8 fails, and the generated code accepts that.
		if encoded, err := (proto.MarshalOptions{Deterministic: true}).Marshal(c.Transaction); err == nil && len(encoded) == len(buffer) {
			copy(buffer, encoded)
			return
		}
	}
	if _, err := c.Transaction.MarshalToSizedBufferVT(buffer); err != nil {
		// The generated code has no check that could fail.
		panic(fmt.Sprintf("encode transaction %d: %v", c.Transaction.Sequence, err))
	}
}

// Compact replaces the live tasks of an encoded change by their encodings, unless a later change has replaced them.
func (s *State) Compact(change *Change) {
	if !slices.ContainsFunc(change.Tasks, func(task Replacement[ledgerpb.Task]) bool { return task.New != nil }) {
		return
	}
	encodedTasks := change.ScanTasks()
	for _, task := range change.Tasks {
		if encoded := encodedTasks.ScanNext(); task.New != nil {
			s.tasks.compact(task.New, encoded)
		}
	}
}

func encodeTask(task *ledgerpb.Task) []byte {
	transaction := &ledgerpb.Transaction{Tasks: []*ledgerpb.Task{task}}
	change := &Change{Transaction: transaction}
	change.Encode(make([]byte, transaction.SizeVT()))
	encodedTasks := change.ScanTasks()
	return encodedTasks.ScanNext()
}

// hasUnorderedEntries reports whether the generated code would encode task in map order.
func hasUnorderedEntries(task *ledgerpb.Task) bool {
	return len(task.Spec.GetLabels()) > 1 || len(task.Spec.GetExec().GetEnv()) > 1
}
