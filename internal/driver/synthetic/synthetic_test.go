package synthetic_test

import (
	"bytes"
	"compress/flate"
	"errors"
	"os"
	"path/filepath"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/driver/synthetic"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	extentBytes = 1_000
	// intervalWork rewrites a quarter of the state.
	intervalWork = 1_000
)

type host struct {
	driver.Host
	fixture *fixture
}

func (host) NotifyEnd() {}

func (h host) NotifyExit(exit driver.Exit) { h.fixture.exits <- exit }
func (h host) GetTask() *ledgerpb.Task     { return h.fixture.job.Task }

type fixture struct {
	*testing.T
	job      driver.Job
	exits    chan driver.Exit
	instance driver.Instance
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, exits: make(chan driver.Exit, 1)}
	f.job = driver.Job{StateDirectory: t.TempDir(), ResultDirectory: t.TempDir(), Host: host{fixture: f}}
	f.check(os.Mkdir(filepath.Join(f.job.ResultDirectory, driver.OutputDirectoryName), 0o700))
	f.start(1, nil)
	return f
}

func (f *fixture) check(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) start(epoch uint64, checkpoint *ledgerpb.Checkpoint) {
	f.job.Task = &ledgerpb.Task{Id: 1, Epoch: epoch, Checkpoint: checkpoint, CheckpointInterval: intervalWork, Spec: &ledgerpb.Spec{
		Power: 1, StateBytes: 64 * extentBytes, DirtyMillionths: 250_000,
	}}
	var err error
	f.instance, err = synthetic.Driver{}.Start(f.Context(), f.job)
	f.check(err)
	f.Cleanup(f.instance.Stop)
}

func (f *fixture) getStatePath() string { return filepath.Join(f.job.StateDirectory, "state") }

func (f *fixture) pause(workDone int64) ([]*umbrav1.Output, []byte) {
	f.Helper()
	outputs, err := f.instance.Pause(f.Context(), workDone)
	f.check(err)
	state, err := os.ReadFile(f.getStatePath())
	f.check(err)
	return outputs, state
}

func TestStateIsIncompressibleAndRewrittenAtDirtyFraction(t *testing.T) {
	f := newFixture(t)
	_, before := f.pause(intervalWork)
	outputs, after := f.pause(2 * intervalWork)
	changedCount := 0
	for offset := 0; offset < len(before); offset += extentBytes {
		if !bytes.Equal(before[offset:offset+extentBytes], after[offset:offset+extentBytes]) {
			changedCount++
		}
	}
	if changedCount != 16 || len(outputs) != 1 {
		t.Errorf("%d extents changed and %d outputs, expected 16 and 1", changedCount, len(outputs))
	}
	var compressed bytes.Buffer
	writer, _ := flate.NewWriter(&compressed, flate.BestCompression)
	_, err := writer.Write(after)
	if f.check(errors.Join(err, writer.Close())); compressed.Len() < 64*extentBytes {
		t.Errorf("state compresses to %d bytes, expected at least %d", compressed.Len(), 64*extentBytes)
	}
}

func TestRestoredInstanceAcceptsOnlyStateOfItsCheckpoint(t *testing.T) {
	for name, damage := range map[string]func(earlier, current []byte) []byte{
		"intact":      func(_, current []byte) []byte { return current },
		"earlier":     func(earlier, _ []byte) []byte { return earlier },
		"truncated":   func(_, current []byte) []byte { return current[1:] },
		"flipped bit": func(_, current []byte) []byte { current[777] ^= 1; return current },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			_, earlier := f.pause(intervalWork)
			committed, current := f.pause(2 * intervalWork)
			f.check(os.WriteFile(f.getStatePath(), damage(earlier, current), 0o600))
			f.start(2, &ledgerpb.Checkpoint{OutputCount: 2, NewOutputs: committed})

			outputs, err := f.instance.Pause(t.Context(), 3*intervalWork)

			if name != "intact" {
				if !errors.Is(err, driver.ErrJobFailed) || len(f.exits) != 1 {
					t.Fatalf("Pause error = %v with %d exits, expected the job to fail", err, len(f.exits))
				}
				return
			}
			f.check(err)
			content, err := os.ReadFile(filepath.Join(f.job.ResultDirectory, driver.OutputDirectoryName, outputs[0].Name))
			if f.check(err); !bytes.Contains(content, []byte(committed[0].Digest)) {
				t.Errorf("output = %s, expected it to name its predecessor %s", content, committed[0].Digest)
			}
		})
	}
}
