package exec

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func withLargeLimits(spec *ledgerpb.Spec) { spec.MemoryBytes, spec.StateBytes = 8<<30, 4<<30 }

// BenchmarkSlowdown runs each program from its start to its exit, with and without the engine.
func BenchmarkSlowdown(b *testing.B) {
	for _, program := range []struct{ name, script string }{
		{"empty", "true"},
		{"python", `python3 -c 'sum(i * i for i in range(50_000_000))'`},
		{"xz", "seq 1500000 | xz > file"},
		{"numpy", `python3 -c 'import numpy; x = numpy.random.default_rng(0).random(30_000_000); [numpy.sort(x * 2 + 1)]'`},
		{"large_io", "dd if=/dev/zero of=file bs=1M count=2000; dd if=file of=/dev/null bs=1M"},
		{"sqlite", `python3 -c 'import sqlite3; d = sqlite3.connect("d"); d.execute("PRAGMA synchronous=OFF"); d.execute("CREATE TABLE t (a)")
for i in range(10000): d.execute("INSERT INTO t VALUES (?)", [i]); d.commit()'`},
		{"small_files", "seq 20000 | split -l 1 -a 4; cat x* > /dev/null; rm x*"},
		{"processes", "for i in $(seq 500); do /bin/true; done"},
		{"system_calls", "dd if=/dev/zero of=/dev/null bs=1 count=1000000"},
	} {
		for _, mode := range []umbrav1.CheckpointMode{umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT, umbrav1.CheckpointMode_CHECKPOINT_MODE_PROCESS} {
			b.Run(program.name+"/"+strings.ToLower(strings.TrimPrefix(mode.String(), "CHECKPOINT_MODE_")), func(b *testing.B) {
				_, _ = getEngineDriver() // startWithEngine checks it.
				spec := newLedgerSpec(program.script, withLargeLimits)
				spec.CheckpointMode = mode
				var total driver.Usage
				for b.Loop() {
					j := newTestJob(b, &ledgerpb.Task{Spec: spec, Epoch: 1})
					j.startWithEngine()
					j.requireSuccess()
					usage, _ := j.Instance.(driver.Metered).GetUsage()
					total.CPUTime += usage.CPUTime
					total.PeakMemoryBytes = max(total.PeakMemoryBytes, usage.PeakMemoryBytes)
				}
				b.ReportMetric(total.CPUTime.Seconds()/float64(b.N), "cpu-s/op")
				b.ReportMetric(float64(total.PeakMemoryBytes)/1e6, "peak-MB")
			})
		}
	}
}

// imageProgram fills its memory with random data, and rewrites one page in a hundred, scattered, at each step.
const imageProgram = `exec python3 -c '
import numpy, os, time
random = numpy.random.default_rng(0)
pages = random.random((%d, 512))
for step in range(3):
    print("step", step, flush=True)
    while not os.path.exists(str(step)): time.sleep(0.01)
    pages[random.choice(len(pages), len(pages) // 100, replace=False), 0] += 1
'`

// BenchmarkImage takes two checkpoints of a job as an agent does, and restores the second.
func BenchmarkImage(b *testing.B) {
	for _, megabytes := range []int{1, 1000, 4000} {
		b.Run(fmt.Sprint(megabytes, "MB"), func(b *testing.B) {
			for b.Loop() {
				measureImage(b, megabytes)
			}
		})
	}
}

func measureImage(b *testing.B, megabytes int) {
	directory := b.TempDir()
	store := checkpoint.NewStore(directory)
	j := startProcessScript(b, fmt.Sprintf(imageProgram, megabytes*1e6/4096), withLargeLimits)
	source := checkpoint.NewSource(j.StateDirectory)
	var storedBytes int64
	for step, name := range []string{"first", "second"} {
		j.waitForOutput(fmt.Sprint("step ", step))
		j.Instance.(driver.Imaging).PrepareImage()
		pausedAt := time.Now()
		j.pause()
		_, err := store.Capture(b.Context(), checkpoint.CaptureRequest{
			Object: 1, Version: checkpoint.Version{Epoch: 1, Sequence: uint64(step + 1)}, State: source, StableDirectory: driver.ImageDirectoryName,
			OnRead: func() { b.ReportMetric(time.Since(pausedAt).Seconds(), name+"-pause-s") },
		})
		require.NoError(b, err)
		previousBytes := storedBytes
		storedBytes = 0
		for _, path := range require.Value(filepath.Glob(directory + "/*/*.pack")) {
			storedBytes += require.Value(os.Stat(path)).Size()
		}
		b.ReportMetric(float64(storedBytes-previousBytes)/1e6, name+"-MB")
		j.createFile(fmt.Sprint(step))
		if step == 0 {
			j.Resume()
		}
	}
	j.Stop()
	restored := newTestJob(b, &ledgerpb.Task{Spec: j.Task.Spec, Epoch: 4})
	restored.StateDirectory = j.StateDirectory
	startedAt := time.Now()
	restored.startWithEngine()
	restored.waitForOutput("step 2")
	b.ReportMetric(time.Since(startedAt).Seconds(), "restore-s")
	restored.Stop()
	require.NoError(b, os.RemoveAll(filepath.Dir(directory)))
}
