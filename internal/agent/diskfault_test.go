package agent

import (
	"errors"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestDiskIsAtFaultOnlyIfStateCannotFit(t *testing.T) {
	directory := t.TempDir()
	for stateBytes, expected := range map[int64]error{1: nil, 1 << 60: errDiskShortage} {
		w := &workspace{directory: directory, job: driver.Job{StateDirectory: directory, Task: &ledgerpb.Task{Spec: &ledgerpb.Spec{StateBytes: stateBytes}}}}
		if err := w.checkFreeSpace(); !errors.Is(err, expected) {
			t.Errorf("error for %d bytes of state = %v, expected %v", stateBytes, err, expected)
		}
	}
}
