package store

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/base/durable"
	"github.com/kobalt-orbital/umbra/internal/base/raftlog"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

const (
	// fileSnapshotMarker takes the place of a row snapshot's version.
	fileSnapshotMarker = 0
	// outgoingDirectory holds the links of each open fileSnapshot.
	outgoingDirectory = "outgoing"
	// A received snapshot is a sibling of the store's directory. Its second name commits the installation.
	stagedSuffix    = ".staged"
	installedSuffix = ".installed"
	// validationConcurrency tables are read at once, which keeps ahead of a link of 10 Gb/s.
	validationConcurrency = 2
)

// errInstalling fails a read while a fileSnapshot replaces the database.
var errInstalling = errors.New("store is installing a snapshot")

// fileSnapshot is a Pebble checkpoint: hard links to the files that a crash would leave. Its stream is
// fileSnapshotMarker and a tar archive of them, so the rows stay compressed and neither side sorts or encodes any.
type fileSnapshot struct {
	store     *Store
	directory string
	position  raftlog.Position
}

// OpenFileSnapshot is OpenSnapshot for a replica of this release, which installs it several times as fast.
func (s *Store) OpenFileSnapshot() (raftlog.Snapshot, error) {
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	if err := s.flushWriter(); err != nil {
		return nil, err
	}
	s.outgoingCount++
	directory := s.config.FS.PathJoin(s.config.Directory, outgoingDirectory, strconv.Itoa(s.outgoingCount))
	err := s.db.Checkpoint(directory)
	if err == nil {
		// The open database does not read its MANIFEST or its OPTIONS again.
		_, err = s.readStagedProgress(directory)
	}
	if isDamage(err) {
		err = s.reportCorruption(err)
	}
	if err != nil {
		return nil, errors.Join(err, s.config.FS.RemoveAll(directory))
	}
	return &fileSnapshot{store: s, directory: directory, position: getPosition(s.writer.progress)}, nil
}

func (v *fileSnapshot) Position() raftlog.Position { return v.position }

func (v *fileSnapshot) Close() error { return v.store.config.FS.RemoveAll(v.directory) }

// WriteTo ends the archive only if every table is intact, so that damage does not spread to a second replica.
func (v *fileSnapshot) WriteTo(destination io.Writer) (byteCount int64, err error) {
	names, err := v.store.config.FS.List(v.directory)
	if err != nil {
		return 0, err
	}
	if _, err := destination.Write([]byte{fileSnapshotMarker}); err != nil {
		return 0, err
	}
	var validations errgroup.Group
	validations.SetLimit(validationConcurrency)
	archive := tar.NewWriter(destination)
	for _, name := range names {
		path := v.store.config.FS.PathJoin(v.directory, name)
		if strings.HasSuffix(name, ".sst") {
			validations.Go(func() error { return v.store.validateTable(path) })
		}
		fileBytes, err := v.archiveFile(archive, path)
		byteCount += fileBytes
		if err != nil {
			return byteCount, errors.Join(err, validations.Wait())
		}
	}
	if err := validations.Wait(); err != nil {
		return byteCount, err
	}
	return byteCount, archive.Close()
}

func (v *fileSnapshot) archiveFile(archive *tar.Writer, path string) (int64, error) {
	fs := v.store.config.FS
	file, err := fs.Open(path, vfs.SequentialReadsOption)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	if err := archive.WriteHeader(&tar.Header{Name: fs.PathBase(path), Size: info.Size()}); err != nil {
		return 0, err
	}
	return copyStream(archive, file)
}

// copyStream is io.Copy with a large buffer, which a WriterTo or a ReaderFrom would bypass.
func copyStream(destination io.Writer, source io.Reader) (int64, error) {
	return io.CopyBuffer(struct{ io.Writer }{destination}, struct{ io.Reader }{source}, make([]byte, streamBufferBytes))
}

