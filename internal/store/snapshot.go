package store

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/kobalt-orbital/umbra/internal/base/raftlog"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

const (
	streamBufferBytes = 1 << 20
	stagedTableBytes  = 64 << 20

	interruptionCheckInterval = 100 * time.Millisecond
)

// snapshot is every row of the store, history included, for a backup or a replica
// of release 0.1.0. It does not depend on Pebble's formats. Its stream is the
// format version, then each key and value with a length prefix, then an empty
// key. The receiver writes the rows straight into sorted tables, and installs
// them with one ingestion that also removes its old rows, so neither side
// holds more than a buffer in memory.
type snapshot struct {
	store         *Store
	formatVersion uint32
	position      raftlog.Position
	// iterator is nil after Close.
	iterator *pebble.Iterator
}

// OpenSnapshot returns a view of everything that has been appended.
func (s *Store) OpenSnapshot() (raftlog.Snapshot, error) {
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	if err := s.writePending(); err != nil {
		return nil, err
	}
	if err := s.flushTasks(s.writer); err != nil {
		s.stop(err)
		return nil, err
	}
	if err := s.acquireDatabase(); err != nil {
		return nil, err
	}
	// An iterator, unlike a pebble.Snapshot, keeps its view across an ingestion that excises.
	iterator, err := s.db.NewIter(nil)
	if err != nil {
		s.users.Done()
		return nil, err
	}
	return &snapshot{store: s, formatVersion: s.writer.progress.FormatVersion, position: getPosition(s.writer.progress), iterator: iterator}, nil
}

func getPosition(progress *storepb.Progress) raftlog.Position {
	return raftlog.Position{Index: progress.Index, Term: progress.Term}
}

func (v *snapshot) Position() raftlog.Position { return v.position }

func (v *snapshot) WriteTo(destination io.Writer) (int64, error) {
	var byteCount int64
	buffer := binary.AppendUvarint(nil, uint64(v.formatVersion))
	writeBuffer := func() error {
		written, err := v.writeInterruptibly(destination, buffer)
		byteCount += int64(written)
		buffer = buffer[:0]
		return err
	}
	for v.iterator.First(); v.iterator.Valid(); v.iterator.Next() {
		for _, field := range [][]byte{v.iterator.Key(), v.iterator.Value()} {
			buffer = append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
		}
		if len(buffer) >= streamBufferBytes {
			if err := writeBuffer(); err != nil {
				return byteCount, err
			}
		}
	}
	if err := v.iterator.Error(); err != nil {
		return byteCount, err
	}
	buffer = binary.AppendUvarint(buffer, 0)
	err := writeBuffer()
	return byteCount, err
}

// writeInterruptibly closes the snapshot if the store needs its database back while destination blocks.
func (v *snapshot) writeInterruptibly(destination io.Writer, data []byte) (int, error) {
	ctx, cancel := context.WithCancel(context.Background())
	var watcher errgroup.Group
	watcher.Go(func() error {
		for wait.Sleep(ctx, interruptionCheckInterval) {
			if err := v.store.checkInterruption(); err != nil {
				return errors.Join(err, v.Close())
			}
		}
		return nil
	})
	written, err := destination.Write(data)
	cancel()
	return written, cmp.Or(watcher.Wait(), errors.Join(err, v.store.checkInterruption()))
}

func (v *snapshot) Close() error {
	iterator := v.iterator
	if iterator == nil {
		return nil
	}
	v.iterator = nil
	defer v.store.users.Done()
	return iterator.Close()
}

func (s *Store) getStagingDirectory() string {
	return s.config.FS.PathJoin(s.config.Directory, "staging")
}

func (s *Store) discardStaged() error {
	s.staged.Store(nil)
	return errors.Join(s.config.FS.RemoveAll(s.getStagingDirectory()), s.config.FS.RemoveAll(s.config.Directory+stagedSuffix))
}

