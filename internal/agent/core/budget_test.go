package core_test

import (
	"testing"

	"pgregory.net/rapid"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestJobFollowsProfileWhileDisconnected(t *testing.T) {
	task := newTask(1, 100*watt, 10*second)
	task.Reservation = []*pb.Segment{
		{End: 4 * second, Power: 100 * watt, Heat: 100 * watt},
		{Start: 4 * second, End: 8 * second, Power: 50 * watt, Heat: 50 * watt},
		{Start: 20 * second, End: 25 * second, Power: 100 * watt, Heat: 100 * watt},
	}
	h := newHarness(t, task)
	h.disconnect()
	for _, step := range [][2]int64{{3, 100}, {2, 50}, {10, 0}, {8, 100}, {1, 0}} {
		h.elapse(step[0] * second)
		h.expectPower(step[1] * watt)
	}
	h.elapse(hour)
	h.connect(task)
	if exit := takeReport(h, (*pb.Report).GetExit); exit.ExitedAt != 24*second || exit.WorkDone != 100*watt*10*second {
		t.Errorf("exit = %v, expected all the work at 24 s", exit)
	}
}

func TestCutShedsByPriorityAndGivesEachJobItsMinimumFirst(t *testing.T) {
	h := newHarness(t)
	for index, priority := range []umbrav1.Priority{
		umbrav1.Priority_PRIORITY_BATCH, umbrav1.Priority_PRIORITY_STANDARD, umbrav1.Priority_PRIORITY_STANDARD, umbrav1.Priority_PRIORITY_CRITICAL,
	} {
		task, _ := h.startJob(uint64(index+1), hour)
		task.Spec.Priority, task.Spec.MinPower, task.Epoch = priority, 40*watt, 2
		h.put(task)
		h.complete(core.OperationStop, core.Result{})
		h.complete(core.OperationStart, core.Result{})
	}
	h.disconnect()
	reading := defaultReading
	reading.Power = 200 * watt
	h.setReading(reading)
	if actual := [...]float64{h.shares[1], h.shares[2], h.shares[3], h.shares[4]}; actual != [...]float64{0, 0.6, 0.4, 1} {
		t.Errorf("shares = %v, expected [0 0.6 0.4 1]", actual)
	}
	h.setReading(defaultReading)
	h.expectPower(400 * watt)
}

func TestThrottledJobReportsProgressOnlyWhileReservationIsShort(t *testing.T) {
	task := newTask(1, 100*watt, 10*second)
	h := newHarness(t, task)
	h.elapse(2 * second)
	if len(h.reports) != 0 {
		t.Fatalf("reports = %v, expected none from a job on schedule", h.reports)
	}
	h.setReading(core.Reading{})
	h.elapse(900)
	h.setReading(defaultReading)
	progress := takeReport(h, (*pb.Report).GetProgress)
	if progress.WorkDone != 100*watt*2*second {
		t.Fatalf("progress = %v, expected 2 s of work", progress)
	}
	task.WorkDone, task.WorkTime, task.Reservation[0].End = progress.WorkDone, h.now, 11*second
	h.put(task)
	h.elapse(9 * second)
	if takeReport(h, (*pb.Report).GetExit); len(h.reports) != 0 {
		t.Errorf("other reports = %v, expected none after the extension", h.reports)
	}
}

func TestJobWaitsForHeatOfReceptionToDecay(t *testing.T) {
	h := newHarness(t, newTask(1, 840*watt, hour))
	if h.draw.ReceiveRate != linkRate {
		t.Fatalf("receive rate = %d, expected the link's", h.draw.ReceiveRate)
	}
	h.cell.SetRecentBytes(linkRate)
	h.put(newTask(2, 100*watt, hour))
	if h.expectPower(840 * watt); h.draw.ReceiveRate != 0 {
		t.Fatalf("receive rate = %d, expected 0 until the heat has decayed", h.draw.ReceiveRate)
	}
	h.cell.SetRecentBytes(0)
	h.elapse(core.HeatDecayTime)
	if h.expectPower(940 * watt); h.draw.ReceiveRate != linkRate*54/160 {
		t.Errorf("receive rate = %d, expected that of 54 W", h.draw.ReceiveRate)
	}
}

func TestStartOfJobDoesNotStopReception(t *testing.T) {
	h := newHarness(t, newTask(1, 900*watt, hour))
	h.cell.SetPortLimit(linkRate * 100 / 160)
	h.put(newTask(2, 40*watt, hour))
	if h.expectPower(900 * watt); h.draw.ReceiveRate != linkRate*54/160 {
		t.Fatalf("receive rate = %d before the port's lower limit, expected that of 54 W", h.draw.ReceiveRate)
	}
	h.cell.SetPortLimit(linkRate * 60 / 160)
	h.cell.SetRecentBytes(linkRate * 50 / 160)
	h.elapse(100)
	if h.expectPower(940 * watt); h.draw.ReceiveRate != linkRate*54/160 {
		t.Errorf("receive rate = %d after the start, expected that of 54 W", h.draw.ReceiveRate)
	}
}

func TestFullCellShedsHeatToReceive(t *testing.T) {
	task := newTask(1, 1_000*watt, hour)
	task.Spec.MinPower = watt
	h := newHarness(t, task, newObject(2, nil))
	h.cell.BeginPush(2, "a")
	h.cell.Advance(h.now)
	if h.expectPower(990 * watt); h.draw.ReceiveRate == 0 {
		t.Error("receive rate = 0, expected the push to make progress")
	}
	h.cell.EndPush(2)
	h.cell.Advance(h.now)
	h.expectPower(1_000 * watt)
}

func TestReceptionSuspendsNoJob(t *testing.T) {
	for minPower, usableHeat := range map[int64]int64{96 * watt: 3_600, 100 * watt: 800} {
		fixed, critical := newTask(1, 900*watt, hour), newTask(2, 100*watt, hour)
		critical.Spec.MinPower, critical.Spec.Priority = minPower, umbrav1.Priority_PRIORITY_CRITICAL
		h, reading := newHarness(t, fixed, critical, newObject(3, nil)), defaultReading
		reading.OverheadHeat = watt
		h.cell.SetReading(reading)

		h.cell.BeginPush(3, "a")
		h.cell.Advance(h.now)

		if h.expectPower(900*watt + minPower); h.draw.ReceiveRate != linkRate*usableHeat/reading.TransferHeat {
			t.Errorf("receive rate = %d, expected that of %d mW", h.draw.ReceiveRate, usableHeat)
		}
	}
}

func TestDrawNeverExceedsReading(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		h, reading := newHarness(t, newObject(100, nil)), defaultReading
		drawWatts := func(label string, low, high int64) int64 { return rapid.Int64Range(low*watt, high*watt).Draw(r, label) }
		r.Repeat(map[string]func(*rapid.T){
			"put task": func(r *rapid.T) {
				task := newTask(rapid.Uint64Range(1, 8).Draw(r, "id"), drawWatts("power", 1, 600), hour)
				task.Epoch, task.Spec.Priority = h.sequence, umbrav1.Priority(rapid.Int32Range(1, 3).Draw(r, "priority"))
				task.Spec.MinPower = rapid.Int64Range(1, task.Spec.Power).Draw(r, "min power")
				task.Reservation = []*pb.Segment{
					{Start: h.now, End: h.now + second, Power: task.Spec.Power, Heat: drawWatts("heat", 0, 600)},
					{Start: h.now + second, End: h.now + 3*second, Power: task.Spec.MinPower, Heat: drawWatts("later heat", 0, 600)},
				}
				h.put(task)
			},
			"remove task": func(r *rapid.T) {
				h.apply(&agentpb.ScheduleUpdate{RemovedTaskIds: []uint64{rapid.Uint64Range(1, 8).Draw(r, "id")}})
			},
			"sense": func(*rapid.T) {
				reading.Power, reading.Heat = drawWatts("power limit", 0, 1_500), drawWatts("heat limit", 0, 1_500)
				h.setReading(reading)
			},
			"receive": func(r *rapid.T) {
				h.cell.BeginPush(100, "a")
				h.cell.SetRecentBytes(rapid.Int64Range(0, linkRate).Draw(r, "recent bytes"))
				h.cell.Advance(h.now)
			},
			"elapse": func(r *rapid.T) { h.elapse(rapid.Int64Range(1, 2*second).Draw(r, "duration")) },
			"": func(r *rapid.T) {
				if h.draw.Power > reading.Power || h.draw.ReceiveRate < 0 ||
					h.draw.Heat+h.draw.ReceiveRate*reading.TransferHeat/linkRate > reading.Heat {
					r.Fatalf("draw = %+v, expected it within %+v", h.draw, reading)
				}
			},
		})
	})
}