func (s *Store) validateTable(path string) error {
	file, err := s.config.FS.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, s.makeOptions(nil).MakeReaderOptions())
	if err == nil {
		err = errors.Join(reader.ValidateBlockChecksums(), reader.Close())
	} else {
		err = errors.Join(err, readable.Close())
	}
	if pebble.IsCorruptionError(err) {
		return s.reportCorruption(fmt.Errorf("table %s: %w", path, err))
	}
	return err
}

// stageFiles extracts the archive of a fileSnapshot durably, and checks that it opens at position.
func (s *Store) stageFiles(position raftlog.Position, source io.Reader) error {
	fs, directory := s.config.FS, s.config.Directory+stagedSuffix
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	var syncs errgroup.Group
	err := s.extractFiles(tar.NewReader(source), directory, &syncs)
	if err := errors.Join(err, syncs.Wait(), durable.SyncDirectoryIn(fs, directory)); err != nil {
		return err
	}
	progress, err := s.readStagedProgress(directory)
	if err == nil && getPosition(progress) != position {
		return fmt.Errorf("the snapshot's files are at %+v, expected %+v", getPosition(progress), position)
	}
	return err
}

func (s *Store) extractFiles(archive *tar.Reader, directory string, syncs *errgroup.Group) error {
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if strings.Contains(header.Name, "/") {
			return fmt.Errorf("the snapshot has the file name %q, expected one without a directory", header.Name)
		}
		file, err := s.createSyncingFile(s.config.FS.PathJoin(directory, header.Name))
		if err != nil {
			return err
		}
		_, err = copyStream(file, archive)
		syncs.Go(func() error { return errors.Join(file.Sync(), file.Close()) })
		if err := errors.Join(err, s.Err()); err != nil {
			return err
		}
	}
}

func (s *Store) readStagedProgress(directory string) (_ *storepb.Progress, err error) {
	options := s.makeOptions(nil)
	options.ReadOnly = true
	// Damage of these files says nothing about the live store. The read returns it.
	options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}
	db, err := pebble.Open(directory, options)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	value, closer, err := db.Get(makeNumberKey(tableProgress))
	if err != nil {
		return nil, err
	}
	defer closer.Close()
	progress := &storepb.Progress{}
	if err := proto.Unmarshal(value, progress); err != nil {
		return nil, err
	}
	return progress, checkFormatVersion(progress)
}

// installFiles replaces the database with the staged one. A failure stops the store.
func (s *Store) installFiles() error {
	// The writer must have nothing left that needs a read.
	s.writerMutex.Lock()
	s.mutex.Lock()
	s.pending, s.pendingCount = nil, 0
	s.isInstalling.Store(true)
	s.mutex.Unlock()
	s.writerMutex.Unlock()
	s.users.Wait()

	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	err := s.replaceDatabase()
	if err != nil {
		s.stop(fmt.Errorf("install a snapshot: %w", err))
	}
	return err
}

func (s *Store) replaceDatabase() error {
	fs, directory := s.config.FS, s.config.Directory
	if err := fs.Rename(directory+stagedSuffix, directory+installedSuffix); err != nil {
		return err
	}
	if err := errors.Join(durable.SyncDirectoryIn(fs, fs.PathDir(directory)), s.closeDatabase()); err != nil {
		return err
	}
	if err := s.openDatabase(); err != nil {
		return err
	}
	s.filter.Store(nil)
	s.isInstalling.Store(false)
	return s.resetWriter()
}

// completeInstallation moves a committed snapshot, if there is one, into the place of directory.
func completeInstallation(fs vfs.FS, directory string) error {
	if _, err := fs.Stat(directory + installedSuffix); err != nil {
		return nil
	}
	if err := fs.RemoveAll(directory); err != nil {
		return err
	}
	if err := fs.Rename(directory+installedSuffix, directory); err != nil {
		return err
	}
	return durable.SyncDirectoryIn(fs, fs.PathDir(directory))
}
