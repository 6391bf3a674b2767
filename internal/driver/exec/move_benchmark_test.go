package exec_test

import (
	"flag"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

var (
	moveMegabytes = flag.Int("move.megabytes", 1000, "state of BenchmarkMove; the disk needs this times (2 + move.cells)")
	moveFileCount = flag.Int("move.files", 1, "files that hold the state; the job keeps writing to the first")
	moveCellCount = flag.Int("move.cells", 3, "cells of the cluster, each on its own platform")
)

// moveScript fills the state once, and then overwrites 100 kB and prints the time
// in a loop. The third instance checks the part of the state that never changes.
const moveScript = `
checksum() { { tail -c +100000001 state-1; cat /dev/null $(ls state-* | tail -n +2); } | cksum; }
if ! test -e expected; then
	for file in $(seq $FILE_COUNT); do
		seq 0 50 $((FILE_MEGABYTES - 1)) | xargs -P 16 -I @ dd if=/dev/urandom of=state-$file bs=1MB count=50 seek=@ conv=notrunc status=none
		truncate -s ${FILE_MEGABYTES}MB state-$file
	done
	checksum > expected
	sync -f .
fi
for step in $(seq 100000); do
	dd if=/dev/urandom of=state-1 bs=100000 count=1 seek=$((step % 1000)) conv=notrunc status=none
	echo $UMBRA_EPOCH $(date +%s%N)
	if test $UMBRA_EPOCH -ge 3; then test "$(checksum)" = "$(cat expected)"; exit; fi
	sleep 0.02
done`

// BenchmarkMove moves a program with a large state twice over 10 Gb/s backplanes:
// first with no copy anywhere, and then, given three cells, to one that has a copy.
// A pause is the longest gap in the job's own log.
func BenchmarkMove(b *testing.B) {
	var disk unix.Statfs_t
	require.NoError(b, unix.Statfs(os.TempDir(), &disk))
	if free, needed := int64(disk.Bavail)*disk.Bsize/1e6, int64(*moveMegabytes*(2+*moveCellCount)+1000); free < needed {
		b.Fatalf("%s has %d MB free, expected at least %d", os.TempDir(), free, needed)
	}
	cluster := clustertest.Start(b, devcluster.NewShape(*moveCellCount, 1))
	spec := newScriptSpec(moveScript)
	spec.StateBytes, spec.Deadline = int64(*moveMegabytes+50)*1e6, timestamppb.New(time.Now().Add(5*time.Hour))
	spec.Duration, spec.CheckpointInterval = durationpb.New(time.Hour), durationpb.New(time.Hour)
	spec.GetExec().Env = map[string]string{
		"FILE_COUNT": strconv.Itoa(*moveFileCount), "FILE_MEGABYTES": strconv.Itoa(*moveMegabytes / *moveFileCount),
	}
	_, err := cluster.Tenant.Submit(b.Context(), "move", spec)
	require.NoError(b, err)
	for index, name := range []string{"first", "second"} {
		epoch := uint64(index + 1)
		waitForTick(b, cluster, epoch)
		time.Sleep(2 * time.Second)
		source, startedAt := getTask(b, cluster).Cell, time.Now()
		_, err = cluster.RunCommand(b, "cell", "drain", source)
		require.NoError(b, err)
		resumedAt := waitForTick(b, cluster, epoch+1)
		fmt.Printf("%s move: %.2f s, pause %.2f s, peak RSS of an agent %.0f MiB\n", name,
			resumedAt.Sub(startedAt).Seconds(), findLongestGap(readTicks(b, cluster), startedAt).Seconds(), readPeakMebibytes(b, cluster))
		_, err = cluster.RunCommand(b, "cell", "restore", source)
		require.NoError(b, err)
	}
	if task, err := cluster.Tenant.Wait(b.Context(), "", "move", nil); task.GetState() != umbrav1.TaskState_TASK_STATE_SUCCEEDED || task.MoveCount != 2 {
		b.Fatalf("task = %v, error = %v", task, err)
	}
}

func readPeakMebibytes(b *testing.B, cluster *clustertest.Cluster) float64 {
	var peakKibibytes int
	for index := range *moveCellCount {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", cluster.FindProcess(fmt.Sprintf("p%d-c0", index)).FindProcessID()))
		require.NoError(b, err)
		_, field, _ := strings.Cut(string(status), "VmHWM:")
		kibibytes, err := strconv.Atoi(strings.Fields(field)[0])
		require.NoError(b, err)
		peakKibibytes = max(peakKibibytes, kibibytes)
	}
	return float64(peakKibibytes) / 1024
}

func getTask(b *testing.B, cluster *clustertest.Cluster) *umbrav1.Task {
	response, err := cluster.Tenant.Tasks.GetTask(b.Context(), &umbrav1.GetTaskRequest{RequestId: "move"})
	require.NoError(b, err)
	return response.Task
}

// tick is one line of the job's log.
type tick struct {
	epoch uint64
	time  time.Time
}

func readTicks(b *testing.B, cluster *clustertest.Cluster) (ticks []tick) {
	var text strings.Builder
	require.NoError(b, cluster.Tenant.ReadLogs(b.Context(), "", "move", false, func(piece *umbrav1.ReadLogsResponse) error {
		text.Write(piece.Data)
		return nil
	}))
	for line := range strings.Lines(text.String()) {
		var epoch uint64
		var nanoseconds int64
		if _, err := fmt.Sscan(line, &epoch, &nanoseconds); err != nil {
			b.Fatalf("log line %q: %v", line, err)
		}
		ticks = append(ticks, tick{epoch, time.Unix(0, nanoseconds)})
	}
	return ticks
}

// waitForTick returns the time of the first line that the instance with epoch prints.
func waitForTick(b *testing.B, cluster *clustertest.Cluster, epoch uint64) time.Time {
	for ; ; time.Sleep(500 * time.Millisecond) {
		task := getTask(b, cluster)
		for _, tick := range readTicks(b, cluster) {
			if tick.epoch == epoch {
				return tick.time
			}
		}
		if client.IsFinished(task.State) || task.Epoch > epoch {
			b.Fatalf("task = %v, expected an instance with epoch %d", task, epoch)
		}
	}
}

func findLongestGap(ticks []tick, after time.Time) (longest time.Duration) {
	for index := 1; index < len(ticks); index++ {
		if ticks[index].time.After(after) {
			longest = max(longest, ticks[index].time.Sub(ticks[index-1].time))
		}
	}
	return longest
}
