package report

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/history"
)

const (
	second      = time.Second
	millisecond = time.Millisecond
)

func writeReport(t *testing.T, records []history.Record) (*Report, string) {
	directory := t.TempDir()
	writer, err := history.Create(filepath.Join(directory, HistoryFileName), history.Header{BackplaneBitsPerSecond: 8e6, Safety: history.Load{Power: 200, Heat: 200}})
	if err != nil {
		t.Fatal(err)
	}
	for _, record := range records {
		writer.Write(record)
	}
	if err := writer.Close(history.End{Time: 60 * second, GoodputBound: 4000}); err != nil {
		t.Fatal(err)
	}
	result, err := Write(directory)
	if err != nil {
		t.Fatal(err)
	}
	return result, directory
}

func newSubmit(requestID string, at, latency time.Duration, code string) history.Record {
	return history.Record{Call: &history.Call{
		TaskKey: history.TaskKey{RequestID: requestID}, Method: history.MethodSubmit, Scheduled: at, Invoked: at + latency/2, Returned: at + latency, Code: code,
		Request: &history.Request{Power: 100_000, Duration: 10 * second, Deadline: 30 * second, StateBytes: 2e6},
	}}
}

func newRevision(requestID string, at time.Duration, state, cell string, checkpointSequence uint64) history.Record {
	return history.Record{Commit: &history.Commit{
		Position: history.Position{Sequence: uint64(at), Time: at, Received: at},
		Tasks: []history.TaskRecord{{
			TaskKey: history.TaskKey{RequestID: requestID}, FinishedAt: at, Checkpoint: history.Checkpoint{Version: history.Version{Sequence: checkpointSequence}},
			Status: history.Status{State: state, Cell: cell, Decision: history.Decision{Version: 1, Outcome: history.OutcomeAccepted}},
		}},
	}}
}

func expectEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s = %+v, expected %+v", name, actual, expected)
	}
}

func TestLatencyCountsFromScheduledTimeAndFindsWorstWindow(t *testing.T) {
	var records []history.Record
	for index := range 600 {
		// The answers to the requests from 30.0 s to 30.3 s all come at 30.35 s.
		at, latency := time.Duration(index)*100*millisecond, 2*millisecond
		if index >= 300 && index <= 303 {
			latency = 30350*millisecond - at
		}
		records = append(records, newSubmit(fmt.Sprint(index), at, latency, history.CodeOK))
	}
	result, _ := writeReport(t, append(records, newSubmit("0", 50*second, second, history.CodeOK)))
	latency := result.DecisionLatency
	expectEqual(t, "count, p50, p99, max, worst window", [5]float64{float64(latency.Count), latency.P50, latency.P99, latency.Max, latency.WorstWindowP99}, [5]float64{600, 2, 2, 350, 250})
	expectEqual(t, "max_unavailable_seconds", result.MaxUnavailableSeconds, 0.35)
}

func TestUnansweredRequestHasInfiniteLatency(t *testing.T) {
	result, _ := writeReport(t, []history.Record{newSubmit("a", 0, second, history.CodeUnanswered)})
	expectEqual(t, "p99", result.DecisionLatency.P99, Infinite)
}

