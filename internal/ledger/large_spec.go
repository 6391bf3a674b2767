package ledger

import (
	"reflect"
	"slices"

	"google.golang.org/protobuf/proto"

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
	copied := message.ProtoReflect().New()
	copied.SetUnknown(message.ProtoReflect().GetUnknown())
	// This is faster than protoreflect's Range. It leaves out the unexported fields, which an encoder may be writing.
	source, target := reflect.ValueOf(message).Elem(), reflect.ValueOf(copied.Interface()).Elem()
	for index := 0; source.IsValid() && index < source.NumField(); index++ {
		if field := source.Field(index); field.CanSet() {
			target.Field(index).Set(field)
		}
	}
	return copied.Interface().(M)
}

// ReplaceSpec returns a copy of task with spec, which may be nil.
func ReplaceSpec(task *ledgerpb.Task, spec *ledgerpb.Spec) *ledgerpb.Task {
	copied := CopyMessage(task)
	copied.Spec = spec
	return copied
}

// OmitLargeSpecs returns the transaction without the large specs that the state had before it, or nil if it has no large spec.
// It also replaces a spec that is only amended by a SpecUpdate. It may run on any goroutine.
func (c *Change) OmitLargeSpecs() (reduced *ledgerpb.Transaction) {
	for index, task := range c.Transaction.Tasks {
		if !IsLargeSpec(task.Spec) {
			continue
		}
		if reduced == nil {
			reduced = CopyMessage(c.Transaction)
			reduced.Tasks = slices.Clone(reduced.Tasks)
		}
		if previous := c.Tasks[index].Old.GetSpec(); task.Spec != previous {
			if !IsLargeSpec(previous) || task.Spec.Revision == previous.Revision {
				continue
			}
			update := &ledgerpb.SpecUpdate{TaskIndex: uint32(index), Amendment: GetAmendment(task.Spec), Original: task.Spec.Original, Revision: task.Spec.Revision}
			if !proto.Equal(applySpecUpdate(previous, update), task.Spec) {
				continue
			}
			reduced.SpecUpdates = append(reduced.SpecUpdates, update)
		}
		reduced.Tasks[index] = ReplaceSpec(task, nil)
	}
	return reduced
}

// applySpecUpdate returns the successor of previous, with which it shares its large fields.
func applySpecUpdate(previous *ledgerpb.Spec, update *ledgerpb.SpecUpdate) *ledgerpb.Spec {
	spec := CopyMessage(previous)
	spec.Original, spec.Revision = update.Original, update.Revision
	ApplyAmendment(spec, update.Amendment)
	return spec
}

// RestoreSpecs undoes OmitLargeSpecs in the transaction that is applied next. Apply refuses a task that still has no spec.
func (s *State) RestoreSpecs(transaction *ledgerpb.Transaction) {
	updates := transaction.SpecUpdates
	transaction.SpecUpdates = nil
	for index, task := range transaction.Tasks {
		if task.Spec == nil {
			task.Spec = s.tasks.peek(task.Id).GetSpec()
		}
		if len(updates) > 0 && int(updates[0].TaskIndex) == index && task.Spec != nil {
			task.Spec, updates = applySpecUpdate(task.Spec, updates[0]), updates[1:]
		}
	}
}
