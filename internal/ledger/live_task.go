package ledger

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// LiveTask is a record as the state holds it: encoded, decoded or both. It is immutable.
type LiveTask taskEntry

// WrapTask returns a LiveTask that has only task.
func WrapTask(task *ledgerpb.Task) LiveTask { return LiveTask{decoded: task} }

// Decode returns the record.
func (t LiveTask) Decode() *ledgerpb.Task {
	if t.decoded != nil {
		return t.decoded
	}
	return new(taskParts).decodeLiveTask(t.encoded)
}

// SplitAroundSpec returns the record's encoding before and after its spec, for reading only.
func (t LiveTask) SplitAroundSpec() (before, after []byte) {
	encoded := viewBytes(t.encoded)
	if task := t.decoded; len(encoded) == 0 {
		if task.Spec != nil && IsLargeSpec(task.Spec) {
			task = ReplaceSpec(task, nil)
		}
		encoded, _ = task.MarshalVT() // A committed record has an encoding.
	}
	scanner := FieldScanner{encoded, TaskSpecField}
	spec := scanner.ScanNext()
	if spec == nil {
		return encoded, nil
	}
	return encoded[:len(encoded)-len(scanner.Data)-protowire.SizeTag(TaskSpecField)-protowire.SizeBytes(len(spec))], scanner.Data
}

// ListStartedTasks is StartedTasks without decoding. It only reads the state.
func (c *Cell) ListStartedTasks() (tasks []LiveTask) {
	for chunk := range slices.Chunk(c.taskIDs, PrefetchCount) {
		c.state.tasks.prefetchEncodings(chunk)
		for _, id := range chunk {
			if entry := c.state.tasks.findEntry(id); entry.isStarted() {
				tasks = append(tasks, LiveTask(*entry))
			}
		}
	}
	return tasks
}
