package checkpoint

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/kobalt-orbital/umbra/internal/base/durable"
)

const versionSuffix = ".version"

// Store is one cell's chunk store. It is safe for concurrent use, and must be
// the only user of its directory. While idle it holds no file, no goroutine and
// no index.
type Store struct {
	// Faults may be replaced before the first use.
	Faults DiskFaults
	// OnDamage is called when the reader of a tree, here or on a peer, meets damage in this store. It too may be replaced before the first use.
	OnDamage func(ObjectID)

	// Every fsync and every read of stored data goes through these, which tests replace.
	sync   durable.Syncer
	readAt func(file *os.File, data []byte, offset int64) (int, error)
	// failedReads maps a readRange to its readFailures since the last success.
	failedReads sync.Map

	readSlots readSlots

	directory string
	// isDirectorySynced is set once directory's own entry is durable.
	isDirectorySynced atomic.Bool

	mutex   sync.Mutex
	objects map[ObjectID]*object     // the open ones
	health  map[ObjectID]*health     // only of large or corrupt objects
	pins    map[ObjectID]*readerPins // only of objects with an open tree
}

// NewStore returns the store in directory, which is created on the first write.
func NewStore(directory string) *Store {
	return &Store{
		Faults: noFaults{}, OnDamage: func(ObjectID) {}, sync: (*os.File).Sync, readAt: (*os.File).ReadAt,
		directory: filepath.Clean(directory), objects: map[ObjectID]*object{}, health: map[ObjectID]*health{}, pins: map[ObjectID]*readerPins{},
	}
}

func (s *Store) getObjectDirectory(id ObjectID) string {
	return s.directory + "/" + strconv.FormatUint(uint64(id), 10)
}

func (s *Store) getVersionPath(id ObjectID, version Version) string {
	return s.getObjectDirectory(id) + "/" + version.String() + versionSuffix
}

// ListObjects returns the stored objects in ascending order, including those
// that hold only a partial transfer.
func (s *Store) ListObjects() ([]ObjectID, error) {
	names, err := listDirectory(s.directory)
	var ids []ObjectID
	for _, name := range names {
		if id, err := strconv.ParseUint(name, 10, 64); err == nil {
			ids = append(ids, ObjectID(id))
		}
	}
	slices.Sort(ids)
	return ids, err
}

// listVersions returns the versions that have a file, oldest first.
func (s *Store) listVersions(id ObjectID) ([]Version, error) {
	names, err := listDirectory(s.getObjectDirectory(id))
	return parseVersionNames(names), err
}

// parseVersionNames returns the versions among the names in an object's directory, oldest first.
func parseVersionNames(names []string) (versions []Version) {
	for _, name := range names {
		stem, isVersion := strings.CutSuffix(name, versionSuffix)
		if !isVersion {
			continue
		}
		epochText, sequenceText, _ := strings.Cut(stem, "-")
		epoch, epochErr := strconv.ParseUint(epochText, 10, 64)
		sequence, sequenceErr := strconv.ParseUint(sequenceText, 10, 64)
		if epochErr == nil && sequenceErr == nil {
			versions = append(versions, Version{epoch, sequence})
		}
	}
	slices.SortFunc(versions, Version.Compare)
	return versions
}

// ListSnapshots returns the verified versions of an object, oldest first. It
// omits a version whose header is corrupt, which [Store.Scrub] reports.
func (s *Store) ListSnapshots(id ObjectID) ([]Snapshot, error) {
	return s.ListSelectedSnapshots(id, func(Version) bool { return true })
}

// ListSelectedSnapshots is ListSnapshots, and reads only the versions that isSelected accepts.
func (s *Store) ListSelectedSnapshots(id ObjectID, isSelected func(Version) bool) ([]Snapshot, error) {
	versions, err := s.listVersions(id)
	if err != nil {
		return nil, err
	}
	return readIntactVersions(id, slices.DeleteFunc(versions, func(version Version) bool { return !isSelected(version) }), s.GetSnapshot)
}

// GetSnapshot describes one verified version, or returns [ErrNotFound].
func (s *Store) GetSnapshot(id ObjectID, version Version) (Snapshot, error) {
	file, err := s.openStoredFile(s.getVersionPath(id, version))
	if err != nil {
		return Snapshot{}, wrapVersionError(id, version, err)
	}
	defer file.Close()
	header, err := readRecordHeader(io.NewSectionReader(file, 0, int64(maxRecordBytes)), id, version)
	if err != nil {
		return Snapshot{}, wrapVersionError(id, version, err)
	}
	return newSnapshot(header), nil
}

func (s *Store) readRecord(id ObjectID, version Version) (*record, error) {
	encoded, err := s.readStoredFile(s.getVersionPath(id, version))
	if err != nil {
		return nil, wrapVersionError(id, version, classifyReadError(err))
	}
	decoded, err := decodeRecord(encoded, id, version)
	if err != nil {
		return nil, wrapVersionError(id, version, err)
	}
	return decoded, nil
}

// readRecords returns the object's records that are intact, oldest first.
func (s *Store) readRecords(id ObjectID) ([]*record, error) {
	versions, err := s.listVersions(id)
	if err != nil {
		return nil, err
	}
	return readIntactVersions(id, versions, s.readRecord)
}

// readIntactVersions returns the result of read for each of an object's versions that is not lost.
func readIntactVersions[Result any](id ObjectID, versions []Version, read func(ObjectID, Version) (Result, error)) ([]Result, error) {
	var results []Result
	for _, version := range versions {
		result, err := read(id, version)
		if err == nil {
			results = append(results, result)
		} else if !isLost(err) {
			return nil, err
		}
	}
	return results, nil
}

// isLost reports whether err means that the data is gone, as opposed to a
// failure of this attempt to read it.
func isLost(err error) bool { return errors.Is(err, ErrNotFound) || errors.Is(err, ErrCorrupt) }

func wrapVersionError(id ObjectID, version Version, err error) error {
	return fmt.Errorf("object %d version %s: %w", id, version, classifyMissingFile(err))
}
