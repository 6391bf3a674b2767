package ledger

import (
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// MaxInlineSpecBytes is the size of the largest spec that every record of its task repeats. The log,
// the store and a schedule hold a larger one once. The value is part of their formats; see journal/large-specs.md.
const MaxInlineSpecBytes = 1 << 10

// DefaultLiveTasks bounds the unfinished tasks of a tenant.
const DefaultLiveTasks = 1_000_000

// IsLargeSpec reports whether spec exceeds MaxInlineSpecBytes.
func IsLargeSpec(spec *ledgerpb.Spec) bool { return spec.SizeVT() > MaxInlineSpecBytes }

// HasSpec reports whether an encoded task includes its spec.
func HasSpec(encodedTask []byte) bool {
	return (&FieldScanner{encodedTask, TaskSpecField}).ScanNext() != nil
}

// isCompactable reports whether the state may keep encoded in place of task.
// A task with a large spec stays decoded, so that all its records share the spec.
func isCompactable(task *ledgerpb.Task, encoded []byte) bool {
	return HasSpec(encoded) && (len(encoded) <= MaxInlineSpecBytes || !IsLargeSpec(task.Spec))
}

// CopyMessage returns a copy of message that shares its nested messages, lists and maps.
func CopyMessage[M proto.Message](message M) M {
	source := message.ProtoReflect()
	copied := source.New()
	source.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		copied.Set(field, value)
		return true
	})
	copied.SetUnknown(source.GetUnknown())
	return copied.Interface().(M)
}

// ReplaceSpec returns a copy of task with spec, which may be nil.
func ReplaceSpec(task *ledgerpb.Task, spec *ledgerpb.Spec) *ledgerpb.Task {
	copied := CopyMessage(task)
	copied.Spec = spec
	return copied
}

// OmitLargeSpecs returns the transaction without the large specs that the state had
// before it, or nil if it has no large spec. It may run on any goroutine.
func (c *Change) OmitLargeSpecs() (reduced *ledgerpb.Transaction) {
	for index, task := range c.Transaction.Tasks {
		if !IsLargeSpec(task.Spec) {
			continue
		}
		if reduced == nil {
			reduced = CopyMessage(c.Transaction)
			reduced.Tasks = slices.Clone(reduced.Tasks)
		}
		if task.Spec == c.Tasks[index].Old.GetSpec() {
			reduced.Tasks[index] = ReplaceSpec(task, nil)
		}
	}
	return reduced
}

// RestoreSpecs undoes OmitLargeSpecs in the transaction that is applied next. Apply refuses a task that still has no spec.
func (s *State) RestoreSpecs(transaction *ledgerpb.Transaction) {
	for _, task := range transaction.Tasks {
		if task.Spec == nil {
			task.Spec = s.tasks.peek(task.Id).GetSpec()
		}
	}
}
