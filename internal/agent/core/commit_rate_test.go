package core_test

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// countCheckpoints runs tasks, which have no data, for duration, and acknowledges each checkpoint at once.
// If isRequesting, each job requests checkpoints in a tight loop. It returns the counts by tenant.
func (h *harness) countCheckpoints(tasks []*pb.Task, duration int64, isRequesting bool) map[string]int64 {
	counts := map[string]int64{}
	for _, task := range tasks {
		h.put(task)
	}
	for range duration {
		for _, task := range tasks {
			if isRequesting {
				h.cell.RequestCheckpoint(task.Id, task.Epoch)
			}
		}
		h.cell.Advance(h.now)
		h.elapse(1)
		firstNumber := h.lastNumber - uint64(len(h.reports)) + 1
		for index, report := range h.reports {
			if checkpoint := report.GetCheckpoint(); checkpoint != nil {
				task := tasks[checkpoint.Instance.TaskId-1]
				task.Checkpoint = checkpoint.Checkpoint
				counts[task.Tenant]++
				h.cell.ApplyResult(h.now, firstNumber+uint64(index))
			}
		}
		reports := takeReports(h, (*pb.Report).GetCheckpoint)
		h.reports = nil
		for _, report := range reports {
			h.put(tasks[report.Instance.TaskId-1])
		}
	}
	return counts
}

func TestPeriodicCheckpointsAreAboutASecondApart(t *testing.T) {
	task := newTask(1, watt, hour)
	task.CheckpointInterval = 1
	if count := newHarness(t).countCheckpoints([]*pb.Task{task}, 10*second, false)[""]; count < 10 || count > 12 {
		t.Errorf("checkpoint count in 10 s = %d, expected 10 to 12", count)
	}
}

func TestRequestedCheckpointsAreLimitedForEachTenant(t *testing.T) {
	var tasks []*pb.Task
	for id := range uint64(20) {
		tasks = append(tasks, newTask(id+1, watt, hour))
		tasks[id].Tenant = "many"
	}
	tasks[0].Tenant = "one"
	counts := newHarness(t).countCheckpoints(tasks, 10*second, true)
	for _, tenant := range []string{"one", "many"} {
		// That is 50 a second, a burst of 100, and the first of each job.
		if count := counts[tenant]; count < 590 || count > 620 {
			t.Errorf("checkpoint count of %q in 10 s = %d, expected 590 to 620", tenant, count)
		}
	}
}
