package agent

import (
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestDiskIsSuspectedOnlyIfStateCannotFit(t *testing.T) {
	directory := t.TempDir()
	for stateBytes, expected := range map[int64]bool{1: false, 1 << 60: true} {
		w := &workspace{cell: &cell{}, directory: directory, job: driver.Job{StateDirectory: directory, Task: &ledgerpb.Task{Spec: &ledgerpb.Spec{StateBytes: stateBytes}}}}
		if shortage, err := w.findSpaceShortage(); err != nil || (shortage != "") != expected {
			t.Errorf("shortage for %d bytes of state = %q with error %v, expected one: %t", stateBytes, shortage, err, expected)
		}
	}
}

func TestWriteBacklogGrowsWithWritesAndDrains(t *testing.T) {
	start := time.Now()
	backlog := writeBacklog{sampledAt: start}
	for _, step := range []struct {
		elapsed      time.Duration
		writtenBytes uint64
		expected     time.Duration
	}{
		{time.Second, 10e6, 0}, {2 * time.Second, 210e6, 9 * time.Second}, {5 * time.Second, 210e6, 6 * time.Second},
		{6 * time.Second, 100e9, maxWriteBacklog}, {time.Minute, 100e9, 0},
	} {
		if actual := backlog.estimateDuration(start.Add(step.elapsed), step.writtenBytes); actual != step.expected {
			t.Errorf("backlog after %v and %d bytes = %v, expected %v", step.elapsed, step.writtenBytes, actual, step.expected)
		}
	}
}

func TestFailureAfterAShortageThatHasEndedIsSuspected(t *testing.T) {
	c, directory := &cell{}, t.TempDir()
	c.shortageCount.Store(2)
	for initialCount, expected := range map[int64]bool{1: true, 2: false} {
		w := &workspace{cell: c, directory: directory, initialShortageCount: initialCount, job: driver.Job{Task: &ledgerpb.Task{Spec: &ledgerpb.Spec{}}}}
		if shortage, err := w.findSpaceShortage(); err != nil || (shortage != "") != expected {
			t.Errorf("shortage = %q, error = %v for a job that began after %d of 2 shortages", shortage, err, initialCount)
		}
	}
}
