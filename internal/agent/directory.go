package agent

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/durable"
)

const (
	identityFileName      = "disk.json"
	identityFormatVersion = 1
	// Reservations may take capacityPercent of the file system and of the memory.
	// The rest is for the directories of running jobs, and for compaction.
	capacityPercent = 70
)

// dataDirectory is a locked data directory:
//
//	disk.json                  the format version, and the disk's identity
//	exits.log                  the exits that the ledger may not show yet
//	history-v1                 what a restore would ask of the cells
//	ledgers-v1                 the ledgers that the cells' data belongs to
//	cells/CELL/ingest/         the files of package spool
//	cells/CELL/probe           written and removed by a probe of the disk
//	cells/CELL/schedule-v1     the schedule, while the cell is out of contact or about to be
//	cells/CELL/scrubbed        the id of the object that the scrub read last
//	cells/CELL/store/OBJECT/   the chunk store
//	cells/CELL/jobs/TASK/      the directories of an instance; removed at each start, unless it has an exitRecord
type dataDirectory struct {
	lock   *os.File
	diskID uint64
}

type diskIdentity struct {
	Version int    `json:"version"`
	DiskID  uint64 `json:"disk_id,string"`
}

func openDataDirectory(path string) (*dataDirectory, error) {
	if err := durable.CreateDirectory(path); err != nil {
		return nil, err
	}
	lock, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	directory := &dataDirectory{lock: lock}
	if err = unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		err = fmt.Errorf("lock data directory %s, which another agent may be using: %w", path, err)
	} else {
		directory.diskID, err = loadDiskID(filepath.Join(path, identityFileName))
	}
	if err != nil {
		directory.close()
		return nil, err
	}
	return directory, nil
}

func (d *dataDirectory) close() { d.lock.Close() }

// loadDiskID reads the disk's identity. A disk with a missing or damaged one
// becomes a new disk, whose copies the ledger does not count.
func loadDiskID(path string) (uint64, error) {
	encoded, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return 0, err
	}
	var identity diskIdentity
	if json.Unmarshal(encoded, &identity) == nil && identity.Version != 0 {
		if identity.Version != identityFormatVersion {
			return 0, fmt.Errorf("%s has format version %d, expected %d", path, identity.Version, identityFormatVersion)
		}
		return identity.DiskID, nil
	}
	identity = diskIdentity{Version: identityFormatVersion, DiskID: rand.Uint64()}
	if encoded, err = json.Marshal(identity); err != nil {
		return 0, err
	}
	return identity.DiskID, durable.WriteFile(path, encoded, 0o600)
}

// measureCapacity returns the default storage and memory of a cell.
func measureCapacity(dataDirectory string) (storageBytes, memoryBytes int64, err error) {
	var fileSystem unix.Statfs_t
	var system unix.Sysinfo_t
	if err := errors.Join(unix.Statfs(dataDirectory, &fileSystem), unix.Sysinfo(&system)); err != nil {
		return 0, 0, fmt.Errorf("measure the capacity of %s: %w", dataDirectory, err)
	}
	storageBytes = int64(fileSystem.Blocks) * fileSystem.Frsize
	memoryBytes = int64(system.Totalram) * int64(system.Unit)
	return storageBytes / 100 * capacityPercent, memoryBytes / 100 * capacityPercent, nil
}