// discardingEffects keeps the benchmark's own work out of its result.
type discardingEffects struct{ harness }

func (*discardingEffects) SendReport(uint64, *pb.Report) {}
func (*discardingEffects) RecordEvent(*umbrav1.JobEvent) {}
func (*discardingEffects) SaveExit(*pb.ExitReport)       {}
func (*discardingEffects) ForgetExit(uint64)             {}

// BenchmarkJobWithoutData starts, ends and removes one job on each of 4,000 cells of 60 jobs in turn.
func BenchmarkJobWithoutData(b *testing.B) {
	const cellCount, jobCount = 4_000, 60
	cells := make([]*core.Cell, cellCount)
	for index := range cells {
		cells[index] = core.NewCell(core.Config{Name: self}, &discardingEffects{})
		cells[index].SetReading(defaultReading)
		cells[index].ApplyUpdate(&agentpb.ScheduleUpdate{Full: true})
	}
	runJob := func(index int) {
		cell, now := cells[index%cellCount], int64(index/cellCount)
		cell.Advance(now)
		cell.ApplyUpdate(&agentpb.ScheduleUpdate{RemovedTaskIds: []uint64{uint64(now - jobCount)}})
		cell.Advance(now)
		task := newTask(uint64(now), watt, jobCount)
		task.Reservation[0].End += now
		cell.ApplyUpdate(&agentpb.ScheduleUpdate{Tasks: []*pb.Task{task}})
		cell.Advance(now)
	}
	index := 0
	for ; index < cellCount*jobCount; index++ {
		runJob(index)
	}
	for b.ReportAllocs(); b.Loop(); index++ {
		runJob(index)
	}
}