func TestGoodputAndEvacuation(t *testing.T) {
	records := []history.Record{
		{Fault: &history.Fault{Action: history.ActionDegrade, Nodes: []string{"p0-c0"}, Interval: history.Interval{Start: 5 * second, End: 60 * second}}},
		{Commit: &history.Commit{Cells: []history.CellRecord{{Name: "p0-c0"}}}, Meters: []history.Meter{{Cell: "p0-c0"}}},
		{Transfers: []history.Transfer{{Time: 4 * second, Source: "p0-c0", ByteCount: 7}, {Time: 6 * second, Source: "p0-c0", ByteCount: 11}, {Time: 20 * second, Source: "p0-c0", ByteCount: 13}}},
		{JobEvents: []history.JobEvent{
			{TaskKey: history.TaskKey{RequestID: "in-time"}, Kind: history.JobPaused, IsForMove: true, Cell: "p0-c0", Time: 6500 * millisecond},
			{TaskKey: history.TaskKey{RequestID: "in-time"}, Kind: history.JobStarted, Cell: "p1-c0", Time: 7250 * millisecond},
		}},
	}
	for _, requestID := range []string{"in-time", "late", "after-end"} {
		records = append(records, newSubmit(requestID, second, millisecond, history.CodeOK), newRevision(requestID, second, history.StateRunning, "p0-c0", 0))
	}
	result, directory := writeReport(t, append(records,
		newRevision("in-time", 7*second, history.StateRunning, "p1-c0", 1), newRevision("late", 8*second, history.StateRunning, "p1-c0", 1),
		newRevision("after-end", 9*second, history.StatePending, "", 0), newRevision("in-time", 30*second, history.StateSucceeded, "p1-c0", 1),
		newRevision("late", 31*second, history.StateSucceeded, "p1-c0", 1), newRevision("after-end", 61*second, history.StateSucceeded, "p1-c0", 0)))

	expectEqual(t, "goodput", *result.Goodput, 0.25)
	result.Evacuations[0].Interval = history.Interval{}
	expectEqual(t, "evacuation", *result.Evacuations[0], Evacuation{
		Cell: "p0-c0", At: 5, Seconds: 4, WireSeconds: 6, BytesSent: 11, BytesSentBefore: 7, MaxPauseSeconds: 0.75, Jobs: 3, SavedJobs: 2, FencedJobs: 1, UnstartedJobs: 1})
	tasks, _ := os.ReadFile(filepath.Join(directory, TasksFileName))
	expectEqual(t, "last line of tasks.jsonl", strings.Split(string(tasks), "\n")[2],
		`{"tenant":"","request_id":"after-end","first_outcome":"OUTCOME_ACCEPTED","final_state":"TASK_STATE_PENDING","finished_at":null,"decision_count":1,"move_count":0}`)
}

func TestFinalStateFollowsProfile(t *testing.T) {
	suspended := newRevision("a", second, history.StateSuspended, "p0-c0", 0)
	suspended.Commit.Tasks[0].Reservation = []history.Segment{{Start: 14 * second, End: 70 * second, Load: history.Load{Power: 1}}}
	result, _ := writeReport(t, []history.Record{newSubmit("a", second, millisecond, history.CodeOK), suspended})
	expectEqual(t, "running tasks", result.FinalStates[history.StateRunning], 1)
}

func TestLimitStepsMeasureCommitMeterAndFill(t *testing.T) {
	full, low := history.Load{Power: 2000, Heat: 2000}, history.Load{Power: 1200, Heat: 2000}
	newVersion := func(received time.Duration, limit history.Load) history.Record {
		return history.Record{Commit: &history.Commit{Position: history.Position{Sequence: uint64(received), Received: received},
			Cells: []history.CellRecord{{Name: "p0-c0", Limits: history.Curve{{Load: limit}}}}}}
	}
	newMeter := func(at time.Duration, limit history.Load, power int64) history.Meter {
		return history.Meter{Time: at, Cell: "p0-c0", Limit: limit, Load: history.Load{Power: power}}
	}
	result, _ := writeReport(t, []history.Record{
		{Limits: &history.Limits{Cells: []string{"p0-c0"}, Curve: history.Curve{{Load: full}, {Start: 10 * second, Load: low}, {Start: 20 * second, Load: full}}}},
		newVersion(0, full), newVersion(10120*millisecond, low), newVersion(20030*millisecond, full),
		{Publications: []history.Publication{{Sent: 10 * second, Committed: 10100 * millisecond}, {Sent: 20 * second, Committed: 20020 * millisecond}}},
		// The publication of another platform waits for a contact.
		{Publications: []history.Publication{{Sent: 5 * second, Committed: 30 * second, FirstCell: "p1-c0"}}},
		{Fault: &history.Fault{Action: history.ActionGroundGap, Nodes: []string{"p1-c0"}, Interval: history.Interval{Start: 4 * second, End: 30 * second}}},
		{Meters: []history.Meter{newMeter(0, full, 2000), newMeter(10*second, low, 2000), newMeter(10040*millisecond, low, 1200),
			newMeter(20*second, full, 1200), newMeter(21*second, full, 1919), newMeter(21500*millisecond, full, 1920)}},
	})
	cut, opening := result.LimitSteps[0], result.LimitSteps[1]
	expectEqual(t, "cut commit, cut meter, opening commit, opening fill, longest excess",
		[5]float64{*cut.CommitMilliseconds, *cut.MeterMilliseconds, *opening.CommitMilliseconds, *opening.FillSeconds, result.MaxMeteredExcessSeconds},
		[5]float64{120, 40, 30, 1.5, 0.04})
	expectEqual(t, "acknowledgements", [2]float64{*cut.AcknowledgedMilliseconds, *opening.AcknowledgedMilliseconds}, [2]float64{100, 20})
}

