package synthetic

import (
	"context"
	"encoding/hex"
	"io"
	"os"
	"path/filepath"

	"lukechampine.com/blake3"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/driver"
)

// dataName is the output whose size is SyntheticUsage.OutputBytes.
const dataName = "data"

// MarkSuccess implements driver.Succeeding.
func (i *instance) MarkSuccess() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.hasSucceeded = true
}

// writeData writes and returns the output dataName, if that is due.
func (i *instance) writeData(ctx context.Context) ([]*umbrav1.Output, error) {
	task := i.job.Task
	data := stateFile{
		path: filepath.Join(i.job.ResultDirectory, driver.OutputDirectoryName, dataName), size: task.Spec.SyntheticUsage.GetOutputBytes(),
		taskID: task.Id, epoch: ^task.Epoch, // No state has this key, so the two share no chunk.
	}
	if !i.hasSucceeded || i.isDataStaged || data.size == 0 {
		return nil, nil
	}
	if err := data.writeExtents(ctx, 0, extentCount); err != nil {
		return nil, err
	}
	file, err := os.Open(data.path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	hasher := blake3.New(32, nil)
	if _, err := io.CopyN(hasher, file, data.size); err != nil {
		return nil, err
	}
	return []*umbrav1.Output{{Name: dataName, SizeBytes: data.size, Digest: hex.EncodeToString(hasher.Sum(nil))}}, nil
}
