package report

import (
	"strings"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/history"
)

func TestForecastCutHasNoAcknowledgementTime(t *testing.T) {
	result, _ := writeReport(t, nil)
	result.LimitSteps = []*LimitStep{{IsCut: true, CommitMilliseconds: new(0.0), MeterMilliseconds: new(1.0)}}
	var summary strings.Builder
	result.WriteSummary(&summary)
	if !strings.Contains(summary.String(), "cells: committed in advance, draw within the limit in 1.0 ms") {
		t.Errorf("summary = %s", &summary)
	}
}

func TestEvacuationOmitsPausesOfLaterMoves(t *testing.T) {
	task := &history.Task{FirstSubmit: newSubmit("job", 0, 0, history.CodeOK).Call}
	for index, cell := range []string{"a", "b", "a", "b"} {
		revision := &history.Revision{}
		revision.State, revision.Cell, revision.Received = history.StateRunning, cell, time.Duration(index)*10*second
		task.Revisions = append(task.Revisions, revision)
	}
	task.Events = []*history.JobEvent{
		{Kind: history.JobPaused, Cell: "a", IsForMove: true, Time: 9 * second},
		{Kind: history.JobStarted, Cell: "b", Time: 11 * second},
		{Kind: history.JobPaused, Cell: "a", IsForMove: true, Time: 29 * second},
		{Kind: history.JobStarted, Cell: "b", Time: 59 * second},
	}
	evacuation := &Evacuation{Cell: "a"}
	(&builder{run: &history.Run{}}).observeEvacuatedJob(evacuation, task, task.Revisions)
	expectEqual(t, "MaxPauseSeconds", evacuation.MaxPauseSeconds, 2)
}
