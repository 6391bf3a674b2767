package store

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// FindDependencies returns the finished task or pointer of each key, or nil. Each spec has
// only its group and whether it has a program, since thousands of large specs would not fit in memory.
func (s *Store) FindDependencies(keys []RequestKey) ([]*ledgerpb.Task, error) {
	tasks := make([]*ledgerpb.Task, len(keys))
	return tasks, s.visitTaskIDs(keys, func(index int, id uint64) error {
		task, err := s.readDependency(id)
		if task != nil && !s.cutoffs.Load().HasExpired(task) {
			tasks[index] = task
		}
		return err
	})
}

// readDependency returns nil unless the task has finished. It searches in the order of readTask.
func (s *Store) readDependency(id uint64) (task *ledgerpb.Task, err error) {
	task = &ledgerpb.Task{}
	record := s.unflushed.findRecord(id)
	found := record != nil
	if found {
		err = s.decodeRecord(makeNumberKey(tableShortTasks, id), record, dependencyRecord{task})
	}
	for _, table := range finishedTables {
		if !found && err == nil {
			found, err = s.readRecord(makeNumberKey(table, id), dependencyRecord{task})
		}
	}
	if !found || err != nil || !ledger.IsFinished(task) {
		return nil, err
	}
	if task.Spec == nil {
		task.Spec = &ledgerpb.Spec{}
		if found, err := s.readRecord(makeNumberKey(tableSpecs, id), dependencySpec{task.Spec}); !found {
			return nil, err
		}
	}
	return task, nil
}

// dependencyRecord and dependencySpec decode the fields that FindDependencies returns.
type (
	dependencyRecord struct{ *ledgerpb.Task }
	dependencySpec   struct{ *ledgerpb.Spec }
)

func (d dependencyRecord) UnmarshalVT(encoded []byte) error {
	specs, err := ledger.DecodeExcept(d.Task, encoded, ledger.TaskSpecField, nil)
	if err != nil || len(specs) == 0 {
		return err
	}
	d.Spec = &ledgerpb.Spec{}
	return dependencySpec{d.Spec}.UnmarshalVT(specs[0])
}

func (d dependencySpec) UnmarshalVT(encoded []byte) error {
	if (&ledger.FieldScanner{Data: encoded, Number: ledger.SpecExecField}).ScanNext() != nil {
		d.Exec = &umbrav1.ExecJob{}
	}
	pipeline := (&ledger.FieldScanner{Data: encoded, Number: ledger.SpecPipelineField}).ScanNext()
	d.Pipeline = &ledgerpb.Pipeline{Group: string((&ledger.FieldScanner{Data: pipeline, Number: ledger.PipelineGroupField}).ScanNext())}
	return nil
}
