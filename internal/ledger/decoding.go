package ledger

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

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
	transaction := s.NewTransaction()
	encodedTasks, err := DecodeExcept(transaction, encoded, TransactionTasksField, make([][]byte, 0, 1))
	for _, encodedTask := range encodedTasks {
		task, err := s.tasks.parts.Allocate(s.KeepsTasksDecoded()).decodeTask(encodedTask)
		if err != nil {
			return nil, nil, err
		}
		if !HasSpec(encodedTask) {
			task.Spec = nil
		}
		transaction.Tasks = append(transaction.Tasks, task)
		if task.Spec != nil && !IsFinished(task) && isCompactable(task, encodedTask) {
			liveTasks = append(liveTasks, EncodedTask{task.Id, task, string(encodedTask)})
		}
	}
	return transaction, liveTasks, err
}
