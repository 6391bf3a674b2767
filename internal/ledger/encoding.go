package ledger

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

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
		f.Data = value[valueLength:]
		if number == f.Number && wireType == protowire.BytesType {
			element, _ := protowire.ConsumeBytes(value)
			return element
		}
	}
}

// ScanTasks returns a scanner of the encodings of c.Transaction.Tasks.
func (c *Change) ScanTasks() FieldScanner { return FieldScanner{c.Encoded, TransactionTasksField} }

// Encode writes the transaction to buffer, whose length is its SizeVT, and sets Encoded.
// It may run on any goroutine, while the state goes on changing.
func (c *Change) Encode(buffer []byte) { c.EncodeAs(c.Transaction, buffer) }

// EncodeAs is Encode for the transaction or the result of OmitLargeSpecs.
func (c *Change) EncodeAs(transaction *ledgerpb.Transaction, buffer []byte) {
	encodeTransaction(transaction, buffer)
	c.Encoded = buffer
}

// EncodedTask is a live task with its own copy of its encoding.
type EncodedTask struct {
	id      uint64
	task    *ledgerpb.Task
	encoded string
}

// AppendLiveTasks appends the tasks of c, which has Encoded, that Compact should replace. It may run on any goroutine.
func (c *Change) AppendLiveTasks(tasks []EncodedTask) []EncodedTask {
	encodedTasks := c.ScanTasks()
	for _, task := range c.Tasks {
		if encoded := encodedTasks.ScanNext(); task.New != nil && isCompactable(task.New, encoded) {
			tasks = append(tasks, EncodedTask{task.New.Id, task.New, string(encoded)})
		}
	}
	return tasks
}

// Compact replaces tasks by their encodings, unless a later change has replaced them.
func (s *State) Compact(tasks []EncodedTask) {
	for chunk := range slices.Chunk(tasks, PrefetchCount) {
		if len(chunk) > 1 {
			s.prefetchCompaction(chunk)
		}
		for _, task := range chunk {
			s.tasks.compact(task)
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

func encodeTask(task *ledgerpb.Task) EncodedTask {
	transaction := &ledgerpb.Transaction{Tasks: []*ledgerpb.Task{task}}
	encodedTasks := FieldScanner{make([]byte, transaction.SizeVT()), TransactionTasksField}
	encodeTransaction(transaction, encodedTasks.Data)
	return EncodedTask{task.Id, task, string(encodedTasks.ScanNext())}
}

// hasUnorderedEntries reports whether the generated code would encode task in map order.
func hasUnorderedEntries(task *ledgerpb.Task) bool {
	return len(task.Spec.GetLabels()) > 1 || len(task.Spec.GetExec().GetEnv()) > 1
}
