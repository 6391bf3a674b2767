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

// Encode writes the transaction to buffer, whose length is its SizeVT, and calls SetEncoding.
// It may run on any goroutine, while the state goes on changing.
func (c *Change) Encode(buffer []byte) {
	encodeTransaction(c.Transaction, buffer)
	c.SetEncoding(buffer)
}

// SetEncoding records the encoding of the transaction, and copies that of each live task for Compact.
func (c *Change) SetEncoding(encoded []byte) {
	c.Encoded, c.liveEncodings = encoded, c.onlyEncoding[:0]
	encodedTasks := c.ScanTasks()
	for _, task := range c.Tasks {
		if encodedTask := encodedTasks.ScanNext(); task.New != nil {
			c.liveEncodings = append(c.liveEncodings, slices.Clone(encodedTask))
		}
	}
}

// Compact replaces the live tasks of change, which has its encoding, by their
// encodings, unless a later change has replaced them.
func (s *State) Compact(change *Change) {
	encodings := change.liveEncodings
	for _, task := range change.Tasks {
		if task.New != nil {
			s.tasks.compact(task.New, encodings[0])
			encodings = encodings[1:]
		}
	}
}

func encodeTransaction(transaction *ledgerpb.Transaction, buffer []byte) {
	if slices.ContainsFunc(transaction.Tasks, hasUnorderedEntries) {
		// Only a string that is not UTF-8 fails, and the generated code accepts that.
		if encoded, err := (proto.MarshalOptions{Deterministic: true}).Marshal(transaction); err == nil && len(encoded) == len(buffer) {
			copy(buffer, encoded)
			return
		}
	}
	if _, err := transaction.MarshalToSizedBufferVT(buffer); err != nil {
		// The generated code has no check that could fail.
		panic(fmt.Sprintf("encode transaction %d: %v", transaction.Sequence, err))
	}
}

func encodeTask(task *ledgerpb.Task) []byte {
	transaction := &ledgerpb.Transaction{Tasks: []*ledgerpb.Task{task}}
	encodedTasks := FieldScanner{make([]byte, transaction.SizeVT()), transactionTasksField}
	encodeTransaction(transaction, encodedTasks.Data)
	return encodedTasks.ScanNext()
}

// hasUnorderedEntries reports whether the generated code would encode task in map order.
func hasUnorderedEntries(task *ledgerpb.Task) bool {
	return len(task.Spec.GetLabels()) > 1 || len(task.Spec.GetExec().GetEnv()) > 1
}
