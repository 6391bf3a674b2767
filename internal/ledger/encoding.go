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
	if slices.ContainsFunc(transaction.Tasks, hasUnorderedEntries) || hasUnorderedEntries(transaction.RequeuedTask) {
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

// hasUnorderedEntries reports whether the generated code would encode task, which may be nil, in map order.
func hasUnorderedEntries(task *ledgerpb.Task) bool {
	spec := task.GetSpec()
	return max(len(spec.GetLabels()), len(spec.GetExec().GetEnv()), len(spec.GetExec().GetSecrets())) > 1
}

// The numbers of the fields that are read or written without their message, named MessageField.
// A test of package store checks them against the descriptors.
const (
	BatchFormatVersionField protowire.Number = 1
	BatchTransactionsField  protowire.Number = 3
	TransactionTasksField   protowire.Number = 3
	TaskIDField             protowire.Number = 1
	TaskTenantField         protowire.Number = 2
	TaskRequestIDField      protowire.Number = 3
	TaskSpecField           protowire.Number = 4
	TaskStatusField         protowire.Number = 6
	TaskMoveField           protowire.Number = 16
	SpecInputsField         protowire.Number = 13
	SpecExecField           protowire.Number = 19
	SpecPipelineField       protowire.Number = 80
	PipelineGroupField      protowire.Number = 1
)

// FindNumber reads a varint field of an encoded message, and skips the fields before it.
func FindNumber(message []byte, field protowire.Number) (value uint64, found bool) {
	for len(message) > 0 {
		number, _, fieldBytes := protowire.ConsumeField(message)
		if fieldBytes < 0 {
			break
		}
		if number == field {
			value, _ = protowire.ConsumeVarint(message[protowire.SizeTag(number):])
			return value, true
		}
		message = message[fieldBytes:]
	}
	return 0, false
}

// taskParts has storage for the parts that every unfinished task has.
type taskParts struct {
	task     ledgerpb.Task
	spec     ledgerpb.Spec
	decision ledgerpb.Decision
	segments [1]*ledgerpb.Segment
}

// decodeTask decodes into p, which is zero.
func (p *taskParts) decodeTask(encoded []byte) (*ledgerpb.Task, error) {
	p.task.Spec = &p.spec
	p.task.Decision = &p.decision
	p.task.Reservation = p.segments[:0]
	err := p.task.UnmarshalVT(encoded)
	if p.task.Status == ledgerpb.Status_STATUS_FORWARDED && p.decision.SizeVT() == 0 {
		p.task.Decision = nil
	}
	upgradeLifecycle(&p.task)
	return &p.task, err
}

func (p *taskParts) decodeLiveTask(encoded string) *ledgerpb.Task {
	task, err := p.decodeTask(viewBytes(encoded))
	if err != nil {
		panic(fmt.Sprintf("the encoding of a live task is corrupt in memory: %v", err))
	}
	return task
}

// DecodeExcept merges encoded into message, except for the repeated message field
// with the given number. It appends the encodings of that field to elements.
func DecodeExcept(message interface{ UnmarshalVT([]byte) error }, encoded []byte, number protowire.Number, elements [][]byte) ([][]byte, error) {
	// others starts at the first field that was not yet merged.
	others := encoded
	for len(encoded) > 0 {
		fieldNumber, wireType, length := protowire.ConsumeField(encoded)
		if length < 0 {
			return nil, protowire.ParseError(length)
		}
		if fieldNumber == number && wireType == protowire.BytesType {
			if err := message.UnmarshalVT(others[:len(others)-len(encoded)]); err != nil {
				return nil, err
			}
			_, _, tagLength := protowire.ConsumeTag(encoded)
			element, _ := protowire.ConsumeBytes(encoded[tagLength:])
			elements, others = append(elements, element), encoded[length:]
		}
		encoded = encoded[length:]
	}
	return elements, message.UnmarshalVT(others)
}

// DecodeTransaction decodes a transaction that is about to be applied, with few
// allocations. It appends the unfinished tasks to liveTasks, for Compact. Call RestoreSpecs before Apply.
func (s *State) DecodeTransaction(encoded []byte, liveTasks []EncodedTask) (*ledgerpb.Transaction, []EncodedTask, error) {
	return decodeTransaction(s.NewTransaction(), encoded, liveTasks, func(mayHaveLargeSpec bool) *taskParts {
		// A task with a large spec stays decoded, and would keep the replaced records of its block, with their specs.
		return s.tasks.parts.Allocate(mayHaveLargeSpec || s.KeepsTasksDecoded())
	})
}

// DecodeCut is DecodeTransaction for a transaction that may be a cut, for which it also fills prepared. It only reads the state.
func (s *State) DecodeCut(encoded []byte, prepared *PreparedChange) (*ledgerpb.Transaction, []EncodedTask, error) {
	transaction, liveTasks, err := decodeTransaction(&ledgerpb.Transaction{}, encoded, nil, func(bool) *taskParts { return &taskParts{} })
	if err == nil {
		s.prepareTransaction(transaction, prepared)
	}
	return transaction, liveTasks, err
}

func decodeTransaction(transaction *ledgerpb.Transaction, encoded []byte, liveTasks []EncodedTask, allocate func(mayHaveLargeSpec bool) *taskParts) (*ledgerpb.Transaction, []EncodedTask, error) {
	encodedTasks, err := DecodeExcept(transaction, encoded, TransactionTasksField, make([][]byte, 0, 1))
	for _, encodedTask := range encodedTasks {
		hasSpec := HasSpec(encodedTask)
		task, err := allocate(len(encodedTask) > MaxInlineSpecBytes || !hasSpec).decodeTask(encodedTask)
		if err != nil {
			return nil, nil, err
		}
		if !hasSpec {
			task.Spec = nil
		}
		transaction.Tasks = append(transaction.Tasks, task)
		if task.Spec != nil && !IsFinished(task) && isCompactable(task, encodedTask) {
			liveTasks = append(liveTasks, EncodedTask{task.Id, task, string(encodedTask)})
		}
	}
	return transaction, liveTasks, err
}
