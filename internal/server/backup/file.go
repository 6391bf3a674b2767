// Package backup writes, verifies and restores backups of the ledger.
//
// A backup is a ZIP file, whose checksums cover every entry: manifest.json,
// which includes the cluster directory and so its secrets, and one store
// snapshot for each shard. Checkpoint data stays on the cells. An archive adds
// the commits that follow a backup.
package backup

import (
	"archive/zip"
	"compress/flate"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/server/backup/backuppb"
	"github.com/kobalt-orbital/umbra/internal/shard"
)

// FormatVersion is the version of the backup file.
const FormatVersion = 1

const manifestEntryName = "manifest.json"

func makeSnapshotEntryName(shardID uint32) string { return fmt.Sprintf("shard-%d.snapshot", shardID) }

// Write writes a backup of the cluster that source describes. writeSnapshot
// supplies the store snapshot of each shard.
func Write(destination io.Writer, source directory.Directory, writeSnapshot func(shardID uint32, destination io.Writer) error) error {
	manifest := &backuppb.Manifest{
		FormatVersion: FormatVersion, CreatedAt: time.Now().UnixMilli(), ShardCount: source.CountReadyShards(), Directory: source.Directory,
	}
	encoded, err := protojson.MarshalOptions{Multiline: true, UseProtoNames: true}.Marshal(manifest)
	if err != nil {
		return err
	}
	archive := zip.NewWriter(destination)
	archive.RegisterCompressor(zip.Deflate, func(output io.Writer) (io.WriteCloser, error) { return flate.NewWriter(output, flate.BestSpeed) })
	entry, err := archive.Create(manifestEntryName)
	if err != nil {
		return err
	}
	if _, err := entry.Write(encoded); err != nil {
		return err
	}
	for shardID := range manifest.ShardCount {
		if entry, err = archive.Create(makeSnapshotEntryName(shardID)); err != nil {
			return err
		}
		if err := writeSnapshot(shardID, entry); err != nil {
			return err
		}
	}
	return archive.Close()
}

// File is an open backup or archive.
type File struct {
	// Manifest has the newest directory of an archive.
	Manifest     *backuppb.Manifest
	archive      *zip.ReadCloser
	segmentPaths []string
}

// Open reads the manifest of the backup file or archive at path.
func Open(path string) (*File, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return openArchive(path)
	}
	return openFile(path)
}

func openFile(path string) (*File, error) {
	archive, err := zip.OpenReader(path)
	if errors.Is(err, zip.ErrFormat) {
		return nil, fmt.Errorf("%s is truncated or is not a backup: %w", path, err)
	} else if err != nil {
		return nil, err
	}
	file := &File{Manifest: &backuppb.Manifest{}, archive: archive}
	if err := file.readManifest(); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %s: %w", path, manifestEntryName, err), archive.Close())
	}
	return file, nil
}

func (f *File) readManifest() error {
	encoded, err := fs.ReadFile(f.archive, manifestEntryName)
	if err != nil {
		return err
	}
	if err := protojson.Unmarshal(encoded, f.Manifest); err != nil {
		return err
	}
	if f.Manifest.FormatVersion != FormatVersion || f.Manifest.Directory == nil {
		return fmt.Errorf("format_version is %d, expected %d with a directory", f.Manifest.FormatVersion, FormatVersion)
	}
	return f.Directory().Validate()
}

// Directory returns the cluster directory at the time of the backup.
func (f *File) Directory() directory.Directory {
	return directory.Directory{Directory: f.Manifest.Directory}
}

// OpenSnapshot returns the store snapshot of a shard. A read fails at the end if its checksum is wrong.
func (f *File) OpenSnapshot(shardID uint32) (io.ReadCloser, error) {
	return f.archive.Open(makeSnapshotEntryName(shardID))
}

// IsArchive reports whether f has the commits that followed its backup.
func (f *File) IsArchive() bool { return len(f.segmentPaths) > 0 }

// Close closes the file.
func (f *File) Close() error { return f.archive.Close() }

// ShardSummary describes one shard of a verified backup.
type ShardSummary struct {
	Shard               uint32    `json:"shard"`
	Sequence            uint64    `json:"sequence"`
	LastChange          time.Time `json:"lastChange"`
	CellCount           int       `json:"cellCount"`
	UnfinishedTaskCount int       `json:"unfinishedTaskCount"`
}

// Verify installs each snapshot in a temporary store, as a restore would, and
// checks that no cell of the resulting ledger is overcommitted.
func (f *File) Verify() ([]ShardSummary, error) {
	summaries := make([]ShardSummary, f.Directory().CountReadyShards())
	for shardID := range uint32(len(summaries)) {
		var err error
		if summaries[shardID], err = f.verifyShard(shardID); err != nil {
			return nil, fmt.Errorf("shard %d: %w", shardID, err)
		}
	}
	return summaries, nil
}

func (f *File) verifyShard(shardID uint32) (summary ShardSummary, err error) {
	scratchDirectory, err := os.MkdirTemp("", "umbra-verify-")
	if err != nil {
		return summary, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratchDirectory)) }()
	if err := f.InstallShard(vfs.Default, shardID, scratchDirectory); err != nil {
		return summary, err
	}
	state, err := shard.ReadState(vfs.Default, scratchDirectory)
	if err != nil {
		return summary, err
	}
	for cell := range state.Cells("") {
		if step, found := cell.Timeline.FindOvercommit(state.Time()); found {
			return summary, fmt.Errorf("cell %q is overcommitted: reserved=%+v limit=%+v", cell.Record.Name, step.Reserved, step.Limit)
		}
	}
	return ShardSummary{shardID, state.Sequence(), time.UnixMilli(state.Time()).UTC(), state.CellCount(), state.TaskCount()}, nil
}

// InstallShard writes the store of a shard into a replica's empty directory.
// A shard that was added after the backup starts from an empty store.
func (f *File) InstallShard(fs vfs.FS, shardID uint32, replicaDirectory string) error {
	if shardID < f.Manifest.ShardCount {
		if err := f.installSnapshot(fs, shardID, replicaDirectory); err != nil {
			return err
		}
	}
	if !f.IsArchive() {
		return nil
	}
	return shard.Replay(fs, replicaDirectory, f.readBatches(shardID))
}

func (f *File) installSnapshot(fs vfs.FS, shardID uint32, replicaDirectory string) error {
	snapshot, err := f.OpenSnapshot(shardID)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	return shard.InstallSnapshot(fs, replicaDirectory, snapshot)
}
