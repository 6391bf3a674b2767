package agent

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/durable/powerloss"
	"github.com/kobalt-orbital/umbra/internal/fault"
)

func TestPowerLossAtEverySyncKeepsFlushedExits(t *testing.T) {
	directory := t.TempDir()
	var flushedCount uint64
	disk := powerloss.NewDisk(t, directory, func(image string) error {
		log, err := openExitLog(image, fault.NewInjector())
		for id := uint64(0); err == nil && id < flushedCount; id++ {
			if log.pending[exitKey{"p0-c0", id}].exit == nil {
				return fmt.Errorf("the exit of task %d is missing, expected %d exits", id, flushedCount)
			}
		}
		return err
	})
	for range 2 { // Each process rewrites the file, and then appends to it.
		log := mustOpenExitLog(t, directory, nil)
		log.sync = disk.Sync
		for range 2 {
			saveExits(t, log, flushedCount, flushedCount+2)
			flushedCount += 2
			disk.CheckPowerLoss("after a flush")
		}
	}
}
