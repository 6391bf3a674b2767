package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

// Pebble never merges ingested files, so those that last must be large.
const (
	minIngestedFeedBytes = 1 << 20
	minIngestedTaskBytes = 12 << 20
)

// tableTail holds new rows of a table whose keys are numbers. The numbers ascend, and exceed
// all that the table has. A large tail is ingested as a file, which overlaps no other, so it
// passes neither the memtable nor a compaction.
//
// The file is durable before the progress that covers it. Open therefore calls discardTails.
type tableTail struct {
	table            byte
	minIngestedBytes int
	numbers          []uint64
	values           [][]byte
	byteCount        int
	// path is empty unless the rows are in a file.
	path string
}

// addRow keeps a reference to value.
func (t *tableTail) addRow(number uint64, value []byte) {
	t.numbers = append(t.numbers, number)
	t.values = append(t.values, value)
	t.byteCount = t.byteCount + len(value)
}

func (t *tableTail) copyRows(set func(key, value []byte) error) error {
	key := makeNumberKey(t.table, 0)
	for index, number := range t.numbers {
		binary.BigEndian.PutUint64(key[1:], number)
		if err := set(key, t.values[index]); err != nil {
			return err
		}
	}
	return nil
}

// stageTail writes a large tail to a file. If that fails, as on a full disk, the tail goes to the memtable.
func (s *Store) stageTail(tail *tableTail) {
	if tail.byteCount < tail.minIngestedBytes {
		return
	}
	path := s.getTailPath(tail.table)
	file, err := s.createTable(path)
	if err == nil {
		err = errors.Join(tail.copyRows(file.Set), file.Close())
	}
	if err != nil {
		s.config.Logger.Error("a background write of the store failed", "error", errors.Join(err, s.config.FS.RemoveAll(path)))
		return
	}
	tail.path = path
}

func (s *Store) getTailPath(table byte) string {
	return s.config.FS.PathJoin(s.config.Directory, fmt.Sprintf("tail-%c", table))
}

// createTable starts a file for ingestion.
func (s *Store) createTable(path string) (*sstable.Writer, error) {
	file, err := s.createSyncingFile(path)
	if err != nil {
		return nil, err
	}
	return sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.options.MakeWriterOptions(0, s.db.TableFormat())), nil
}

// createSyncingFile returns a file that syncs as it grows, so that its last sync does not stall the Raft log on the same disk.
func (s *Store) createSyncingFile(path string) (vfs.File, error) {
	file, err := s.config.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: s.options.BytesPerSync}), nil
}

// moveTails ingests the tails that are in files, adds the others to batch, and empties all.
func moveTails(db *pebble.DB, batch *pebble.Batch, tails ...*tableTail) error {
	var paths []string
	for _, tail := range tails {
		if tail.path != "" {
			paths = append(paths, tail.path)
		} else if err := tail.copyRows(func(key, value []byte) error { return batch.Set(key, value, nil) }); err != nil {
			return err
		}
		clear(tail.values)
		tail.numbers = tail.numbers[:0]
		tail.values = tail.values[:0]
		tail.byteCount = 0
		tail.path = ""
	}
	if len(paths) == 0 {
		return nil
	}
	return db.Ingest(context.Background(), paths)
}

// discardTails removes the rows that were ingested after the write that progress describes.
func (s *Store) discardTails(progress *storepb.Progress) error {
	for _, start := range [][]byte{
		makeNumberKey(tableShortTasks, progress.FlushedTaskId+1),
		makeNumberKey(tableLiveTasks, progress.FlushedTaskId+1),
		makeNumberKey(tableFeed, progress.Sequence+1),
	} {
		err := s.scanRows(start[:1], start, func(_, _ []byte) (bool, error) {
			return false, s.db.Excise(context.Background(), pebble.KeyRange{Start: start, End: makeUpperBound(start[:1])})
		})
		if err := errors.Join(err, s.config.FS.RemoveAll(s.getTailPath(start[0]))); err != nil {
			return err
		}
	}
	return nil
}