// StageSnapshot stores the stream of either kind of snapshot for InstallSnapshot.
func (s *Store) StageSnapshot(position raftlog.Position, source io.Reader) error {
	if err := s.acquireDatabase(); err != nil {
		return err
	}
	defer s.users.Done()
	if err := s.discardStaged(); err != nil {
		return err
	}
	reader, staged := bufio.NewReaderSize(source, streamBufferBytes), &stagedSnapshot{position: position}
	version, err := binary.ReadUvarint(reader)
	switch {
	case err != nil:
	case version == fileSnapshotMarker:
		err = s.stageFiles(position, reader)
	case version > FormatVersion:
		err = fmt.Errorf("snapshot has version=%d, expected at most %d: %w", version, FormatVersion, ErrUnsupportedFormat)
	default:
		staged.tables, err = s.stageRows(reader)
	}
	if err != nil {
		return fmt.Errorf("stage snapshot at index=%d: %w", position.Index, err)
	}
	// The transport reports a failed checksum in place of the end of the stream.
	if _, err := reader.ReadByte(); !errors.Is(err, io.EOF) {
		return errors.Join(errors.New("snapshot does not end after its last row"), err)
	}
	s.staged.Store(staged)
	return nil
}

type stagedSnapshot struct {
	position raftlog.Position
	// tables is nil for a fileSnapshot.
	tables []string
}

func (s *Store) stageRows(reader *bufio.Reader) (tables []string, err error) {
	fs, directory := s.config.FS, s.getStagingDirectory()
	err = fs.MkdirAll(directory, 0o700)
	for isComplete := false; err == nil && !isComplete; {
		path := fs.PathJoin(directory, fmt.Sprintf("%06d.sst", len(tables)))
		tables = append(tables, path)
		isComplete, err = s.stageTable(path, reader)
	}
	return tables, err
}

// stageTable copies rows from reader until the table is full or the stream is complete.
func (s *Store) stageTable(path string, reader *bufio.Reader) (isComplete bool, err error) {
	table, err := s.createTable(path)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, table.Close()) }()
	var key, value []byte
	for byteCount := 0; byteCount < stagedTableBytes; byteCount += len(key) + len(value) {
		if key, err = readField(reader, key); err != nil || len(key) == 0 {
			return true, err
		}
		if value, err = readField(reader, value); err != nil {
			return false, err
		}
		if err := table.Set(key, value); err != nil {
			return false, err
		}
	}
	return false, s.Err()
}

// readField reads a length-prefixed field into buffer.
func readField(reader *bufio.Reader, buffer []byte) ([]byte, error) {
	length, err := binary.ReadUvarint(reader)
	if err != nil {
		return nil, err
	}
	if length > raftlog.MaxEntryBytes {
		return nil, fmt.Errorf("field length=%d exceeds %d", length, raftlog.MaxEntryBytes)
	}
	buffer = slices.Grow(buffer[:0], int(length))[:length]
	_, err = io.ReadFull(reader, buffer)
	return buffer, err
}

// InstallSnapshot replaces the content of the store, atomically and durably,
// with the snapshot that was staged at position.
func (s *Store) InstallSnapshot(position raftlog.Position) error {
	staged := s.staged.Swap(nil)
	if staged == nil || staged.position != position {
		return fmt.Errorf("no snapshot is staged at index=%d term=%d", position.Index, position.Term)
	}
	if staged.tables == nil {
		return s.installFiles()
	}
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	// Without a WAL, an ingestion that is queued behind a memtable would not be durable.
	if err := s.db.Flush(); err != nil {
		return err
	}
	s.filter.Store(nil)
	allKeys := pebble.KeyRange{Start: []byte{0}, End: []byte{0xff}}
	if _, err := s.db.IngestAndExcise(context.Background(), staged.tables, nil, nil, allKeys); err != nil {
		return fmt.Errorf("install snapshot at index=%d: %w", position.Index, err)
	}
	return errors.Join(s.db.Flush(), s.resetWriter())
}
