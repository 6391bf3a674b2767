package store

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// The records of a task may omit a large spec, which then has a row in tableSpecs.
// That row has the last spec. Each amendment has a further row with the values that it replaced, which the earlier records get.
// So has each change of a stage's blockers or failed dependencies.
const (
	// dependencyRowOffset is added to the revision in the key of a row with replaced dependencies, which thus follows those of the amendments.
	dependencyRowOffset = 1 << 63
	// InlineFormatVersion is the version of a batch, and of a store, in which every task has its spec.
	// A store keeps it until it gets a batch of FormatVersion, so that release 0.1.0 can install its snapshots.
	InlineFormatVersion = 1
	// rowCostBytes is how much of a record counts as one more row of a scan.
	rowCostBytes = 4 << 10
	// assumedSpecBytes is what an omitted spec counts as.
	assumedSpecBytes = 64 << 10
)

// MayOmitSpecs reports whether the tasks of an encoded storepb.Batch may lack their specs.
func MayOmitSpecs(batch []byte) bool {
	version, _ := ledger.FindNumber(batch, ledger.BatchFormatVersionField)
	return version > InlineFormatVersion
}

// specBatch holds the rows of one write. It has only the last spec of each task, however often the write amends that.
type specBatch struct {
	*pebble.Batch
	specs map[uint64]*ledgerpb.Spec
}

// writeSpecs gives the large specs of commits their rows. It commits a batch of
// its own, because the records of unflushed tasks are visible before the write's batch.
func (s *Store) writeSpecs(w *writer, commits []Commit) error {
	batch := specBatch{w.db.NewIndexedBatch(), map[uint64]*ledgerpb.Spec{}}
	defer batch.Close()
	for _, commit := range commits {
		if !MayOmitSpecs(commit.Data) {
			continue
		}
		w.progress.FormatVersion = FormatVersion
		for _, change := range commit.Changes {
			encodedTasks := change.ScanTasks()
			for index, task := range change.Transaction.Tasks {
				if err := s.addSpec(w, batch, change.Tasks[index].Old, task, ledger.HasSpec(encodedTasks.ScanNext())); err != nil {
					return err
				}
			}
		}
	}
	for id, spec := range batch.specs {
		encoded, err := spec.MarshalVT()
		if err := errors.Join(err, batch.Set(makeNumberKey(tableSpecs, id), encoded, nil)); err != nil {
			return err
		}
	}
	w.unflushedBytes += batch.Len()
	return batch.Commit(pebble.NoSync)
}

// addSpec adds the row that the task's record, or a later one, needs. A task that was created in a batch of InlineFormatVersion has none yet.
func (s *Store) addSpec(w *writer, batch specBatch, old, task *ledgerpb.Task, isInline bool) (err error) {
	isFinished := ledger.IsFinished(task)
	if isInline && (isFinished || !ledger.IsLargeSpec(task.Spec)) {
		delete(w.liveSpecIDs, task.Id)
		return nil
	}
	key, hasRow := makeNumberKey(tableSpecs, task.Id), w.liveSpecIDs[task.Id]
	w.liveSpecIDs[task.Id] = true
	if isFinished {
		delete(w.liveSpecIDs, task.Id)
	}
	isRevised := isInline || old.GetSpec().GetRevision() != task.Spec.Revision
	if !isRevised && !hasRow {
		hasRow, err = s.readRecord(key, &ledgerpb.Spec{})
	}
	if err != nil || !isRevised && hasRow {
		return err
	}
	if task.Spec.Original != nil || hasRevisedDependencies(task.Spec) {
		if err := s.addReplacedValues(batch, task); err != nil {
			return err
		}
	}
	batch.specs[task.Id] = task.Spec
	return nil
}

func hasRevisedDependencies(spec *ledgerpb.Spec) bool {
	return spec.Revision > 0 && ledger.HasDependencies(spec)
}

// addReplacedValues saves the values of the stored spec, which the task's record is about to replace.
func (s *Store) addReplacedValues(batch specBatch, task *ledgerpb.Task) error {
	replaced := batch.specs[task.Id]
	if replaced == nil {
		replaced = &ledgerpb.Spec{}
		if found, err := s.readRecord(makeNumberKey(tableSpecs, task.Id), replaced); !found {
			return err
		}
	}
	// After a crash, the log may repeat a record whose spec is already stored.
	if state := getDependencyState(replaced); replaced.Revision < task.Spec.Revision && !proto.Equal(state, getDependencyState(task.Spec)) {
		encoded, err := state.MarshalVT()
		if err := errors.Join(err, batch.Set(makeNumberKey(tableSpecs, task.Id, dependencyRowOffset+task.Revision), encoded, nil)); err != nil {
			return err
		}
	}
	key := makeNumberKey(tableSpecs, task.Id, task.Revision)
	if isRepeated, err := s.readRecordFrom(batch.Batch, key, &ledgerpb.Amendment{}); isRepeated || err != nil || task.Spec.Original == nil {
		return err
	}
	encoded, err := ledger.GetAmendment(replaced).MarshalVT()
	return errors.Join(err, batch.Set(key, encoded, nil))
}