func TestCutSparesJobWithoutSlack(t *testing.T) {
	h := newHarness(t)
	for index, priority := range []umbrav1.Priority{umbrav1.Priority_PRIORITY_BATCH, umbrav1.Priority_PRIORITY_STANDARD} {
		task, _ := h.startJob(uint64(index+1), hour)
		task.Spec.Priority, task.Spec.Deadline, task.Epoch = priority, task.Reservation[0].End+int64(index)*hour, 2
		h.put(task)
		h.complete(core.OperationStop, core.Result{})
		h.complete(core.OperationStart, core.Result{})
	}
	reading := defaultReading
	reading.Power = 100 * watt
	h.setReading(reading)
	if actual := [...]float64{h.shares[1], h.shares[2]}; actual != [...]float64{1, 0} {
		t.Errorf("shares of the batch job without slack and the standard job = %v, expected [1 0]", actual)
	}
}

func TestSensorLossIsReportedUntilRecordShowsIt(t *testing.T) {
	h := newHarness(t)
	for _, isLost := range []bool{true, false} {
		h.cell.SetSensorLost(isLost)
		h.cell.Advance(h.now)
		h.elapse(second)
		h.put(&pb.Cell{Agent: &pb.Agent{SensorLost: isLost}})
		h.elapse(hour)
		if reports := takeReports(h, (*pb.Report).GetSensor); len(reports) != 2 || reports[1].Lost != isLost {
			t.Errorf("reports = %v, expected two with lost=%t", reports, isLost)
		}
	}
}
