package backup

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobalt-orbital/umbra/internal/shard"
)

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
	summaries := make([]ShardSummary, f.Manifest.ShardCount)
	for shardID := range f.Manifest.ShardCount {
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
func (f *File) InstallShard(fs vfs.FS, shardID uint32, replicaDirectory string) error {
	snapshot, err := f.OpenSnapshot(shardID)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	return shard.InstallSnapshot(fs, replicaDirectory, snapshot)
}