// getDependencyState returns the part of spec.Pipeline that the planner changes.
func getDependencyState(spec *ledgerpb.Spec) *ledgerpb.Pipeline {
	return &ledgerpb.Pipeline{
		BlockerIds: spec.Pipeline.GetBlockerIds(), Tolerance: &ledgerpb.FailureTolerance{FailedRequestIds: spec.Pipeline.GetTolerance().GetFailedRequestIds()},
	}
}

// undoLaterDependencies gives the spec that restoreSpec has read the blockers and failed dependencies of the task's revision.
func (s *Store) undoLaterDependencies(task *ledgerpb.Task) error {
	spec := task.Spec
	if !hasRevisedDependencies(spec) {
		return nil
	}
	return s.scanRows(makeNumberKey(tableSpecs, task.Id), makeNumberKey(tableSpecs, task.Id, dependencyRowOffset+task.Revision+1), func(key, value []byte) (bool, error) {
		replaced := &ledgerpb.Pipeline{}
		err := s.decodeRecord(key, value, replaced)
		spec.Inputs, spec.Pipeline.BlockerIds = ledger.ListSubmittedInputs(spec), replaced.BlockerIds
		ledger.SetFailedDependencies(spec, replaced.Tolerance.GetFailedRequestIds())
		return false, err
	})
}

// undoLaterAmendments gives the spec that restoreSpec has read the values that held in the task's revision.
func (s *Store) undoLaterAmendments(task *ledgerpb.Task) error {
	if task.Spec.Original == nil {
		return nil
	}
	return s.scanRows(makeNumberKey(tableSpecs, task.Id), makeNumberKey(tableSpecs, task.Id, task.Revision+1), func(key, value []byte) (bool, error) {
		if parseLastNumber(key) >= dependencyRowOffset {
			return false, nil
		}
		if len(value) == 0 {
			return false, fmt.Errorf("the spec of revision %d of task %d was discarded before the upgrade: %w", task.Revision, task.Id, ErrCursorExpired)
		}
		replaced := &ledgerpb.Amendment{}
		err := s.decodeRecord(key, value, replaced)
		ledger.ApplyAmendment(task.Spec, replaced)
		return false, err
	})
}

// restoreSpec reads the spec of task if its record omitted that. It returns nil if the task has expired meanwhile.
func (s *Store) restoreSpec(task *ledgerpb.Task) (*ledgerpb.Task, error) {
	if task.Spec != nil {
		return task, nil
	}
	task.Spec = &ledgerpb.Spec{}
	if found, err := s.readRecord(makeNumberKey(tableSpecs, task.Id), task.Spec); !found {
		return nil, err
	}
	return task, errors.Join(s.undoLaterAmendments(task), s.undoLaterDependencies(task))
}

// restoreLiveSpecs is restoreSpec for tasks that cannot have expired.
func (s *Store) restoreLiveSpecs(tasks []*ledgerpb.Task) error {
	for _, task := range tasks {
		if restored, err := s.restoreSpec(task); err != nil {
			return err
		} else if restored == nil {
			return s.reportCorruption(fmt.Errorf("unfinished task %d has no spec", task.Id))
		}
	}
	return nil
}

// RestoreSpec completes a task that ReadFeed returned. It returns the size of the spec if it has read that.
func (s *Store) RestoreSpec(task *ledgerpb.Task) (byteCount int, err error) {
	if task.Spec != nil {
		return 0, nil
	}
	if restored, err := s.restoreSpec(task); err != nil {
		return 0, err
	} else if restored == nil {
		return 0, fmt.Errorf("task %d is no longer retained: %w", task.Id, ErrCursorExpired)
	}
	return task.Spec.SizeVT(), nil
}

// computeRowCost returns for how many of a page's rows the decoding of a task's record counts.
func computeRowCost(record []byte) int {
	if !ledger.HasSpec(record) {
		return 1 + assumedSpecBytes/rowCostBytes
	}
	return 1 + len(record)/rowCostBytes
}