func TestRejectedJobIsNotSaved(t *testing.T) {
	records := []history.Record{{Fault: &history.Fault{Action: history.ActionDegrade, Nodes: []string{"p0-c0"}, Interval: history.Interval{Start: 5 * second, End: 60 * second}}}}
	for _, requestID := range []string{"succeeded", "resumed", "rejected", "rejected-later", "cancelled"} {
		records = append(records, newSubmit(requestID, second, millisecond, history.CodeOK), newRevision(requestID, second, history.StateRunning, "p0-c0", 0))
	}
	records = append(records, history.Record{JobEvents: []history.JobEvent{{TaskKey: history.TaskKey{RequestID: "rejected"}, Kind: history.JobStarted, Time: 2 * second, Cell: "p0-c0"}}})
	result, _ := writeReport(t, append(records,
		newRevision("succeeded", 6*second, history.StateSucceeded, "p0-c0", 0), newRevision("rejected", 7*second, history.StateRejected, "", 0),
		newRevision("cancelled", 8*second, history.StateCancelled, "", 0), newRevision("resumed", 9*second, history.StatePending, "", 1),
		newRevision("rejected-later", 10*second, history.StatePending, "", 1), newRevision("rejected-later", 11*second, history.StateRejected, "", 1),
		newRevision("resumed", 12*second, history.StateRunning, "p1-c0", 1), newRevision("resumed", 13*second, history.StateFailed, "p1-c0", 1)))
	evacuation := result.Evacuations[0]
	expectEqual(t, "saved, fenced, unstarted, cancelled", [4]int{evacuation.SavedJobs, evacuation.FencedJobs, evacuation.UnstartedJobs, evacuation.CancelledJobs}, [4]int{2, 2, 1, 1})
}

func TestRecomputedWorkRunsFromCaptureToDeath(t *testing.T) {
	newEvent := func(kind string, at time.Duration) history.Record {
		return history.Record{JobEvents: []history.JobEvent{{TaskKey: history.TaskKey{RequestID: "a"}, Version: history.Version{Sequence: 1}, Kind: kind, Time: at, Cell: "p0-c0"}}}
	}
	newKill := func(cell string, at time.Duration) history.Record {
		return history.Record{Fault: &history.Fault{Nodes: []string{cell}, IsRestart: true, Interval: history.Interval{Start: at, End: at + second}}}
	}
	// The job draws 100 W. Its checkpoint is captured at 3 s and commits at 5 s, and it is fenced at 18 s.
	records := []history.Record{newSubmit("a", second, millisecond, history.CodeOK), newEvent(history.JobCaptured, 3*second)}
	for sequence, at := range []time.Duration{second, 5 * second} {
		running := newRevision("a", at, history.StateRunning, "p0-c0", uint64(sequence))
		running.Commit.Tasks[0].Reservation = []history.Segment{{End: 60 * second, Load: history.Load{Power: 100_000}}}
		records = append(records, running)
	}
	records = append(records, newRevision("a", 18*second, history.StatePending, "", 1))
	for name, test := range map[string]struct {
		records  []history.Record
		expected float64
	}{
		"killed":              {[]history.Record{newKill("p0-c0", 10*second)}, 700},
		"another cell killed": {[]history.Record{newKill("p0-c1", 10*second)}, 1500},
		"stopped":             {[]history.Record{newEvent(history.JobStopped, 12*second)}, 900},
		"paused, then killed": {[]history.Record{newEvent(history.JobPaused, 8*second), newKill("p0-c0", 10*second)}, 500},
	} {
		result, _ := writeReport(t, append(test.records, records...))
		expectEqual(t, name, result.RecomputedWattSeconds, test.expected)
	}
}
